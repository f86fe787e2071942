//! A bidirectional QUIC stream, used by one task at a time.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use quinn_proto::{ReadError, StreamId, WriteError};

use super::QuicConnection;
use super::connection::ConnectionState;

/// One read returns at most about this much.
const MAX_READ_BYTES: usize = 256 << 10;
/// Occasional small requests do not keep an abandoned upload in memory.
#[cfg(feature = "server")]
const MIN_PROGRESS_BYTES: u64 = 64 << 10;

/// Dropping a stream cancels both directions, except data that `write_chunks` has finished.
pub(crate) struct QuicStream {
    connection: Arc<QuicConnection>,
    id: StreamId,
    is_finished: bool,
    has_reached_end: bool,
    has_reported_acknowledgement: bool,
}

pub(crate) enum StreamInput {
    Data(Vec<u8>),
    /// The peer has all that was sent on this stream. Reported once.
    Acknowledged,
    End,
}

impl QuicStream {
    /// Opens a stream, as soon as the peer's limit on concurrent streams allows.
    pub async fn open(connection: Arc<QuicConnection>) -> io::Result<Self> {
        let id = connection.wait_until(ConnectionState::open_stream).await;
        Ok(Self::new(connection, id.map_err(io::Error::other)?))
    }

    /// `id` must be registered in `connection`.
    pub(super) fn new(connection: Arc<QuicConnection>, id: StreamId) -> Self {
        Self {
            connection,
            id,
            is_finished: false,
            has_reached_end: false,
            has_reported_acknowledgement: false,
        }
    }

    #[cfg(feature = "server")]
    pub fn get_weak_connection(&self) -> std::sync::Weak<QuicConnection> {
        Arc::downgrade(&self.connection)
    }

    pub fn get_connection(&self) -> &QuicConnection {
        &self.connection
    }

    /// Makes this stream's data wait for that of all other streams.
    pub fn lower_priority(&self) {
        let mut state = self.connection.state.lock();
        state.streams.entry(self.id).or_default().is_bulk = true;
        let _ = state.protocol.send_stream(self.id).set_priority(-1);
    }

    /// States how often the node sends a frame once it has this stream's request.
    pub fn set_keep_alive_interval(&self, interval: Duration) {
        let mut state = self.connection.state.lock();
        state.streams.entry(self.id).or_default().keep_alive_interval = Some(interval);
    }

    /// Stops the connection's parity until this stream is dropped.
    pub fn mark_long_upload(&self) {
        self.connection.state.lock().streams.entry(self.id).or_default().is_long_upload = true;
    }

