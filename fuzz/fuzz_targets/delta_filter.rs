//! The delta filter: any page content round-trips. `frames` covers arbitrary strides.
#![no_main]

use lazypage_core::wire::{FetchedPage, Frame, FrameDecoder, encode_frame_of_raw_pages};
use lazypage_core::{CompressedPage, PageContent};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let content = PageContent::Full(CompressedPage(input.repeat(4).into()));
    let frame = Frame::Pages(vec![FetchedPage { index: 0, version: 1, content }]);
    let mut decoder = FrameDecoder::default();
    decoder.push_bytes(&encode_frame_of_raw_pages(&frame).unwrap());
    assert_eq!(decoder.take_frame().unwrap(), Some(frame));
});
