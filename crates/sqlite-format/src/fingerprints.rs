//! Hashes of the parts of a page, by which a live query tells whether a commit can affect it.
//!
//! A cursor's result depends on the rows that it stands on, and on the *gaps* that it passes. A gap is
//! the fact that two cells are adjacent, so that no key lies between them. In an interior page it also
//! names the child between them. If each page of a query still has the fingerprints of the parts that
//! the query has used, the query has the same result. The position of a part in its page is irrelevant.
//!
//! Devices and nodes compare these values, so they must never change.

use lazypage_core::{PageIndex, page::compute_checksum};

use crate::btree::BtreePage;
use crate::header::{CHANGE_COUNTER, HEADER_BYTES, SCHEMA_COOKIE, VERSION_VALID_FOR};

/// A part of a b-tree page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PagePart {
    /// The cell with this index in a leaf of a table.
    Row(u32),
    /// The gap before the cell with this index. The last gap has the cell count as its index.
    Gap(u32),
}

/// The only part of page 0: all its bytes but the counters, which do not affect any row.
pub const SCHEMA_PART: PagePart = PagePart::Row(0);

/// The fingerprints of all parts of one page.
#[derive(Debug, Default)]
pub struct PageFingerprints {
    rows: Vec<u64>,
    gaps: Vec<u64>,
}

impl PageFingerprints {
    /// `bytes` is the page `index` without its reserved bytes. A page that is no well-formed b-tree
    /// page has no fingerprint.
    pub fn compute(index: PageIndex, bytes: &[u8]) -> Self {
        match index {
            0 => Self::compute_for_first_page(bytes),
            _ => BtreePage::parse(index, bytes).and_then(|page| Self::compute_for_tree(&page)),
        }
        .unwrap_or_default()
    }

    fn compute_for_first_page(bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes.to_vec();
        bytes.get_mut(CHANGE_COUNTER..SCHEMA_COOKIE)?.fill(0);
        bytes.get_mut(VERSION_VALID_FOR..HEADER_BYTES)?.fill(0);
        Some(Self { rows: vec![compute_checksum(&bytes)], gaps: Vec::new() })
    }

    fn compute_for_tree(page: &BtreePage) -> Option<Self> {
        let right_child = page.read_right_child_number();
        let is_table_leaf = page.is_table() && right_child.is_none();
        let compute_gap = |left: Option<u64>, right: Option<u64>| {
            let flags = [page.is_table(), right_child.is_some(), left.is_some(), right.is_some()];
            let mut input = [0; 20];
            input[..4].copy_from_slice(&flags.map(u8::from));
            input[4..12].copy_from_slice(&left.unwrap_or(0).to_le_bytes());
            let right = right.or(right_child.map(u64::from));
            input[12..].copy_from_slice(&right.unwrap_or(0).to_le_bytes());
            compute_checksum(&input)
        };
        let (mut fingerprints, mut previous_key) = (Self::default(), None);
        for cell in page.iterate_cells() {
            let cell = cell?;
            let mut key = compute_checksum(page.get_cell_bytes(&cell));
            if is_table_leaf {
                // An update of a row leaves the gaps beside it unchanged.
                fingerprints.rows.push(std::mem::replace(&mut key, cell.rowid?));
            }
            fingerprints.gaps.push(compute_gap(previous_key.replace(key), Some(key)));
        }
        fingerprints.gaps.push(compute_gap(previous_key, None));
        Some(fingerprints)
    }

    /// Returns the fingerprint of `part`, if the page has that part.
    pub fn get_fingerprint(&self, part: PagePart) -> Option<u64> {
        match part {
            PagePart::Row(index) => self.rows.get(index as usize).copied(),
            PagePart::Gap(index) => self.gaps.get(index as usize).copied(),
        }
    }

    /// Returns the number of parts.
    pub fn get_part_count(&self) -> usize {
        self.rows.len() + self.gaps.len()
    }

    /// Returns the fingerprints as a set.
    pub fn into_set(mut self) -> FingerprintSet {
        self.rows.append(&mut self.gaps);
        self.rows.sort_unstable();
        FingerprintSet(self.rows)
    }
}

/// The fingerprints of one page, ascending.
#[derive(Debug, Default)]
pub struct FingerprintSet(Vec<u64>);

impl FingerprintSet {
    /// Returns whether the page has each of `fingerprints`, which all belong to it.
    pub fn contains_all(&self, fingerprints: &[(PageIndex, u64)]) -> bool {
        fingerprints.iter().all(|(_, fingerprint)| self.0.binary_search(fingerprint).is_ok())
    }
}