    /// Calls `try_operation` whenever the stream has changed, until it returns a result.
    async fn retry_operation<T>(
        &self,
        mut try_operation: impl FnMut(&mut ConnectionState) -> Option<io::Result<T>>,
    ) -> io::Result<T> {
        poll_fn(|context| {
            let mut state = self.connection.state.lock();
            state.check_open().map_err(io::Error::other)?;
            if let Some(result) = try_operation(&mut state) {
                return Poll::Ready(result);
            }
            state.streams.entry(self.id).or_default().waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Queues `chunks` together, so that they share packets, and ends the stream if `is_last`.
    pub async fn write_chunks(&mut self, chunks: &mut [Bytes], is_last: bool) -> io::Result<()> {
        let (id, byte_count) = (self.id, chunks.iter().map(Bytes::len).sum());
        let try_write = |state: &mut ConnectionState| {
            state.schedule_transmission(byte_count, is_last);
            let mut stream = state.protocol.send_stream(id);
            // quinn empties each chunk as it accepts it.
            while chunks.iter().any(|chunk| !chunk.is_empty()) {
                match stream.write_chunks(chunks) {
                    Ok(_) => {}
                    Err(WriteError::Blocked) => return None,
                    Err(error) => return Some(Err(io::Error::other(error))),
                }
            }
            Some(if is_last { stream.finish().map_err(io::Error::other) } else { Ok(()) })
        };
        self.retry_operation(try_write).await?;
        self.is_finished = is_last;
        Ok(())
    }

    /// Waits for the next input.
    pub async fn read_input(&mut self) -> io::Result<StreamInput> {
        let (id, has_reported_acknowledgement) = (self.id, self.has_reported_acknowledgement);
        let mut has_reached_end = self.has_reached_end;
        let try_read = |state: &mut ConnectionState| {
            let mut data = Vec::new();
            if !has_reached_end {
                match read_available(state, id, &mut data) {
                    Ok(is_end) => has_reached_end = is_end,
                    Err(error) => return Some(Err(error)),
                }
            }
            state.read_stream_bytes += data.len() as u64;
            let is_acknowledged =
                state.streams.get(&id).is_some_and(|stream| stream.is_send_complete);
            if !data.is_empty() {
                Some(Ok(StreamInput::Data(data)))
            } else if has_reached_end {
                Some(Ok(StreamInput::End))
            } else {
                (is_acknowledged && !has_reported_acknowledgement)
                    .then_some(Ok(StreamInput::Acknowledged))
            }
        };
        let input = self.retry_operation(try_read).await?;
        self.has_reached_end = has_reached_end;
        self.has_reported_acknowledgement |= matches!(input, StreamInput::Acknowledged);
        Ok(input)
    }

    /// Like [`Self::read_input`], but fails after a `timeout` in which no upload has advanced. A
    /// peer may send all of its other streams before a retransmission on this one.
    #[cfg(feature = "server")]
    pub async fn read_input_with_timeout(&mut self, timeout: Duration) -> io::Result<StreamInput> {
        loop {
            let min_bytes = self.connection.state.lock().read_stream_bytes + MIN_PROGRESS_BYTES;
            match tokio::time::timeout(timeout, self.read_input()).await {
                Err(_) if self.connection.state.lock().read_stream_bytes >= min_bytes => {}
                result => return result?,
            }
        }
    }

    /// Completes when the peer has cancelled the stream, or the connection has failed.
    #[cfg(feature = "server")]
    pub async fn wait_for_cancellation(&self) {
        let check_stopped =
            |state: &mut ConnectionState| state.streams.get(&self.id)?.is_stopped.then_some(Ok(()));
        let _ = self.retry_operation(check_stopped).await;
    }

    /// Abandons data that is not yet acknowledged, even if the stream is finished.
    pub fn reset_on_drop(&mut self) {
        self.is_finished = false;
    }
}

/// Appends the received bytes to `data`. Returns whether the stream has ended.
fn read_available(
    state: &mut ConnectionState,
    id: StreamId,
    data: &mut Vec<u8>,
) -> io::Result<bool> {
    let mut stream = state.protocol.recv_stream(id);
    let mut chunks = stream.read(true).map_err(io::Error::other)?;
    let result = loop {
        match chunks.next(usize::MAX) {
            Ok(Some(chunk)) => data.extend_from_slice(&chunk.bytes),
            Ok(None) => break Ok(true),
            Err(ReadError::Blocked) => break Ok(false),
            Err(error) => break Err(io::Error::other(error)),
        }
        if data.len() >= MAX_READ_BYTES {
            break Ok(false);
        }
    };
    if chunks.finalize().should_transmit() {
        state.wake_driver();
    }
    result
}

impl Drop for QuicStream {
    fn drop(&mut self) {
        let mut state = self.connection.state.lock();
        let stream = state.streams.remove(&self.id).unwrap_or_default();
        let must_reset = stream.is_stopped || !(self.is_finished || stream.is_send_complete);
        if must_reset {
            let _ = state.protocol.send_stream(self.id).reset(0u32.into());
        }
        if !self.has_reached_end {
            let _ = state.protocol.recv_stream(self.id).stop(0u32.into());
        }
        if must_reset || !self.has_reached_end {
            state.wake_driver();
        }
    }
}
