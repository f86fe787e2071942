//! Compares two snapshots of a database from their pages, for the change feed. Unlike [`crate::diff`],
//! it does not know which pages SQLite has read.
//!
//! The pages are untrusted: the work is bounded by their number, and malformed ones give
//! [`Failure::Malformed`].

mod definition;
mod schema;
mod tree;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lazypage_core::{
    Digest, Error, PageIndex, PageSet,
    script::{RowidSet, Value},
    wire::StoredRecord,
};
pub use schema::{Schema, SchemaEntry, SchemaPages, TablePair};

use crate::{
    btree::BtreePage,
    cells::{Cell, Header, PageNumber},
    header::{MAGIC, read_u32},
};

/// Pages that are read at a time.
const BATCH_BYTES: usize = 1 << 20;
/// What a changed record counts towards the limit, besides its payload.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// From this page count on, the first byte of an overflow page can equal the type of a b-tree page.
const AMBIGUOUS_PAGE_COUNT: u32 = 1 << 25;

/// Returns the limit on the memory of the decoded records, in which a NULL takes 32 bytes instead of 1.
/// For `MAX_FEED_COMMIT_BYTES` it is 240 MiB. A client decodes a batch of up to 256 MiB.
fn get_max_decoded_bytes(max_bytes: usize) -> usize {
    (max_bytes / 4).saturating_mul(15)
}

/// The pages of one snapshot.
pub trait PageSource: Sync {
    fn get_page_count(&self) -> u32;

    /// Returns the pages in the order of `indexes`, which are below the page count.
    fn read_pages(
        &self,
        indexes: &[PageIndex],
    ) -> impl Future<Output = Result<Vec<Bytes>, Error>> + Send;
}

/// Why a comparison has no result.
#[derive(Debug)]
pub enum Failure {
    Malformed,
    TooLarge,
    Source(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Source(error)
    }
}

/// One snapshot, which may be empty.
pub struct Database<S> {
    source: S,
    /// Absent if the snapshot has no page.
    header: Option<Header>,
    page_bytes: usize,
}

impl<S: PageSource> Database<S> {
    pub async fn open(source: S) -> Result<Self, Failure> {
        if source.get_page_count() == 0 {
            return Ok(Self { source, header: None, page_bytes: 1 });
        }
        let page = source.read_pages(&[0]).await?.remove(0);
        let header = Header::parse(&page).filter(|_| page.starts_with(MAGIC));
        Ok(Self { source, header: Some(header.ok_or(Failure::Malformed)?), page_bytes: page.len() })
    }

    /// Returns the counter that each change of the schema increments.
    pub fn get_schema_cookie(&self) -> u32 {
        self.header.map_or(0, |header| header.schema_fields[0])
    }

    pub fn get_user_version(&self) -> i32 {
        self.header.map_or(0, |header| header.schema_fields[1].cast_signed())
    }

    fn get_header(&self) -> Result<&Header, Failure> {
        self.header.as_ref().ok_or(Failure::Malformed)
    }

    fn get_batch_length(&self) -> usize {
        BATCH_BYTES / self.page_bytes
    }

    async fn read_pages(&self, numbers: &[PageNumber]) -> Result<Vec<Bytes>, Failure> {
        if numbers.iter().any(|number| !(1..=self.source.get_page_count()).contains(number)) {
            return Err(Failure::Malformed);
        }
        Ok(self.source.read_pages(&Vec::from_iter(numbers.iter().map(|number| number - 1))).await?)
    }

    /// Returns the numbers of the pages in the freelist.
    async fn list_free_pages(&self) -> Result<PageSet, Failure> {
        let (mut numbers, header) = (PageSet::default(), self.get_header()?);
        let mut trunk = header.first_freelist_trunk;
        while trunk != 0 {
            let page = self.read_pages(&[trunk]).await?.remove(0);
            let read_number = |index: usize| read_u32(&page, 4 * index).ok_or(Failure::Malformed);
            let leaves = (0..read_number(1)? as usize).map(|index| read_number(2 + index));
            for number in leaves.chain([Ok(trunk)]) {
                let number = number?;
                if number > self.source.get_page_count() || !numbers.insert(number) {
                    return Err(Failure::Malformed);
                }
            }
            trunk = read_number(0)?;
        }
        Ok(numbers)
    }
}

