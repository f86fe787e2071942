//! History files: the decoded events round-trip.
#![no_main]

use lazypage_fuzz::serialize_value;
use lazypage_history::read_events;

/// Reads `body` as a history file, and returns the events before the first error, encoded again.
fn reencode_events(body: &[u8]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let content = [b"lazypage history 1\n", body].concat();
    std::fs::write(directory.path().join("input.history"), content).unwrap();
    let mut encoded = Vec::new();
    _ = read_events(directory.path(), |event| encoded.extend(serialize_value(&event)));
    encoded
}

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let encoded = reencode_events(body);
    assert_eq!(reencode_events(&encoded), encoded);
});
