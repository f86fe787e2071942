//! Page sets: a decoded set round-trips.
#![no_main]

use lazypage_core::PageSet;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(pages) = PageSet::decode(input) {
        assert_eq!(PageSet::decode(&pages.encode()).unwrap(), pages);
    }
});