/// The records that only the old snapshot has, and those that only the new one has.
pub type RecordChanges = [Vec<StoredRecord>; 2];

/// Compares tables of an old and a new snapshot. Each pair of values is in that order.
pub struct SnapshotComparison<'a, S> {
    databases: &'a [Database<S>; 2],
    remaining_bytes: usize,
    remaining_decoded_bytes: usize,
    /// The overflow pages that the comparison has read, by number.
    overflow_pages: [PageSet; 2],
}

impl<'a, S: PageSource> SnapshotComparison<'a, S> {
    /// The comparison fails with [`Failure::TooLarge`] once the changed records exceed `max_bytes`,
    /// or 3.75 times that in memory.
    pub fn new(databases: &'a [Database<S>; 2], max_bytes: usize) -> Self {
        Self {
            databases,
            remaining_bytes: max_bytes,
            remaining_decoded_bytes: get_max_decoded_bytes(max_bytes),
            overflow_pages: Default::default(),
        }
    }

    /// Returns the changes among `rowids` in a table that has rowids.
    pub async fn compare_rows(
        &mut self,
        roots: [PageNumber; 2],
        rowids: &RowidSet,
    ) -> Result<RecordChanges, Failure> {
        let old_pages = self.databases[0].list_record_pages(roots[0], Some(rowids)).await?;
        let new_pages = self.databases[1].list_record_pages(roots[1], Some(rowids)).await?;
        self.compare_pages([old_pages, new_pages], Some(rowids)).await
    }

    /// Returns all changes of each table. A root of 0 stands for an empty table. `changed_pages`
    /// includes every page that differs.
    ///
    /// It reads the interior pages, and the leaves that differ. A value can also change in an overflow
    /// page alone. If that may have happened, it reads all leaves.
    pub async fn compare_tables(
        &mut self,
        tables: &[[PageNumber; 2]],
        changed_pages: &PageSet,
    ) -> Result<Vec<RecordChanges>, Failure> {
        let initial_state = Self { overflow_pages: self.overflow_pages.clone(), ..*self };
        let changes = self.compare_trees(tables, Some(changed_pages)).await?;
        if !self.has_unread_overflow_change(changed_pages).await? {
            return Ok(changes);
        }
        drop(changes);
        *self = initial_state;
        self.compare_trees(tables, None).await
    }

    async fn compare_trees(
        &mut self,
        tables: &[[PageNumber; 2]],
        changed_pages: Option<&PageSet>,
    ) -> Result<Vec<RecordChanges>, Failure> {
        let mut changes = Vec::new();
        for roots in tables {
            let mut old_pages = self.databases[0].list_record_pages(roots[0], None).await?;
            let mut new_pages = self.databases[1].list_record_pages(roots[1], None).await?;
            if let Some(changed_pages) = changed_pages {
                let [old_set, new_set] =
                    [&old_pages, &new_pages].map(|pages| PageSet::from_iter(pages.iter().copied()));
                let is_changed =
                    |number: PageNumber| changed_pages.contains(number.wrapping_sub(1));
                old_pages.retain(|&number| is_changed(number) || !new_set.contains(number));
                new_pages.retain(|&number| is_changed(number) || !old_set.contains(number));
            }
            changes.push(self.compare_pages([old_pages, new_pages], None).await?);
        }
        Ok(changes)
    }

