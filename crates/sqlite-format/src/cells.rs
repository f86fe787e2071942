//! Copies the cells of b-tree pages, and reads their records with their overflow pages.
//!
//! Every function returns `None` or an error for malformed input.

use std::{collections::BTreeSet, ops::RangeInclusive};

use lazypage_core::script::{RowidSet, Value};
use lazypage_core::{Error, Result, error};

use crate::header::{HEADER_BYTES, read_u32};
use crate::record::{iterate_fields, split_varint};

const INTERIOR_INDEX_PAGE: u8 = 2;
const INTERIOR_TABLE_PAGE: u8 = 5;
const LEAF_INDEX_PAGE: u8 = 10;
const LEAF_TABLE_PAGE: u8 = 13;

/// SQLite's page number, which starts at 1.
pub type PageNumber = u32;

pub fn describe_malformed_page(number: PageNumber) -> Error {
    error!(Corrupt, "SQLite's page {number} is malformed")
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

/// Removes a variable-length integer from the start of `bytes`.
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let value;
    (value, *bytes) = split_varint(bytes)?;
    Some(value)
}

/// The fields of the database header that the comparison needs.
#[derive(Clone, Copy)]
pub struct Header {
    /// The page size without the reserved bytes.
    pub usable_bytes: usize,
    pub first_freelist_trunk: PageNumber,
    pub is_auto_vacuum: bool,
    /// 1 is UTF-8, 2 is UTF-16LE and 3 is UTF-16BE.
    text_encoding: u32,
    /// The schema cookie, `user_version` and `application_id`.
    pub schema_fields: [u32; 3],
}

impl Header {
    pub fn parse(page: &[u8]) -> Option<Self> {
        let usable_bytes = page.len().checked_sub((*page.get(20)?).into())?;
        Some(Self {
            usable_bytes: Some(usable_bytes).filter(|&bytes| bytes >= 480)?,
            first_freelist_trunk: read_u32(page, 32)?,
            is_auto_vacuum: read_u32(page, 52)? != 0,
            text_encoding: read_u32(page, 56)?,
            schema_fields: [read_u32(page, 40)?, read_u32(page, 60)?, read_u32(page, 68)?],
        })
    }

    pub fn is_pointer_map(&self, number: PageNumber) -> bool {
        let interval = self.usable_bytes as u32 / 5 + 1;
        self.is_auto_vacuum && number % interval == 2
    }

    pub fn count_overflow_pages(&self, cell: &Cell) -> usize {
        (cell.payload_bytes - cell.local_payload.len()).div_ceil(self.usable_bytes - 4)
    }

    /// Returns the values of the record in `cell`. `read_page` supplies its overflow pages.
    pub fn read_values(
        &self,
        cell: &Cell,
        mut read_page: impl FnMut(PageNumber) -> Result<Vec<u8>>,
    ) -> Result<Vec<Value>> {
        let mut payload = cell.local_payload.clone();
        let mut number = cell.first_overflow_page.unwrap_or(0);
        let mut chain = BTreeSet::new();
        for _ in 0..self.count_overflow_pages(cell) {
            if !chain.insert(number) {
                return Err(describe_malformed_page(number));
            }
            let page = read_page(number)?;
            payload.extend(&page[4..self.usable_bytes]);
            number = read_u32(&page, 0).unwrap_or(0);
        }
        self.decode_values(&payload).ok_or_else(|| error!(Corrupt, "a record is malformed"))
    }

    pub(crate) fn decode_values(&self, payload: &[u8]) -> Option<Vec<Value>> {
        /// SQLite's limit. A field can take one byte in the record, and far more as a value.
        const MAX_COLUMN_COUNT: usize = 32_767;
        iterate_fields(payload, |text| self.decode_text(text))?.take(MAX_COLUMN_COUNT).collect()
    }

    fn decode_text(&self, bytes: &[u8]) -> Option<Value> {
        let decode_unit = match self.text_encoding {
            2 => u16::from_le_bytes,
            3 => u16::from_be_bytes,
            _ => {
                return Some(
                    str::from_utf8(bytes)
                        .map_or_else(|_| Value::NonUtf8Text(bytes.into()), Value::from),
                );
            }
        };
        let units = bytes.as_chunks().0.iter().copied().map(decode_unit);
        String::from_utf16(&units.collect::<Vec<_>>()).ok().map(Value::from)
    }
}

/// A row or an index entry, without the content of its overflow pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cell {
    /// Absent in an index and in a WITHOUT ROWID table.
    pub rowid: Option<i64>,
    pub payload_bytes: usize,
    pub local_payload: Vec<u8>,
    pub first_overflow_page: Option<PageNumber>,
}

/// One page of a b-tree.
pub struct TreePage {
    content: Vec<u8>,
    header_offset: usize,
}

impl TreePage {
    pub fn new(number: PageNumber, content: Vec<u8>) -> Self {
        Self { content, header_offset: if number == 1 { HEADER_BYTES } else { 0 } }
    }

    fn get_kind(&self) -> u8 {
        self.content[self.header_offset]
    }

    pub fn is_leaf(&self) -> bool {
        matches!(self.get_kind(), LEAF_INDEX_PAGE | LEAF_TABLE_PAGE)
    }

