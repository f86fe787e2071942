//! Request dictionaries: expanding a shortened request restores its body.
#![no_main]

use lazypage_core::wire::RequestDictionary;

/// Returns an envelope with an empty token and the uncompressed `body`.
fn build_envelope(body: &[u8]) -> Vec<u8> {
    [&[0, 0], body].concat()
}

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (first, later) = input;
    _ = RequestDictionary::new(first);
    let dictionary = RequestDictionary::new(&build_envelope(first)).unwrap();
    _ = dictionary.expand_request(later);
    _ = dictionary.shorten_request(later);
    let request = build_envelope(later);
    let shortened = dictionary.shorten_request(&request).unwrap();
    assert_eq!(dictionary.expand_request(&shortened).unwrap(), request);
});
