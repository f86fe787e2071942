//! The write-ahead log: replaying a valid frame and an arbitrary suffix does not panic.
#![no_main]

use lazypage_consensus::testing::MemoryDisk;
use lazypage_fuzz::{FORMAT_VERSION, open_host, run_async};

const SEGMENT: u64 = 1;
/// The header item: node 1, first segment 1.
const HEADER_ITEM: &[u8] = b"\xa1\x00\xa2\x00\x01\x01\x01";
const VERSION_1_HEADER_ITEM: &[u8] = &[0, 1, 1];

/// Returns `payload` as the first frame of `SEGMENT`.
fn build_frame(version: u8, payload: &[u8]) -> Vec<u8> {
    let header =
        [&b"LZWL"[..], &[version, 0, 0, 0], &(payload.len() as u64).to_le_bytes()].concat();
    let parts = [&SEGMENT.to_le_bytes()[..], &0u64.to_le_bytes(), &header, payload];
    let checksum = parts.into_iter().fold(0, crc32c::crc32c_append);
    [&header[..], &checksum.to_le_bytes(), payload].concat()
}

libfuzzer_sys::fuzz_target!(|input: (bool, &[u8], &[u8])| {
    let (is_tagged, items, suffix) = input;
    let (version, header) =
        if is_tagged { (FORMAT_VERSION, HEADER_ITEM) } else { (1, VERSION_1_HEADER_ITEM) };
    let segment = [&build_frame(version, &[header, items].concat()), suffix].concat();
    run_async(async {
        let disk = MemoryDisk::new(0);
        disk.set_image([(SEGMENT, segment)].into());
        match open_host(&disk).await {
            Ok(host) => host.shutdown().await,
            Err(error) => assert!(!items.is_empty(), "a log with only a header failed: {error}"),
        }
    });
});
