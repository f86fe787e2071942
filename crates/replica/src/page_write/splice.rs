//! Finds the pages of a `strict` write that hold a large parameter.
//!
//! SQLite stores a large value in overflow pages: a 4-byte page number, and then a slice of the
//! value. The value is staged by its digest and the pages only name it, so the upload survives a
//! stale base.

use std::collections::HashMap;

use lazypage_core::{
    Result,
    limits::MAX_CHUNK_BYTES,
    wire::{OVERFLOW_HEADER_BYTES, StagedValue},
};
use serde::{Deserialize, Serialize};

use super::PageWrite;
use crate::overlay::SpillFile;

/// Pages are looked up by this many bytes, and then compared whole.
const PREFIX_BYTES: usize = 16;

/// One chunk of pages that are slices of `value`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Splice {
    pub value: StagedValue,
    /// For each page of the chunk, where its slice starts.
    pub offsets: Vec<u32>,
}

/// The positions of a write's pages that no value has matched yet, by the start of their slices.
struct Candidates<'a> {
    write: &'a PageWrite,
    spill_file: &'a SpillFile,
    positions: HashMap<Vec<u8>, Vec<usize>>,
    page: Vec<u8>,
}

impl Candidates<'_> {
    /// Removes a page whose slice is `slice`, and returns its position.
    fn take_page(&mut self, slice: &[u8]) -> Result<Option<usize>> {
        let positions = self.positions.get_mut(&slice[..PREFIX_BYTES]);
        let Some(positions) = positions.filter(|it| !it.is_empty()) else { return Ok(None) };
        let (_, stored) = &self.write.pages[positions[positions.len() - 1]];
        self.spill_file.read_page(stored, &mut self.page)?;
        Ok(positions.pop_if(|_| self.page[OVERFLOW_HEADER_BYTES..] == *slice))
    }

    /// Returns the position of each page that is a slice of `content`, with the slice's offset.
    fn match_value(&mut self, content: &[u8]) -> Result<Vec<(usize, u32)>> {
        let slice_bytes = self.page.len() - OVERFLOW_HEADER_BYTES;
        let (mut matches, mut offset) = (Vec::new(), 0);
        // The row's own page holds the start of the value, which is shorter than a page.
        while let Some(slice) = content.get(offset..offset + slice_bytes)
            && (offset < 2 * slice_bytes || !matches.is_empty())
        {
            matches.extend(self.take_page(slice)?.map(|position| (position, offset as u32)));
            offset += if matches.is_empty() { 1 } else { slice_bytes };
        }
        matches.sort_unstable();
        Ok(matches)
    }
}

impl PageWrite {
    /// Returns this write with the pages that are slices of `values` in chunks of their own, if
    /// that covers most of the values' bytes. Each value comes with a function that reads it.
    pub(crate) fn splice_values(
        &self,
        values: impl Iterator<Item = (StagedValue, impl FnOnce() -> Result<Vec<u8>>)>,
        spill_file: &SpillFile,
    ) -> Result<Option<Self>> {
        let page_bytes = self.page_size.as_usize();
        let (mut page, mut positions) = (vec![0; page_bytes], HashMap::<_, Vec<_>>::new());
        for (position, (_, stored)) in self.pages.iter().enumerate().rev() {
            spill_file.read_page(stored, &mut page)?;
            let prefix = &page[OVERFLOW_HEADER_BYTES..][..PREFIX_BYTES];
            positions.entry(prefix.to_vec()).or_default().push(position);
        }
        let mut candidates = Candidates { write: self, spill_file, positions, page };
        let (mut splices, mut spliced_positions) = (Vec::new(), Vec::new());
        let mut value_sizes = HashMap::new();
        for (value, read_content) in values {
            value_sizes.insert(value.digest, value.value_bytes as usize);
            for matches in
                candidates.match_value(&read_content()?)?.chunks(MAX_CHUNK_BYTES / page_bytes)
            {
                spliced_positions.extend(matches.iter().map(|(position, _)| *position));
                splices.push(Splice { value, offsets: matches.iter().map(|it| it.1).collect() });
            }
        }
        if 3 * spliced_positions.len() * page_bytes <= 2 * value_sizes.values().sum::<usize>() {
            return Ok(None);
        }
        let mut other_positions: Vec<_> = candidates.positions.into_values().flatten().collect();
        other_positions.sort_unstable();
        let positions = other_positions.into_iter().chain(spliced_positions);
        let pages = positions.map(|position| self.pages[position].clone()).collect();
        Ok(Some(Self {
            pages,
            splices,
            inline_pages: None,
            keys: self.keys.clone(),
            token_bases: self.token_bases.clone(),
            ..*self
        }))
    }
}
