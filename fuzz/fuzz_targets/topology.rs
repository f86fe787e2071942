//! A node's topology file with a valid checksum: loading it does not panic.
#![no_main]

use lazypage_fuzz::{FORMAT_VERSION, build_placement_value};
use lazypage_placement::Directory;

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (version, payload) = (1 + input.0 % FORMAT_VERSION, input.1);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, build_placement_value(version, payload)).unwrap();
    _ = Directory::open(Some(file.path().to_owned()), &[]).list_nodes();
});
