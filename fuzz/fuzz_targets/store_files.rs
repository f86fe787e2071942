//! The store's object and membership files: a read returns the stored bytes or an error.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/store/src/server/disk.rs"]
mod disk;
#[allow(dead_code)]
#[path = "../../crates/store/src/membership.rs"]
mod membership;
#[allow(dead_code)]
#[path = "../../crates/store/src/object_file/mod.rs"]
mod object_file;
#[allow(dead_code, unused_imports)]
#[path = "../../crates/store/src/page_cache.rs"]
mod page_cache;
#[allow(dead_code)]
#[path = "../../crates/store/src/protocol.rs"]
mod protocol;
#[allow(dead_code)]
#[path = "../../crates/store/src/server/reserve.rs"]
mod reserve;
#[allow(dead_code)]
#[path = "../../crates/store/src/server/stall.rs"]
mod stall;
#[path = "../../crates/store/src/server/tombstones.rs"]
mod tombstones;

use std::fs;

use disk::Disk;
use lazypage_store::{StoreAddress, StoreSetId, read_directory_fingerprint};
use object_file::{decode_header, encode_preamble};
use protocol::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

libfuzzer_sys::fuzz_target!(|input: (&[u8], [u16; 3], Option<(u16, u8)>)| {
    let (header_body, [content_length, start, end], mutation) = input;
    let mut header =
        [&b"LPOB\x01"[..], &(header_body.len() as u32).to_le_bytes(), header_body].concat();
    header.extend(xxh3_64(&header).to_le_bytes());
    // The size in the header is independent of the content's length.
    let info = decode_header::<ObjectInfo>(&header).unwrap_or_default();
    let content: Vec<_> = (0..content_length).map(|offset| (offset % 251) as u8).collect();
    let mut file = [&encode_preamble(&info, &content)[..], &content].concat();
    if let Some((offset, mask)) = mutation {
        let offset = usize::from(offset) % file.len();
        file[offset] ^= mask;
    }

    let directory = tempfile::tempdir().unwrap();
    let object_path = format!("objects/{:032x}", xxh3_128(info.key.as_bytes()));
    fs::create_dir(directory.path().join("objects")).unwrap();
    fs::write(directory.path().join(object_path), file).unwrap();
    fs::write(directory.path().join("membership"), header).unwrap();
    let disk = Disk::open(directory.path()).unwrap();
    let own_entry = StoreAddress { name: "store1".into(), address: "127.0.0.1:1".into() };
    disk.read_membership(&own_entry, &[]).unwrap();
    let is_verified = disk.verify_object(&info.key).is_ok();
    for range in [ByteRange::Bounded(start.into()..end.into()), ByteRange::Suffix(u64::MAX)] {
        let std::ops::Range { start, end } = range.resolve_range(info.size);
        match disk.read_object(&info.key, &range) {
            Ok(Some((_, bytes))) if start == end => assert!(bytes.is_empty()),
            Ok(Some((_, bytes))) => assert_eq!(bytes, content[start as usize..end as usize]),
            Ok(None) => assert_eq!(disk.get_status().object_count, 0),
            Err(error) => assert!(!is_verified, "{error}"),
        }
    }
});
