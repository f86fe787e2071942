//! The schema digest: it reads each page at most once, and changes with any page that it reads.
#![no_main]

use std::collections::BTreeSet;

use lazypage_core::{PageIndex, PageSize, Result};
use lazypage_vfs::{PageSource, SchemaKey, SourceSnapshot};

const PAGE_BYTES: usize = 512;

struct RecordingSource<'a> {
    pages: &'a [Vec<u8>],
    read_indexes: BTreeSet<PageIndex>,
}

impl PageSource for RecordingSource<'_> {
    fn get_page_size(&self) -> PageSize {
        PageSize::new(PAGE_BYTES as u32).unwrap()
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(SourceSnapshot { page_count: self.pages.len() as u32, version: 0 })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        assert!(self.read_indexes.insert(index), "page {index} was read twice");
        page.copy_from_slice(&self.pages[index as usize]);
        Ok(())
    }
}

/// Returns the key, and the indexes of the pages that were read.
fn read_key(pages: &[Vec<u8>]) -> (Option<SchemaKey>, BTreeSet<PageIndex>) {
    let mut source = RecordingSource { pages, read_indexes: BTreeSet::new() };
    (SchemaKey::read_from(&mut source).unwrap(), source.read_indexes)
}

libfuzzer_sys::fuzz_target!(|prefixes: Vec<&[u8]>| {
    let mut pages: Vec<_> =
        prefixes.iter().map(|prefix| lazypage_fuzz::resize_bytes(prefix, PAGE_BYTES)).collect();
    let (key, read_indexes) = read_key(&pages);
    for index in read_indexes {
        pages[index as usize][PAGE_BYTES - 1] ^= 1;
        assert_ne!(read_key(&pages).0, key);
        pages[index as usize][PAGE_BYTES - 1] ^= 1;
    }
});
