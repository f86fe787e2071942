//! A node's topology file with a valid checksum: loading it does not panic.
#![no_main]

use lazypage_placement::Directory;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let file = tempfile::NamedTempFile::new().unwrap();
    // The format version and the checksum precede the payload.
    let content = [&[1], &crc32c::crc32c(input).to_le_bytes()[..], input].concat();
    std::fs::write(&file, content).unwrap();
    _ = Directory::open(Some(file.path().to_owned()), &[]).list_nodes();
});
