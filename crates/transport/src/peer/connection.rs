//! The I/O loop that both ends of a peer connection run: frame reader, coalescing writer and
//! keep-alive.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use lazypage_core::locks::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::MissedTickBehavior;

use super::frame::{Frame, FrameKind, HEADER_BYTES};

/// Covers the TCP and TLS handshakes.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Queued bytes at which a client refuses further requests, and a server further calls.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// Keep-alive intervals with calls but without input that close the connection. Without this
/// limit, TCP's retransmission backoff would extend a partition long past its end.
const MAX_SILENT_INTERVALS: u32 = 8;
/// The intervals between the keep-alives of a connection without calls. A cluster has such
/// connections between all pairs of processes.
const IDLE_KEEP_ALIVE_INTERVALS: u32 = 60;
const MAX_IDLE_SILENT_INTERVALS: u32 = 3 * IDLE_KEEP_ALIVE_INTERVALS;
const IO_BUFFER_BYTES: usize = 64 << 10;

/// Frames that wait for the writer, in order.
#[derive(Default)]
pub(super) struct SendQueue {
    frames: Mutex<Vec<Frame>>,
    queued_bytes: AtomicUsize,
    writer_wakeup: Notify,
}

impl SendQueue {
    pub fn push_frame(&self, frame: Frame) {
        self.queued_bytes.fetch_add(frame.get_encoded_length(), Relaxed);
        let mut frames = self.frames.lock();
        frames.push(frame);
        let was_empty = frames.len() == 1;
        drop(frames);
        if was_empty {
            self.writer_wakeup.notify_one();
        }
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes.load(Relaxed) >= MAX_QUEUED_BYTES
    }
}

/// Disables Nagle's algorithm, and buffers reads because rustls reads 4 KiB per call.
pub(super) fn prepare_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(IO_BUFFER_BYTES, socket))
}

/// What the reader has seen.
#[derive(Default)]
struct InputState {
    /// Cleared in each keep-alive interval.
    has_input: AtomicBool,
    /// A long request is a call for its sender before it is one for its receiver.
    is_within_frame: AtomicBool,
}

/// Exchanges frames until the connection fails, and returns the cause.
pub(super) async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite,
    queue: &SendQueue,
    has_calls: impl Fn() -> bool,
    handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Error {
    let (reader, writer) = tokio::io::split(stream);
    let input = InputState::default();
    let Err(error) = tokio::select! {
        result = read_frames(reader, &input, handle_frame) => result,
        result = write_frames(writer, queue) => result,
        result = monitor_liveness(&input, queue, has_calls) => result,
    };
    error
}

async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    InputState { has_input, is_within_frame }: &InputState,
    mut handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Result<Infallible> {
    loop {
        let mut header = [0; HEADER_BYTES];
        reader.read_exact(&mut header).await?;
        has_input.store(true, Relaxed);
        is_within_frame.store(true, Relaxed);
        let (mut frame, payload_length) = Frame::decode_header(header)?;
        // One allocation per payload: a retained payload must not pin a shared read buffer.
        let mut payload = Vec::with_capacity(payload_length);
        while payload.len() < payload_length {
            let missing_length = payload_length - payload.len();
            if reader.read_buf(&mut (&mut payload).limit(missing_length)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            has_input.store(true, Relaxed);
        }
        is_within_frame.store(false, Relaxed);
        frame.payload = payload.into();
        if frame.kind != FrameKind::KeepAlive {
            handle_frame(frame)?;
        }
    }
}

/// Writes all queued frames with as few TLS records and system calls as possible.
async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    queue: &SendQueue,
) -> io::Result<Infallible> {
    let mut frames = Vec::new();
    let mut buffer = Vec::new();
    loop {
        queue.writer_wakeup.notified().await;
        std::mem::swap(&mut frames, &mut *queue.frames.lock());
        for frame in frames.drain(..) {
            buffer.extend_from_slice(&frame.encode_header());
            if buffer.len() + frame.payload.len() <= IO_BUFFER_BYTES {
                buffer.extend_from_slice(&frame.payload);
            } else {
                writer.write_all(&buffer).await?;
                buffer.clear();
                writer.write_all(&frame.payload).await?;
            }
            queue.queued_bytes.fetch_sub(frame.get_encoded_length(), Relaxed);
        }
        writer.write_all(&buffer).await?;
        buffer.clear();
        writer.flush().await?;
    }
}

