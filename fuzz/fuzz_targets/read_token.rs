//! Read tokens: the text form round-trips.
#![no_main]

use lazypage_core::script::ReadToken;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let parsed = String::from_utf8_lossy(input).parse::<ReadToken>().ok();
    // The binary form reaches the fields without a valid base64 encoding.
    for token in parsed.into_iter().chain(postcard::from_bytes(input).ok()) {
        let text = token.to_string();
        assert_eq!(text.parse::<ReadToken>().unwrap().to_string(), text);
    }
});
