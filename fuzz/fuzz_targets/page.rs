//! Compressed pages and deltas: both round-trip, and a delta yields its page or an error.
#![no_main]

use lazypage_core::{CompressedPage, PageDelta, PageSize};

const PAGE_BYTES: usize = 512;

fn build_page(prefix: &[u8]) -> Vec<u8> {
    let mut page = prefix.to_vec();
    page.resize(PAGE_BYTES, 0);
    page
}

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (base, page, frame) = (build_page(input.0), build_page(input.1), input.1.to_vec());
    let page_size = PageSize::new(PAGE_BYTES as u32).unwrap();
    if let Ok(decompressed) = CompressedPage(frame.clone().into()).decompress(page_size) {
        assert_eq!(decompressed.len(), PAGE_BYTES);
    }
    assert_eq!(CompressedPage::compress(&page).decompress(page_size).unwrap(), page);
    if let Some(delta) = PageDelta::encode(&base, &page) {
        assert_eq!(delta.apply(&base).unwrap(), page);
        if let Ok(result) = (PageDelta { frame: frame.into(), ..delta }).apply(&base) {
            assert_eq!(result, page);
        }
    }
});
