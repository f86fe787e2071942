//! Parses the b-tree pages of SQLite's file format. A malformed page gives `None`.

use std::ops::Range;

use lazypage_core::PageIndex;

use crate::header::{HEADER_BYTES, read_u32};
use crate::record::split_varint;

const INTERIOR_INDEX_PAGE: u8 = 2;
const INTERIOR_TABLE_PAGE: u8 = 5;
const LEAF_INDEX_PAGE: u8 = 10;
const LEAF_TABLE_PAGE: u8 = 13;
const FREEBLOCK_HEADER_BYTES: usize = 4;
/// An overflow page starts with the number of the next one.
pub const OVERFLOW_HEADER_BYTES: usize = 4;

/// Page numbers start at 1.
pub struct Cell {
    pub child_number: Option<u32>,
    /// The offsets of the part of the payload that is in the page.
    pub local_payload: Range<usize>,
    /// The first page of the remaining payload, and its size in bytes.
    pub overflow: Option<(u32, u64)>,
    /// The key of a cell in a table.
    pub(crate) rowid: Option<u64>,
    offsets: Range<usize>,
}

pub struct BtreePage<'a> {
    /// The page without its reserved bytes.
    bytes: &'a [u8],
    header_offset: usize,
    kind: u8,
}

impl<'a> BtreePage<'a> {
    /// `bytes` is the page `index` without its reserved bytes. Only its type is checked.
    pub fn parse(index: PageIndex, bytes: &'a [u8]) -> Option<Self> {
        let header_offset = if index == 0 { HEADER_BYTES } else { 0 };
        let kind = *bytes.get(header_offset)?;
        [INTERIOR_INDEX_PAGE, INTERIOR_TABLE_PAGE, LEAF_INDEX_PAGE, LEAF_TABLE_PAGE]
            .contains(&kind)
            .then_some(Self { bytes, header_offset, kind })
    }

    pub fn is_table(&self) -> bool {
        matches!(self.kind, INTERIOR_TABLE_PAGE | LEAF_TABLE_PAGE)
    }

    fn is_interior(&self) -> bool {
        matches!(self.kind, INTERIOR_TABLE_PAGE | INTERIOR_INDEX_PAGE)
    }

    fn read_u16(&self, offset: usize) -> Option<usize> {
        Some(u16::from_be_bytes(*self.bytes.get(offset..)?.first_chunk()?).into())
    }

    pub fn read_right_child_number(&self) -> Option<u32> {
        self.is_interior().then(|| read_u32(self.bytes, self.header_offset + 8))?
    }

    fn find_cell_pointers(&self) -> Range<usize> {
        let start = self.header_offset + if self.is_interior() { 12 } else { 8 };
        start..start + 2 * self.read_u16(self.header_offset + 3).unwrap_or(0)
    }

    pub fn iterate_cells(&self) -> impl Iterator<Item = Option<Cell>> {
        self.find_cell_pointers().step_by(2).map(|offset| self.parse_cell(self.read_u16(offset)?))
    }

    /// Returns the bytes of `cell`, which is one of this page.
    pub(crate) fn get_cell_bytes(&self, cell: &Cell) -> &'a [u8] {
        &self.bytes[cell.offsets.clone()]
    }

    fn parse_cell(&self, start: usize) -> Option<Cell> {
        let (mut rest, mut child_number, mut payload_size) = (self.bytes.get(start..)?, None, 0);
        if self.is_interior() {
            (child_number, rest) = (read_u32(rest, 0), rest.get(4..)?);
        }
        if self.kind != INTERIOR_TABLE_PAGE {
            (payload_size, rest) = split_varint(rest)?;
        }
        let mut rowid = None;
        if self.is_table() {
            (rowid, rest) = split_varint(rest).map(|(key, rest)| (Some(key), rest))?;
        }
        let local_size = self.compute_local_size(payload_size);
        let payload_start = self.bytes.len() - rest.len();
        let local_payload = payload_start..payload_start + local_size as usize;
        let (mut end, mut overflow) = (local_payload.end, None);
        if local_size < payload_size {
            overflow = Some((read_u32(self.bytes, end)?, payload_size - local_size));
            end += 4;
        }
        // Each cell has room to become a freeblock.
        let offsets = start..end.max(start + FREEBLOCK_HEADER_BYTES);
        let cell = Cell { child_number, local_payload, overflow, rowid, offsets };
        (cell.offsets.end <= self.bytes.len()).then_some(cell)
    }

    /// Returns how many bytes of a payload its cell has, by the formula of the file format.
    fn compute_local_size(&self, payload_size: u64) -> u64 {
        let usable_size = self.bytes.len() as u64;
        let max_size =
            if self.is_table() { usable_size - 35 } else { (usable_size - 12) * 64 / 255 - 23 };
        if payload_size <= max_size {
            return payload_size;
        }
        let min_size = (usable_size - 12) * 32 / 255 - 23;
        let size = min_size + (payload_size - min_size) % (usable_size - 4);
        if size <= max_size { size } else { min_size }
    }

    /// Returns the offsets of the unallocated space, the freeblocks without their headers, and the fragments.
    pub fn find_unused_ranges(&self) -> Option<Vec<Range<usize>>> {
        let content_start = match self.read_u16(self.header_offset + 5)? {
            0 => 65_536,
            offset => offset,
        };
        let mut freeblocks: Vec<Range<usize>> = Vec::new();
        let mut start = self.read_u16(self.header_offset + 1)?;
        while start != 0 {
            let size = self.read_u16(start + 2)?;
            let min_start = freeblocks.last().map_or(content_start, |previous| previous.end);
            if start < min_start || size < FREEBLOCK_HEADER_BYTES {
                return None;
            }
            freeblocks.push(start..start + size);
            start = self.read_u16(start)?;
        }
        let mut ranges = self.find_fragments(content_start, &freeblocks)?;
        ranges.push(self.find_cell_pointers().end..content_start);
        ranges
            .extend(freeblocks.iter().map(|block| block.start + FREEBLOCK_HEADER_BYTES..block.end));
        ranges.iter().all(|range| self.bytes.get(range.clone()).is_some()).then_some(ranges)
    }

    /// Returns the gaps between cells and freeblocks. The header states only their total size.
    fn find_fragments(
        &self,
        content_start: usize,
        freeblocks: &[Range<usize>],
    ) -> Option<Vec<Range<usize>>> {
        let total_size = usize::from(self.bytes[self.header_offset + 7]);
        let mut fragments = Vec::new();
        if total_size == 0 {
            return Some(fragments);
        }
        // The size of the cell or freeblock that starts at each offset, or 0.
        let mut sizes = vec![0u16; self.bytes.len()];
        let cells = self.iterate_cells().map(|cell| Some(cell?.offsets));
        for range in cells.chain(freeblocks.iter().cloned().map(Some)) {
            let range = range?;
            *sizes.get_mut(range.start)? = range.len() as u16;
        }
        let mut offset = content_start;
        while let Some(&size) = sizes.get(offset) {
            if size == 0 {
                fragments.push(offset..offset + 1);
            }
            offset += usize::from(size.max(1));
        }
        (fragments.len() == total_size).then_some(fragments)
    }
}