async fn monitor_liveness(
    input: &InputState,
    queue: &SendQueue,
    has_calls: impl Fn() -> bool,
) -> io::Result<Infallible> {
    let mut interval = tokio::time::interval(KEEP_ALIVE_INTERVAL);
    // A pause of this process counts as one interval, not as silence of the peer.
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut silent_count, mut silent_busy_count, mut unsent_count) = (0, 0, 0);
    while silent_busy_count <= MAX_SILENT_INTERVALS && silent_count <= MAX_IDLE_SILENT_INTERVALS {
        interval.tick().await;
        let is_busy = has_calls() || input.is_within_frame.load(Relaxed);
        unsent_count += 1;
        if is_busy || unsent_count >= IDLE_KEEP_ALIVE_INTERVALS {
            unsent_count = 0;
            if queue.queued_bytes.load(Relaxed) == 0 {
                queue.push_frame(Frame::new(FrameKind::KeepAlive, 0, Bytes::new()));
            }
        }
        (silent_count, silent_busy_count) = match input.has_input.swap(false, Relaxed) {
            true => (0, 0),
            false => (silent_count + 1, silent_busy_count + u32::from(is_busy)),
        };
    }
    let silence = KEEP_ALIVE_INTERVAL * (silent_count - 1);
    Err(io::Error::new(io::ErrorKind::TimedOut, format!("no input for {silence:?}")))
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;
    use tokio::time::{Instant, timeout};

    use super::*;

    const TEN_MINUTES: Duration = Duration::from_secs(600);

    async fn run_endpoint(stream: impl AsyncRead + AsyncWrite, has_calls: bool) -> io::Error {
        exchange_frames(stream, &SendQueue::default(), || has_calls, |_| Ok(())).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_is_dropped_soon_only_during_a_call() {
        for (has_calls, expected_s, expected_frame_count) in [(true, 4, 8), (false, 90, 3)] {
            let ((stream, mut peer), start_time) = (duplex(1 << 16), Instant::now());
            assert_eq!(run_endpoint(stream, has_calls).await.kind(), io::ErrorKind::TimedOut);
            assert_eq!(start_time.elapsed().as_secs(), expected_s);
            let byte_count = peer.read_to_end(&mut Vec::new()).await.unwrap();
            assert_eq!(byte_count / HEADER_BYTES, expected_frame_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn live_peers_stay_connected_with_and_without_calls() {
        for has_calls in [true, false] {
            let (left, right) = duplex(1 << 16);
            let ends = [left, right].map(|stream| Box::pin(run_endpoint(stream, has_calls)));
            assert!(timeout(TEN_MINUTES, futures::future::select_all(ends)).await.is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_request_gets_keep_alives_before_it_is_a_call() {
        let (stream, mut peer) = duplex(1 << 16);
        let send_slowly = async {
            let request = Frame::new(FrameKind::Request, 1, vec![0; 100].into());
            peer.write_all(&request.encode_header()).await.unwrap();
            for _ in 0..100 {
                let mut header = [0; HEADER_BYTES];
                timeout(2 * KEEP_ALIVE_INTERVAL, peer.read_exact(&mut header))
                    .await
                    .unwrap()
                    .unwrap();
                peer.write_u8(0).await.unwrap();
            }
        };
        tokio::select! {
            error = run_endpoint(stream, false) => panic!("{error}"),
            () = send_slowly => {}
        }
    }
}
