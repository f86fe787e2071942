//! The SQLite file import, with a `-wal` or `-journal` file: a file that opens has readable pages.
#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/client/src/admin"]
mod admin {
    pub mod sqlite_file;
}

#[allow(dead_code)]
#[path = "../../crates/client/src/file_store"]
mod file_store {
    pub mod system;
}

use std::{fs, path::Path, time::Duration};

use admin::sqlite_file::SqliteFile;
use lazypage_fuzz::resize_bytes;

const PAGE_BYTES: usize = 512;
/// The magic, a page size of 512 bytes, the format versions and the payload fractions.
const DATABASE_PREFIX: &[u8] = b"SQLite format 3\0\x02\0\x01\x01\0\x40\x20\x20";
const JOURNAL_MAGIC: &[u8] = b"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7";

/// A page number, the database's page count, and the argument of `build_page`.
type Record<'a> = (u32, u32, &'a [u8]);

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// Returns `mask` XOR `DATABASE_PREFIX`, so that zeros are a valid header.
fn build_database(mask: &[u8]) -> Vec<u8> {
    let prefix = DATABASE_PREFIX.iter().chain(std::iter::repeat(&0));
    mask.iter().zip(prefix).map(|(left, right)| left ^ right).collect()
}

fn build_page(mask: &[u8]) -> Vec<u8> {
    build_database(&resize_bytes(mask, PAGE_BYTES))
}

fn build_wal(records: &[Record], is_big_endian: bool) -> Vec<u8> {
    let decode_word = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    let mut sums = [0u32; 2];
    let mut update_checksum = |bytes: &[u8]| {
        for (word, index) in bytes.as_chunks().0.iter().zip([0, 1].into_iter().cycle()) {
            sums[index] = sums[0].wrapping_add(sums[1]).wrapping_add(decode_word(*word));
        }
        encode_words(&sums)
    };
    let magic = 0x377f_0682 | u32::from(is_big_endian);
    let mut wal = encode_words(&[magic, 3_007_000, PAGE_BYTES as u32, 0, 0, 0]);
    wal.extend(update_checksum(&wal));
    for &(page_number, page_count, mask) in records {
        let (header, page) = (encode_words(&[page_number, page_count, 0, 0]), build_page(mask));
        update_checksum(&header[..8]);
        wal.extend([header, update_checksum(&page), page].concat());
    }
    wal
}

fn build_journal(records: &[Record]) -> Vec<u8> {
    let page_count = records.first().map_or(0, |record| record.1);
    // The nonce is 0, and the header fills one sector of 32 bytes.
    let fields = [records.len() as u32, 0, page_count, 32, PAGE_BYTES as u32, 0];
    let mut journal = [JOURNAL_MAGIC, &encode_words(&fields)].concat();
    for &(page_number, _, mask) in records {
        let page = build_page(mask);
        let checksum = u32::from(page[PAGE_BYTES - 200]) + u32::from(page[PAGE_BYTES - 400]);
        journal.extend([encode_words(&[page_number]), page, encode_words(&[checksum])].concat());
    }
    journal
}

fn build_journal_trailer(super_journal_path: &Path) -> Vec<u8> {
    let name = super_journal_path.as_os_str().as_encoded_bytes();
    [name, &encode_words(&[name.len() as u32, 0]), JOURNAL_MAGIC].concat()
}

libfuzzer_sys::fuzz_target!(|input: (u8, u16, &[u8], Vec<Record>, &[u8])| {
    let (variant, database_length, database_mask, records, suffix) = input;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("db");
    fs::write(&path, build_database(&resize_bytes(database_mask, database_length.into()))).unwrap();
    let (side_name, mut side_file) = match variant % 8 {
        0 => ("db-wal", Vec::new()),
        1 => ("db-journal", Vec::new()),
        2..5 => ("db-wal", build_wal(&records, variant % 2 == 1)),
        _ => ("db-journal", build_journal(&records)),
    };
    side_file.extend(suffix);
    // The decoder looks up the path in the last trailer, which must be in `directory`.
    if variant >= 128 || side_file.ends_with(JOURNAL_MAGIC) {
        let name = if variant >= 192 { "db" } else { "absent" };
        side_file.extend(build_journal_trailer(&directory.path().join(name)));
    }
    fs::write(directory.path().join(side_name), side_file).unwrap();

    let Ok(file) = SqliteFile::open(&path, Duration::ZERO) else { return };
    let (page_bytes, page_count) = (file.get_page_size() as usize, file.get_page_count());
    let read_count = page_count.min(4);
    let mut pages = vec![0; read_count as usize * page_bytes];
    file.read_pages(page_count - read_count, &mut pages).unwrap();
    file.read_pages(0, &mut pages).unwrap();
    if page_count > 0 {
        assert_eq!(pages[..16], DATABASE_PREFIX[..16]);
        assert_eq!(pages[28..32], page_count.to_be_bytes());
    }
    file.verify_unchanged().unwrap();
});