    /// If a cell is the same and its value is not, the first page of its chain that differs is an
    /// overflow page in both snapshots. Returns whether such a page may exist that was not compared.
    async fn has_unread_overflow_change(&self, changed_pages: &PageSet) -> Result<bool, Failure> {
        let [old, new] = self.databases;
        let (Some(old_header), Some(new_header)) = (old.header, new.header) else {
            return Ok(false);
        };
        let page_count = old.source.get_page_count().min(new.source.get_page_count());
        let is_candidate = |&number: &PageNumber| {
            ![1, old_header.first_freelist_trunk, new_header.first_freelist_trunk].contains(&number)
                && !old_header.is_pointer_map(number)
                && !self.overflow_pages.iter().any(|pages| pages.contains(number))
        };
        let numbers = changed_pages.range(..page_count).map(|index| index + 1);
        let may_be_overflow =
            |page: &[u8]| page_count >= AMBIGUOUS_PAGE_COUNT || BtreePage::parse(1, page).is_none();
        // Most commits have no such page, and so need no freelist.
        let mut free_pages = None;
        for numbers in Vec::from_iter(numbers.filter(is_candidate)).chunks(old.get_batch_length()) {
            let pages =
                old.read_pages(numbers).await?.into_iter().zip(new.read_pages(numbers).await?);
            for (&number, (old_page, new_page)) in numbers.iter().zip(pages) {
                if old_page != new_page && may_be_overflow(&old_page) && may_be_overflow(&new_page)
                {
                    let free_pages = match &free_pages {
                        Some(free_pages) => free_pages,
                        None => free_pages
                            .insert([old.list_free_pages().await?, new.list_free_pages().await?]),
                    };
                    if !free_pages.iter().any(|pages| pages.contains(number)) {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Reads both lists of pages in step, so that it holds little more than the records that differ.
    async fn compare_pages(
        &mut self,
        pages: [Vec<PageNumber>; 2],
        rowids: Option<&RowidSet>,
    ) -> Result<RecordChanges, Failure> {
        // Each unmatched cell has its side, and the number of cells before it on that side.
        let mut unmatched = BTreeMap::<(Option<i64>, Digest), (usize, usize, Cell)>::new();
        let (mut remaining_pages, mut cell_counts) = ([&pages[0][..], &pages[1][..]], [0, 0]);
        // A record that is read but not yet matched counts too, so that gets some room.
        let (mut held_bytes, max_held_bytes) = (0, self.remaining_bytes + 16 * BATCH_BYTES);
        let count_held_bytes = |cell: &Cell| cell.local_payload.len() + RECORD_OVERHEAD_BYTES;
        while let Some(side) = (0..2)
            .filter(|&side| !remaining_pages[side].is_empty())
            .min_by_key(|&side| cell_counts[side])
        {
            let database = &self.databases[side];
            let length = database.get_batch_length().min(remaining_pages[side].len());
            let numbers;
            (numbers, remaining_pages[side]) = remaining_pages[side].split_at(length);
            for cell in database.read_cells(numbers, rowids).await? {
                let digest = database.hash_payload(&cell, &mut self.overflow_pages[side]).await?;
                cell_counts[side] += 1;
                match unmatched.remove(&(cell.rowid, digest)) {
                    Some((other_side, ..)) if other_side == side => return Err(Failure::Malformed),
                    Some((.., other)) => held_bytes -= count_held_bytes(&other),
                    None => {
                        held_bytes += count_held_bytes(&cell);
                        unmatched.insert((cell.rowid, digest), (side, cell_counts[side], cell));
                    }
                }
            }
            if held_bytes > max_held_bytes {
                return Err(Failure::TooLarge);
            }
        }
        let mut cells = Vec::from_iter(unmatched.into_values());
        let byte_count =
            cells.iter().map(|(.., cell)| cell.payload_bytes + RECORD_OVERHEAD_BYTES).sum();
        self.remaining_bytes =
            self.remaining_bytes.checked_sub(byte_count).ok_or(Failure::TooLarge)?;
        cells.sort_by_key(|&(_, position, _)| position);
        let mut changes = RecordChanges::default();
        for (side, _, cell) in cells {
            let record = self.databases[side].read_record(&cell, &mut BTreeSet::new()).await?;
            let decoded_bytes = cell.payload_bytes
                + RECORD_OVERHEAD_BYTES
                + record.values.len() * size_of::<Value>();
            self.remaining_decoded_bytes =
                self.remaining_decoded_bytes.checked_sub(decoded_bytes).ok_or(Failure::TooLarge)?;
            changes[side].push(record);
        }
        Ok(changes)
    }
}
