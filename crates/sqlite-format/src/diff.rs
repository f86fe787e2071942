//! Compares the b-trees of a database before and after one transaction.
//!
//! SQLite reaches a row only through its b-tree, from the root. So a subtree whose top page it has
//! neither read nor written is unchanged, and is not read here either: it may not be resident.

use std::collections::BTreeMap;

use lazypage_core::script::Value;
use lazypage_core::{PageIndex, PageSet, Result};

use crate::cells::{Cell, Header, PageNumber, TreePage, describe_malformed_page};
use crate::header::read_u32;

/// One version of a row.
#[derive(Clone, Debug)]
pub struct Record {
    pub rowid: Option<i64>,
    pub values: Vec<Value>,
}

/// The old and the new versions of the rows of one table that may have changed.
#[derive(Debug, Default)]
pub struct TreeChanges {
    pub old_records: Vec<Record>,
    pub new_records: Vec<Record>,
}

/// The pages of one transaction.
pub struct TransactionPages<'a> {
    pub read_base_page: &'a mut dyn FnMut(PageIndex) -> Result<Vec<u8>>,
    pub base_page_count: u32,
    /// Includes every page of the base that SQLite has read.
    pub read_pages: &'a PageSet,
    /// The pages that this transaction has probably read. If they do not lead to every change,
    /// `read_pages` is used, which can be much larger.
    pub recent_pages: &'a PageSet,
    pub dirty_indexes: PageSet,
    /// Returns `None` for a page that the transaction has not written.
    pub read_dirty_page: &'a dyn Fn(PageIndex) -> Result<Option<Vec<u8>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Version {
    Old,
    New,
}

/// The records of the cells that differ, the other cells of the changed pages, and the unchanged pages
/// that SQLite has read.
type TreeComparison = (TreeChanges, Vec<Cell>, Vec<PageNumber>);

pub struct Comparison<'a> {
    pages: TransactionPages<'a>,
    header: Header,
    /// Dirty pages of the base whose role has not been found yet.
    unexplained_indexes: PageSet,
    /// The pages below which the comparison looks for changes, besides the dirty ones.
    accessed_pages: &'a PageSet,
    /// Whether a page that is not accessed has entered or left a table, perhaps with a subtree.
    has_moved_unread_page: bool,
    pub has_changed_schema: bool,
}

impl<'a> Comparison<'a> {
    pub fn new(pages: TransactionPages<'a>) -> Result<Self> {
        let parse_header = |page: &[u8]| Header::parse(page).ok_or(describe_malformed_page(1));
        let header = parse_header(&(pages.read_base_page)(0)?)?;
        let new_header =
            (pages.read_dirty_page)(0)?.map_or(Ok(header), |page| parse_header(&page))?;
        let known_numbers = [1, header.first_freelist_trunk, new_header.first_freelist_trunk];
        let unexplained_indexes = (pages.dirty_indexes.iter())
            .filter(|&index| index < pages.base_page_count && !header.is_pointer_map(index + 1))
            .filter(|&index| !known_numbers.contains(&(index + 1)))
            .collect();
        let has_changed_schema = header.schema_fields != new_header.schema_fields;
        Ok(Self {
            accessed_pages: pages.recent_pages,
            pages,
            header,
            unexplained_indexes,
            has_moved_unread_page: false,
            has_changed_schema,
        })
    }

    /// Returns the changes of each of `table_roots`. The trees `index_roots` are only traversed.
    pub fn compare_trees(
        &mut self,
        table_roots: &[PageNumber],
        index_roots: &[PageNumber],
    ) -> Result<Vec<TreeChanges>> {
        let mut trees = self.compare_cells(table_roots, index_roots)?;
        // A subtree that has changed has a dirty page below clean ones, or has another parent.
        if self.has_moved_unread_page || !self.unexplained_indexes.is_empty() {
            self.accessed_pages = self.pages.read_pages;
            trees = self.compare_cells(table_roots, index_roots)?;
        }
        // An overflow page can change while its cell stays the same.
        for (changes, kept_cells, kept_pages) in &mut trees {
            if self.unexplained_indexes.is_empty() {
                break;
            }
            for &number in kept_pages.iter() {
                kept_cells.extend(self.read_cells(number, Version::Old)?);
            }
            for cell in kept_cells.iter() {
                if self.has_dirty_overflow_page(cell)? {
                    changes.old_records.push(self.read_record(cell, Version::Old)?);
                    changes.new_records.push(self.read_record(cell, Version::New)?);
                }
            }
        }
        Ok(trees.into_iter().map(|(changes, ..)| changes).collect())
    }

