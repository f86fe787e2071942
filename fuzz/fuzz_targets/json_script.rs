//! The JSON form of a script, which the bindings accept: parsing does not panic.
#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| {
    _ = lazypage_client::json::parse_script(text);
});
