//! The I/O loop that both ends of a peer connection run: frame reader, coalescing writer and
//! keep-alive.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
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
/// Consecutive keep-alive intervals without input that close the connection. Without this limit,
/// TCP's retransmission backoff would extend a partition long past its end.
const MAX_SILENT_INTERVALS: u32 = 8;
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

/// Exchanges frames until the connection fails, and returns the cause.
pub(super) async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite,
    queue: &SendQueue,
    handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Error {
    let (reader, writer) = tokio::io::split(stream);
    let has_input = AtomicBool::new(false);
    let Err(error) = tokio::select! {
        result = read_frames(reader, &has_input, handle_frame) => result,
        result = write_frames(writer, queue) => result,
        result = monitor_liveness(&has_input, queue) => result,
    };
    error
}

async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    has_input: &AtomicBool,
    mut handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Result<Infallible> {
    loop {
        let mut header = [0; HEADER_BYTES];
        reader.read_exact(&mut header).await?;
        has_input.store(true, Relaxed);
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

async fn monitor_liveness(has_input: &AtomicBool, queue: &SendQueue) -> io::Result<Infallible> {
    let mut interval = tokio::time::interval(KEEP_ALIVE_INTERVAL);
    // A pause of this process counts as one interval, not as silence of the peer.
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silent_interval_count = 0;
    while silent_interval_count <= MAX_SILENT_INTERVALS {
        interval.tick().await;
        if queue.queued_bytes.load(Relaxed) == 0 {
            queue.push_frame(Frame::new(FrameKind::KeepAlive, 0, Bytes::new()));
        }
        silent_interval_count =
            if has_input.swap(false, Relaxed) { 0 } else { silent_interval_count + 1 };
    }
    let silence = KEEP_ALIVE_INTERVAL * MAX_SILENT_INTERVALS;
    Err(io::Error::new(io::ErrorKind::TimedOut, format!("no input for {silence:?}")))
}