    fn compare_cells(
        &mut self,
        table_roots: &[PageNumber],
        index_roots: &[PageNumber],
    ) -> Result<Vec<TreeComparison>> {
        for &root in index_roots {
            if !self.is_accessed(root) {
                continue;
            }
            self.list_tree_pages(root, Version::Old)?;
            self.list_tree_pages(root, Version::New)?;
        }
        table_roots.iter().map(|&root| self.compare_tree(root)).collect()
    }

    fn compare_tree(&mut self, root: u32) -> Result<TreeComparison> {
        if !self.is_accessed(root) {
            return Ok(TreeComparison::default());
        }
        let old_pages = self.list_tree_pages(root, Version::Old)?;
        let new_pages = self.list_tree_pages(root, Version::New)?;
        let clean_pages = (&old_pages.0 & &new_pages.0) - &self.pages.dirty_indexes.0;
        let mut versions_by_cell = BTreeMap::<Cell, Vec<Version>>::new();
        for (pages, version) in [(old_pages, Version::Old), (new_pages, Version::New)] {
            for number in (pages.0 - &clean_pages).iter().map(|index| index + 1) {
                self.has_moved_unread_page |= !self.is_accessed(number);
                for cell in self.read_cells(number, version)? {
                    versions_by_cell.entry(cell).or_default().push(version);
                }
            }
        }
        let (mut changes, mut kept_cells) = (TreeChanges::default(), Vec::new());
        for (cell, versions) in versions_by_cell {
            match versions[..] {
                [Version::Old] => changes.old_records.push(self.read_record(&cell, Version::Old)?),
                [Version::New] => changes.new_records.push(self.read_record(&cell, Version::New)?),
                [Version::Old, Version::New] => kept_cells.push(cell),
                _ => return Err(describe_malformed_page(root)),
            }
        }
        let kept_pages = clean_pages & &self.accessed_pages.0;
        Ok((changes, kept_cells, kept_pages.iter().map(|index| index + 1).collect()))
    }

    fn is_accessed(&self, number: PageNumber) -> bool {
        let index = number.wrapping_sub(1);
        index == 0
            || self.accessed_pages.contains(index)
            || self.pages.dirty_indexes.contains(index)
    }

    fn read_page(&mut self, number: PageNumber, version: Version) -> Result<Vec<u8>> {
        let index = number.checked_sub(1).ok_or_else(|| describe_malformed_page(number))?;
        if version == Version::New
            && let Some(page) = (self.pages.read_dirty_page)(index)?
        {
            return Ok(page);
        }
        (self.pages.read_base_page)(index)
    }

    fn read_cells(&mut self, number: PageNumber, version: Version) -> Result<Vec<Cell>> {
        let page = TreePage::new(number, self.read_page(number, version)?);
        page.list_cells(&self.header).ok_or_else(|| describe_malformed_page(number))
    }

    /// Returns the indexes of `root`, and of the children of each interior page that SQLite has accessed.
    fn list_tree_pages(&mut self, root: u32, version: Version) -> Result<PageSet> {
        let mut pages = PageSet::default();
        let mut level = vec![root];
        while !level.is_empty() {
            // Hundreds of children are sorted and appended faster than they are inserted.
            level.sort_unstable();
            let indexes = level.iter().map(|number| number.wrapping_sub(1));
            let level_pages = PageSet::from_ascending(indexes)
                .filter(|level_pages| level[0] != 0 && level_pages.is_disjoint(&pages))
                .ok_or_else(|| describe_malformed_page(root))?;
            pages.0 |= level_pages.0;
            level.retain(|&number| self.is_accessed(number));
            for number in std::mem::take(&mut level) {
                let page = TreePage::new(number, self.read_page(number, version)?);
                // All leaves have the same depth.
                if page.is_leaf() {
                    break;
                }
                level.extend(page.list_children().ok_or_else(|| describe_malformed_page(number))?);
            }
        }
        self.unexplained_indexes.0 -= &pages.0;
        Ok(pages)
    }

    fn has_dirty_overflow_page(&mut self, cell: &Cell) -> Result<bool> {
        let mut number = cell.first_overflow_page.unwrap_or(0);
        let page_count =
            self.header.count_overflow_pages(cell).min(self.pages.base_page_count as usize);
        for _ in 0..page_count {
            if self.pages.dirty_indexes.contains(number.wrapping_sub(1)) {
                return Ok(true);
            }
            // With a pointer map, SQLite can skip pages of a chain.
            if !self.is_accessed(number) && !self.header.is_auto_vacuum {
                break;
            }
            number = read_u32(&self.read_page(number, Version::Old)?, 0).unwrap_or(0);
        }
        Ok(false)
    }

    fn read_record(&mut self, cell: &Cell, version: Version) -> Result<Record> {
        let header = self.header;
        let values = header.read_values(cell, |number| {
            self.unexplained_indexes.remove(number.wrapping_sub(1));
            self.read_page(number, version)
        })?;
        Ok(Record { rowid: cell.rowid, values })
    }
}
