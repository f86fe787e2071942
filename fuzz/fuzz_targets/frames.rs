//! Reply frames: the result is independent of the chunk size, and each frame round-trips.
#![no_main]

use lazypage_core::wire::{Frame, FrameDecoder, encode_frame};
use lazypage_fuzz::{build_wire_messages, serialize_value, unwrap_within_limits};

/// Returns the frames before the first error.
fn decode_frames(input: &[u8], chunk_bytes: usize) -> Vec<Frame> {
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    for chunk in input.chunks(chunk_bytes) {
        decoder.push_bytes(chunk);
        loop {
            match decoder.take_frame() {
                Ok(Some(frame)) => frames.push(frame),
                Ok(None) => break,
                Err(_) => return frames,
            }
        }
    }
    frames
}

fn check_stream(input: &[u8]) {
    let frames = decode_frames(input, usize::MAX);
    assert_eq!(serialize_value(&decode_frames(input, 7)), serialize_value(&frames));
    for frame in frames {
        if let Some(encoded) = unwrap_within_limits(encode_frame(&frame)) {
            let decoded = decode_frames(&encoded, usize::MAX);
            assert_eq!(serialize_value(&decoded), serialize_value(&vec![frame]));
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_stream(input);
    for message in build_wire_messages(input) {
        check_stream(&[&(message.len() as u32).to_le_bytes()[..], &message].concat());
    }
});
