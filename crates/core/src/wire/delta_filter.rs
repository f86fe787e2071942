//! A reversible filter that makes arrays of similar records compress better.
//!
//! B-tree pages are such arrays: cell pointers, child page numbers and index keys each differ little
//! from the previous one, but never repeat, so zstd finds few matches. In each block, the filter
//! subtracts from every byte the one `stride` bytes earlier. It assumes no particular format.
//!
//! The output is the filtered bytes, followed by one stride per block. Stride 0 changes nothing.

const BLOCK_BYTES: usize = 128;
const MAX_STRIDE: usize = 32;
/// With fewer bytes that equal the one a stride earlier, a block is text or random.
const MIN_MATCH_COUNT: u8 = 45;

/// Returns the shortest stride with the most matches in the block that ends `window`.
fn find_stride(window: &[u8; MAX_STRIDE + BLOCK_BYTES]) -> Option<usize> {
    let (mut best_count, mut best_stride) = (MIN_MATCH_COUNT - 1, None);
    for stride in 1..MAX_STRIDE + 1 {
        let pairs = window[MAX_STRIDE..].iter().zip(&window[MAX_STRIDE - stride..][..BLOCK_BYTES]);
        let match_count = pairs.map(|(byte, earlier)| u8::from(byte == earlier)).sum();
        if match_count > best_count {
            (best_count, best_stride) = (match_count, Some(stride));
        }
    }
    best_stride
}

/// Returns the filtered form of `input`.
pub(super) fn apply_filter(input: &[u8]) -> Vec<u8> {
    let block_count = input.len() / BLOCK_BYTES;
    let mut output = Vec::with_capacity(input.len() + block_count);
    output.extend_from_slice(input);
    output.resize(input.len() + block_count, 0);
    // The first block has no earlier bytes.
    for block_index in 1..block_count {
        let start = block_index * BLOCK_BYTES;
        if let Some(stride) = input[start - MAX_STRIDE..].first_chunk().and_then(find_stride) {
            for (byte, earlier) in
                output[start..][..BLOCK_BYTES].iter_mut().zip(&input[start - stride..])
            {
                *byte = byte.wrapping_sub(*earlier);
            }
            output[input.len() + block_index] = stride as u8;
        }
    }
    output
}

/// Reverses [`apply_filter`]. Returns `None` if a stride reaches before the first byte.
pub(super) fn reverse_filter(mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let strides = bytes.split_off(bytes.len() - bytes.len() / (BLOCK_BYTES + 1));
    for (block_index, &stride) in strides.iter().enumerate().filter(|(_, stride)| **stride > 0) {
        let (start, stride) = (block_index * BLOCK_BYTES, usize::from(stride));
        let window = bytes.get_mut(start.checked_sub(stride)?..start + BLOCK_BYTES)?;
        for index in 0..BLOCK_BYTES {
            window[index + stride] = window[index + stride].wrapping_add(window[index]);
        }
    }
    Some(bytes)
}
