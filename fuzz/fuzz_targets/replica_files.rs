//! A replica's journals and page file: opening and reading them does not panic.
#![no_main]

use lazypage_replica::{MemoryStore, ReplicaState};

const GENERATION: u64 = 1;
const PAGE_BYTES: usize = 4096;

/// Returns a journal with one valid frame for each of `payloads`, followed by `suffix`.
fn build_journal(version: u8, payloads: &[&[u8]], suffix: &[u8]) -> Vec<u8> {
    let mut journal = [&b"lazypage"[..], &[version, 0, 0, 0], &GENERATION.to_le_bytes()].concat();
    for payload in payloads {
        let seed = GENERATION.rotate_left(40) ^ journal.len() as u64;
        let compute_checksum =
            |bytes| xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed).to_le_bytes();
        // The payload length, then a durable length of zero.
        let header = [&(payload.len() as u32).to_le_bytes()[..], &[0; 8]].concat();
        let checksums = (compute_checksum(&header), compute_checksum(payload));
        journal.extend([&header[..], &checksums.0[..4], &checksums.1, payload].concat());
    }
    journal.extend(suffix);
    journal
}

type Payloads<'a> = Vec<&'a [u8]>;

libfuzzer_sys::fuzz_target!(|input: (u8, Payloads, Payloads, &[u8])| {
    let (version_index, state_prefixes, index_payloads, raw_bytes) = input;
    let version = 1 + version_index % lazypage_fuzz::FORMAT_VERSION;
    // Zeros complete the remaining fields of a record, and the decoder ignores trailing bytes.
    let mut state_payloads: Vec<_> =
        state_prefixes.into_iter().map(|prefix| [prefix, &[0; 128]].concat()).collect();
    // Records are applied only after a checkpoint that starts with the volume's name.
    if let Some(checkpoint) = state_payloads.first_mut() {
        match version {
            ..=3 => drop(checkpoint.splice(..0, *b"\x01v")),
            // The first byte is the header of the map.
            _ => drop(checkpoint.splice(1..1, *b"\x00\x61v")),
        }
    }
    let state_payloads: Vec<_> = state_payloads.iter().map(Vec::as_slice).collect();
    let files = [
        ("state.0".to_owned(), build_journal(version, &state_payloads, raw_bytes)),
        ("index.0".to_owned(), build_journal(version, &index_payloads, raw_bytes)),
        ("pages".to_owned(), vec![0; 4 * PAGE_BYTES]),
    ];
    if let Ok(mut state) = ReplicaState::open(&MemoryStore::from_files(files.into()), "v", 1 << 20)
    {
        let lsn = state.get_lsn().unwrap_or(0);
        for index in 0..4 {
            state.get_cache().read_page(index, lsn, &mut [0; PAGE_BYTES]);
        }
    }
});