    /// Returns whether the page's tree is keyed by rowid.
    pub fn is_table(&self) -> bool {
        matches!(self.get_kind(), INTERIOR_TABLE_PAGE | LEAF_TABLE_PAGE)
    }

    pub fn count_cells(&self) -> usize {
        read_u16(&self.content, self.header_offset + 3).unwrap_or(0)
    }

    fn iterate_cells(&self) -> impl Iterator<Item = Option<&[u8]>> {
        let pointer_offset = self.header_offset + if self.is_leaf() { 8 } else { 12 };
        (0..self.count_cells()).map(move |index| {
            self.content.get(read_u16(&self.content, pointer_offset + 2 * index)?..)
        })
    }

    pub fn list_children(&self) -> Option<Vec<PageNumber>> {
        match self.get_kind() {
            LEAF_INDEX_PAGE | LEAF_TABLE_PAGE => Some(Vec::new()),
            INTERIOR_INDEX_PAGE | INTERIOR_TABLE_PAGE => {
                let last_child = read_u32(&self.content, self.header_offset + 8);
                self.iterate_cells().map(|cell| read_u32(cell?, 0)).chain([last_child]).collect()
            }
            _ => None,
        }
    }

    /// Returns the children that may have one of `rowids`, each with the bounds of its own. The page is
    /// an interior one of a table, and has the rowids within `bounds`.
    pub(crate) fn select_children(
        &self,
        bounds: RangeInclusive<i64>,
        rowids: &RowidSet,
    ) -> Option<Vec<(PageNumber, RangeInclusive<i64>)>> {
        let parse_cell = |cell: Option<&[u8]>| {
            Some((read_u32(cell?, 0)?, take_varint(&mut cell?.get(4..)?)?.cast_signed()))
        };
        let last_child = read_u32(&self.content, self.header_offset + 8)?;
        let find_rowid = |start: i64| {
            let range = Some(start..=*bounds.end()).filter(|range| !range.is_empty())?;
            Some(*rowids.intersect_range(range).next()?.start())
        };
        let (mut children, mut next_rowid) = (Vec::new(), find_rowid(*bounds.start()));
        for cell in self.iterate_cells().map(parse_cell).chain([Some((last_child, *bounds.end()))])
        {
            let (Some(rowid), (child, last_rowid)) = (next_rowid, cell?) else { break };
            if rowid <= last_rowid {
                children.push((child, rowid..=last_rowid));
                next_rowid = last_rowid.checked_add(1).and_then(find_rowid);
            }
        }
        (self.get_kind() == INTERIOR_TABLE_PAGE).then_some(children)
    }

    /// Returns the keys between the children of an interior page.
    pub fn list_dividers(&self, header: &Header) -> Option<Vec<Cell>> {
        let parse_cell = |cell: Option<&[u8]>| {
            let rowid = take_varint(&mut cell?.get(4..)?)?.cast_signed();
            Some(Cell { rowid: Some(rowid), ..Cell::default() })
        };
        match self.get_kind() {
            INTERIOR_TABLE_PAGE => self.iterate_cells().map(parse_cell).collect(),
            _ => self.list_cells(header),
        }
    }

    /// Returns the cells that have a payload.
    pub fn list_cells(&self, header: &Header) -> Option<Vec<Cell>> {
        self.select_cells(header, |_| true)
    }

    /// Like [`Self::list_cells`], without the rows whose rowid does not satisfy `is_selected`.
    pub(crate) fn select_cells(
        &self,
        header: &Header,
        is_selected: impl Fn(i64) -> bool,
    ) -> Option<Vec<Cell>> {
        let (kind, usable_bytes) = (self.get_kind(), header.usable_bytes);
        let max_local_bytes = match kind {
            INTERIOR_TABLE_PAGE => return Some(Vec::new()),
            LEAF_TABLE_PAGE => usable_bytes - 35,
            INTERIOR_INDEX_PAGE | LEAF_INDEX_PAGE => (usable_bytes - 12) * 64 / 255 - 23,
            _ => return None,
        };
        let min_local_bytes = (usable_bytes - 12) * 32 / 255 - 23;
        let parse_cell = |cell: Option<&[u8]>| {
            let mut cell = cell?.get(if self.is_leaf() { 0 } else { 4 }..)?;
            let payload_bytes = usize::try_from(take_varint(&mut cell)?).ok()?;
            let rowid = match kind {
                LEAF_TABLE_PAGE => Some(take_varint(&mut cell)?.cast_signed()),
                _ => None,
            };
            if !rowid.is_none_or(&is_selected) {
                return Some(None);
            }
            let (local_bytes, first_overflow_page) = if payload_bytes <= max_local_bytes {
                (payload_bytes, None)
            } else {
                let bytes =
                    min_local_bytes + (payload_bytes - min_local_bytes) % (usable_bytes - 4);
                let bytes = if bytes <= max_local_bytes { bytes } else { min_local_bytes };
                (bytes, Some(read_u32(cell, bytes)?))
            };
            let local_payload = cell.get(..local_bytes)?.to_vec();
            Some(Some(Cell { rowid, payload_bytes, local_payload, first_overflow_page }))
        };
        let mut cells = Vec::new();
        for cell in self.iterate_cells() {
            cells.extend(parse_cell(cell)?);
        }
        Some(cells)
    }
}
