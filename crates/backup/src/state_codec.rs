//! Compresses a shard's state, by itself or as the difference from an earlier state.

use std::io::{self, Read, Write};

const COMPRESSION_LEVEL: i32 = 3;
/// zstd finds no match beyond its window, so the window covers the base, up to 1 GiB.
const MAX_WINDOW_LOG: u32 = 30;
const MIN_WINDOW_LOG: u32 = 20;

/// `base` is empty for a whole state.
pub(crate) fn compress_state(state: &[u8], base: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), COMPRESSION_LEVEL, base)?;
    let window_log = (state.len() + base.len()).next_power_of_two().ilog2();
    encoder.window_log(window_log.clamp(MIN_WINDOW_LOG, MAX_WINDOW_LOG))?;
    encoder.long_distance_matching(true)?;
    encoder.set_pledged_src_size(Some(state.len() as u64))?;
    encoder.write_all(state)?;
    encoder.finish()
}

/// Returns whether `blob` is a state, and not a list of revoked devices.
pub(crate) fn is_compressed_state(blob: &[u8]) -> bool {
    blob.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes())
}

pub(crate) fn decompress_state(compressed: &[u8], base: &[u8]) -> io::Result<Vec<u8>> {
    let mut decoder = zstd::Decoder::with_ref_prefix(compressed, base)?;
    decoder.window_log_max(MAX_WINDOW_LOG)?;
    let mut state = Vec::new();
    decoder.read_to_end(&mut state).map(|_| state)
}

#[cfg(test)]
mod tests {
    use lazypage_core::Digest;

    use super::*;

    #[test]
    fn size_of_a_delta_follows_the_change_and_not_the_state() {
        let hash_index = |index: u32| Digest::hash_bytes(&index.to_le_bytes()).0;
        let base = Vec::from_iter((0..1 << 19).flat_map(hash_index));
        let mut state = base.clone();
        state.splice(100..100, [7; 33]);
        state[5 << 20] ^= 1;
        let delta = compress_state(&state, &base).unwrap();
        assert!(delta.len() < base.len() / 1000, "{} bytes", delta.len());
        assert_eq!(decompress_state(&delta, &base).unwrap(), state);
        assert_eq!(decompress_state(&compress_state(&base, &[]).unwrap(), &[]).unwrap(), base);
    }
}
