//! Reads the pages and records of one b-tree.

use std::collections::BTreeSet;

use lazypage_core::{Digest, PageSet, script::RowidSet, wire::StoredRecord};

use super::{Database, Failure, PageSource};
use crate::{
    btree::OVERFLOW_HEADER_BYTES,
    cells::{Cell, PageNumber, TreePage},
    header::read_u32,
};

/// SQLite refuses a deeper tree.
const MAX_DEPTH: usize = 20;

impl<S: PageSource> Database<S> {
    async fn read_tree_pages(&self, numbers: &[PageNumber]) -> Result<Vec<TreePage>, Failure> {
        let pages = numbers.iter().zip(self.read_pages(numbers).await?);
        Ok(pages.map(|(&number, page)| TreePage::new(number, page.to_vec())).collect())
    }

    /// Returns whether the tree is keyed by rowid.
    pub async fn has_rowids(&self, root: PageNumber) -> Result<bool, Failure> {
        Ok(self.read_tree_pages(&[root]).await?[0].is_table())
    }

    /// Returns the pages that may have a record, or one with one of `rowids`, by level. It reads no
    /// leaf but the first. A `root` of 0 has none.
    pub(super) async fn list_record_pages(
        &self,
        root: PageNumber,
        rowids: Option<&RowidSet>,
    ) -> Result<Vec<PageNumber>, Failure> {
        let (mut record_pages, mut visited) = (Vec::new(), PageSet::from_iter([root]));
        // Each page has the bounds of its rowids.
        let mut level = Vec::from_iter((root != 0).then_some((root, i64::MIN..=i64::MAX)));
        for _ in 0..MAX_DEPTH {
            let numbers = Vec::from_iter(level.iter().map(|(number, _)| *number));
            let Some(first_page) =
                self.read_tree_pages(&numbers[..numbers.len().min(1)]).await?.pop()
            else {
                return Ok(record_pages);
            };
            // The interior pages of a WITHOUT ROWID table have records too.
            if first_page.is_leaf() || !first_page.is_table() {
                record_pages.extend(&numbers);
            }
            if first_page.is_leaf() {
                return Ok(record_pages);
            }
            let mut bounds = std::mem::take(&mut level).into_iter().map(|(_, bounds)| bounds);
            for numbers in numbers.chunks(self.get_batch_length()) {
                for (page, bounds) in self.read_tree_pages(numbers).await?.iter().zip(&mut bounds) {
                    let children = match rowids {
                        _ if page.is_leaf() => None,
                        Some(rowids) => page.select_children(bounds, rowids),
                        None => (page.list_children()).map(|children| {
                            children.into_iter().map(|child| (child, 0..=0)).collect()
                        }),
                    };
                    let children = children.ok_or(Failure::Malformed)?;
                    if !children.iter().all(|(child, _)| visited.insert(*child)) {
                        return Err(Failure::Malformed);
                    }
                    level.extend(children);
                }
            }
        }
        Err(Failure::Malformed)
    }

    /// Returns the cells of the pages `numbers`, or only those with one of `rowids`.
    pub(super) async fn read_cells(
        &self,
        numbers: &[PageNumber],
        rowids: Option<&RowidSet>,
    ) -> Result<Vec<Cell>, Failure> {
        let is_selected = |rowid| rowids.is_none_or(|rowids| rowids.contains(rowid));
        let mut cells = Vec::new();
        for page in self.read_tree_pages(numbers).await? {
            let selected =
                page.select_cells(self.get_header()?, is_selected).ok_or(Failure::Malformed)?;
            // Cells that overlap could otherwise take far more memory than their page.
            if selected.iter().map(|cell| cell.local_payload.len()).sum::<usize>() > self.page_bytes
            {
                return Err(Failure::Malformed);
            }
            cells.extend(selected);
        }
        Ok(cells)
    }

    /// Passes each part of the payload of `cell` to `visit_part`. `visit_page` returns whether an
    /// overflow page is new.
    async fn read_payload(
        &self,
        cell: &Cell,
        mut visit_page: impl FnMut(PageNumber) -> bool,
        mut visit_part: impl FnMut(&[u8]),
    ) -> Result<(), Failure> {
        visit_part(&cell.local_payload);
        let mut number = cell.first_overflow_page.unwrap_or(0);
        let mut remaining_bytes = cell.payload_bytes - cell.local_payload.len();
        while remaining_bytes > 0 {
            if !visit_page(number) {
                return Err(Failure::Malformed);
            }
            let page = self.read_pages(&[number]).await?.remove(0);
            let part = &page[OVERFLOW_HEADER_BYTES..self.get_header()?.usable_bytes];
            let part = &part[..part.len().min(remaining_bytes)];
            visit_part(part);
            (remaining_bytes, number) =
                (remaining_bytes - part.len(), read_u32(&page, 0).unwrap_or(0));
        }
        Ok(())
    }

    /// Adds the overflow pages of `cell` to `overflow_pages`, which must not have them.
    pub(super) async fn hash_payload(
        &self,
        cell: &Cell,
        overflow_pages: &mut PageSet,
    ) -> Result<Digest, Failure> {
        let mut hasher = blake3::Hasher::new();
        self.read_payload(
            cell,
            |number| overflow_pages.insert(number),
            |part| _ = hasher.update(part),
        )
        .await?;
        Ok(Digest(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    /// Adds the overflow pages of `cell` to `overflow_pages`, which must not have them.
    pub(super) async fn read_record(
        &self,
        cell: &Cell,
        overflow_pages: &mut BTreeSet<PageNumber>,
    ) -> Result<StoredRecord, Failure> {
        let mut payload = Vec::new();
        self.read_payload(
            cell,
            |number| overflow_pages.insert(number),
            |part| payload.extend(part),
        )
        .await?;
        let values = self.get_header()?.decode_values(&payload).ok_or(Failure::Malformed)?;
        Ok(StoredRecord { rowid: cell.rowid, values })
    }
}
