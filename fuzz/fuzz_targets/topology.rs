//! A node's topology file with a valid checksum: loading it does not panic.
#![no_main]

use lazypage_fuzz::build_placement_value;
use lazypage_placement::Directory;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, build_placement_value(input)).unwrap();
    _ = Directory::open(Some(file.path().to_owned()), &[]).list_nodes();
});
