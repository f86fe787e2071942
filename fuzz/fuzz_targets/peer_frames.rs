//! Frames between servers: the result is independent of the read size, and each frame round-trips.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/transport/src/peer/connection.rs"]
mod connection;
#[path = "../../crates/transport/src/peer/frame.rs"]
mod frame;

use connection::{SendQueue, exchange_frames};
use frame::Frame;
use lazypage_fuzz::run_async;
use lazypage_transport::peer::MAX_PEER_MESSAGE_BYTES;
use tokio::io::{AsyncWriteExt, duplex, join, sink};

/// Returns the frames before the first error.
async fn decode_frames(input: &[u8], max_read_bytes: usize) -> Vec<Frame> {
    let (reader, mut writer) = duplex(max_read_bytes);
    let (queue, mut frames) = (SendQueue::default(), Vec::new());
    let handle_frame = |frame| {
        frames.push(frame);
        Ok(())
    };
    _ = tokio::join!(
        async move { writer.write_all(input).await },
        exchange_frames(join(reader, sink()), &queue, || false, handle_frame),
    );
    frames
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    run_async(async {
        let frames = decode_frames(input, usize::MAX).await;
        assert_eq!(decode_frames(input, 5).await, frames);
        let encode_frame = |frame: &Frame| [&frame.encode_header()[..], &frame.payload].concat();
        let encoded: Vec<_> = frames.iter().flat_map(encode_frame).collect();
        assert_eq!(decode_frames(&encoded, usize::MAX).await, frames);
    });
});
