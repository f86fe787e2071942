//! Read tokens: the text form round-trips.
#![no_main]

use lazypage_core::format::legacy::{Layout, common::READ_TOKEN};
use lazypage_core::script::ReadToken;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parsed = String::from_utf8_lossy(input).parse::<ReadToken>().ok();
    // The binary form reaches the fields without a valid base64 encoding.
    let layouts = [Layout::Version2, Layout::Version3, Layout::Version4].into_iter();
    let decoded = layouts.filter_map(|layout| layout.decode_value(&READ_TOKEN, input).ok());
    for token in parsed.into_iter().chain(decoded) {
        let text = token.to_string();
        assert_eq!(text.parse::<ReadToken>().unwrap().to_string(), text);
    }
});
