//! The calling side of the peer RPC.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use lazypage_core::locks::Mutex;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::connection::{CONNECT_TIMEOUT, SendQueue, exchange_frames, prepare_socket};
use super::frame::{Frame, FrameKind};
use super::{MAX_PEER_MESSAGE_BYTES, PeerError, STREAM_WINDOW_BYTES, Service, resolve_address};
use crate::keys::PeerIdentity;
use crate::tls::{PEER_SERVER_NAME, parse_server_name};

/// After a failed connection attempt, calls fail at once for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

type ChannelKey = (String, Service, u8, Option<u32>);

/// A pool of channels to other servers. Clones share the pool.
#[derive(Clone)]
pub struct PeerClient {
    connector: TlsConnector,
    runtime: Handle,
    channels: Arc<Mutex<HashMap<ChannelKey, PeerChannel>>>,
}

impl PeerClient {
    /// Creates an empty pool, whose connections run on the current tokio runtime.
    pub fn new(identity: &PeerIdentity) -> Self {
        Self {
            connector: TlsConnector::from(identity.client_config.clone()),
            runtime: Handle::current(),
            channels: Arc::default(),
        }
    }

    /// Returns the channel to `service` at `address` (`host:port`). Each `lane` is a separate TCP
    /// connection: use one for small, urgent messages and others for bulk data.
    pub fn get_channel(&self, address: &str, service: Service, lane: u8) -> PeerChannel {
        self.get_paced_channel(address, service, lane, None)
    }

    /// Like [`Self::get_channel`]. On Linux, the connection spaces its packets so that it sends at
    /// most `pacing_rate` bytes a second. Each rate has its own connection.
    pub fn get_paced_channel(
        &self,
        address: &str,
        service: Service,
        lane: u8,
        pacing_rate: Option<u32>,
    ) -> PeerChannel {
        let create_channel = || {
            PeerChannel(Arc::new(Channel {
                address: address.to_owned(),
                service,
                pacing_rate,
                connector: self.connector.clone(),
                runtime: self.runtime.clone(),
                state: Mutex::new(ChannelState::Idle),
            }))
        };
        let key = (address.to_owned(), service, lane, pacing_rate);
        self.channels.lock().entry(key).or_insert_with(create_channel).clone()
    }

    /// Removes the channels to `address` from the pool. Each closes when its last user drops it.
    pub fn remove_peer(&self, address: &str) {
        self.channels.lock().retain(|key, _| key.0 != address);
    }
}

/// One ordered, lazily connected channel to one service of one server. Clones share the connection.
#[derive(Clone)]
pub struct PeerChannel(Arc<Channel>);

struct Channel {
    address: String,
    service: Service,
    pacing_rate: Option<u32>,
    connector: TlsConnector,
    runtime: Handle,
    state: Mutex<ChannelState>,
}

enum ChannelState {
    Idle,
    /// Connecting or connected. Dropping `_close_guard` closes the connection.
    Open {
        connection: Arc<Connection>,
        _close_guard: oneshot::Sender<()>,
    },
    Failed {
        error: PeerError,
        retry_time: Instant,
    },
}

#[derive(Default)]
struct Connection {
    queue: SendQueue,
    calls: Mutex<CallTable>,
}

#[derive(Default)]
struct CallTable {
    last_call_id: u64,
    /// Each queue is bounded by `STREAM_WINDOW_BYTES`, which the server observes.
    reply_senders: HashMap<u64, mpsc::UnboundedSender<Result<Frame, PeerError>>>,
}

impl PeerChannel {
    /// The `host:port` of the server.
    pub fn get_address(&self) -> &str {
        &self.0.address
    }

    /// Sends `request` and waits at most `timeout` for a reply of one message.
    pub async fn call_unary(&self, request: Bytes, timeout: Duration) -> Result<Bytes, PeerError> {
        self.start_call(request)?.receive_message(timeout).await?.ok_or(PeerError::Aborted)
    }

    /// Queues `request` before returning, so that consecutive calls are delivered in order.
    pub fn start_call(&self, request: Bytes) -> Result<ReplyStream, PeerError> {
        let (sender, receiver) = mpsc::unbounded_channel();
        // The state lock is held until the call is registered, so a failure cannot miss it.
        let mut state = self.0.state.lock();
        let connection = self.open_connection(&mut state, &request)?;
        let call_id = {
            let mut calls = connection.calls.lock();
            calls.last_call_id += 1;
            let call_id = calls.last_call_id;
            calls.reply_senders.insert(call_id, sender);
            call_id
        };
        drop(state);
        let service = self.0.service as u8;
        connection.queue.push_frame(Frame {
            kind: FrameKind::Request,
            service,
            call_id,
            payload: request,
        });
        Ok(ReplyStream {
            _channel: self.clone(),
            connection,
            call_id,
            receiver,
            uncredited_bytes: 0,
            is_complete: false,
        })
    }

    /// Returns a connection that can accept `request`, and starts one if there is none.
    fn open_connection(
        &self,
        state: &mut ChannelState,
        request: &Bytes,
    ) -> Result<Arc<Connection>, PeerError> {
        if request.len() > MAX_PEER_MESSAGE_BYTES {
            let length = request.len();
            return Err(PeerError::NotSent(format!(
                "request length {length} exceeds {MAX_PEER_MESSAGE_BYTES} bytes"
            )));
        }
        match state {
            ChannelState::Open { connection, .. } if connection.queue.is_full() => {
                Err(PeerError::NotSent(format!("the send queue to {} is full", self.0.address)))
            }
            ChannelState::Open { connection, .. } => Ok(connection.clone()),
            ChannelState::Failed { error, retry_time } if Instant::now() < *retry_time => {
                Err(error.clone())
            }
            ChannelState::Idle | ChannelState::Failed { .. } => {
                let connection = Arc::new(Connection::default());
                let (_close_guard, closed) = oneshot::channel();
                *state = ChannelState::Open { connection: connection.clone(), _close_guard };
                let task = run_connection(
                    Arc::downgrade(&self.0),
                    self.0.connector.clone(),
                    self.0.address.clone(),
                    self.0.pacing_rate,
                    connection.clone(),
                );
                self.0.runtime.spawn(futures::future::select(Box::pin(task), closed));
                Ok(connection)
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn set_pacing_rate(socket: &TcpStream, bytes_per_second: u32) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the pointer and length describe `bytes_per_second`.
    let result = unsafe {
        libc::setsockopt(
            std::os::fd::AsRawFd::as_raw_fd(socket),
            libc::SOL_SOCKET,
            libc::SO_MAX_PACING_RATE,
            (&raw const bytes_per_second).cast(),
            size_of::<u32>() as libc::socklen_t,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
fn set_pacing_rate(_: &TcpStream, _: u32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

async fn connect_tls(
    connector: TlsConnector,
    address: &str,
    pacing_rate: Option<u32>,
) -> io::Result<TlsStream<BufReader<TcpStream>>> {
    let connect = async {
        let socket_addresses = resolve_address(address).await?;
        let socket = prepare_socket(TcpStream::connect(&socket_addresses[..]).await?)?;
        if let Some(rate) = pacing_rate
            && let Err(error) = set_pacing_rate(socket.get_ref(), rate)
        {
            tracing::debug!(address, rate, %error, "cannot set the pacing rate");
        }
        connector.connect(parse_server_name(PEER_SERVER_NAME)?, socket).await
    };
    tokio::time::timeout(CONNECT_TIMEOUT, connect).await?
}

async fn run_connection(
    channel: Weak<Channel>,
    connector: TlsConnector,
    address: String,
    pacing_rate: Option<u32>,
    connection: Arc<Connection>,
) {
    let (error, next_state) = match connect_tls(connector, &address, pacing_rate).await {
        Ok(stream) => {
            let handle_frame = |frame| connection.dispatch_reply(frame);
            let has_calls = || !connection.calls.lock().reply_senders.is_empty();
            let cause = exchange_frames(stream, &connection.queue, has_calls, handle_frame).await;
            (PeerError::Disconnected(format!("{address}: {cause}")), ChannelState::Idle)
        }
        Err(cause) => {
            let error = PeerError::NotSent(format!("cannot connect to {address}: {cause}"));
            let retry_time = Instant::now() + RECONNECT_DELAY;
            (error.clone(), ChannelState::Failed { error, retry_time })
        }
    };
    tracing::debug!(%error, "peer connection closed");
    if let Some(channel) = channel.upgrade() {
        *channel.state.lock() = next_state;
    }
    for (_, sender) in connection.calls.lock().reply_senders.drain() {
        let _ = sender.send(Err(error.clone()));
    }
}

impl Connection {
    fn dispatch_reply(&self, frame: Frame) -> io::Result<()> {
        let mut calls = self.calls.lock();
        let sender = match frame.kind {
            FrameKind::Message => calls.reply_senders.get(&frame.call_id).cloned(),
            FrameKind::LastMessage | FrameKind::End | FrameKind::Abort | FrameKind::Refusal => {
                calls.reply_senders.remove(&frame.call_id)
            }
            kind => return Err(io::Error::other(format!("unexpected frame kind {kind:?}"))),
        };
        drop(calls);
        // A call that was cancelled has no sender.
        if let Some(sender) = sender {
            let _ = sender.send(Ok(frame));
        }
        Ok(())
    }
}

/// The messages of one reply. It ends after an error. Dropping it early cancels the call.
pub struct ReplyStream {
    _channel: PeerChannel,
    connection: Arc<Connection>,
    call_id: u64,
    receiver: mpsc::UnboundedReceiver<Result<Frame, PeerError>>,
    uncredited_bytes: usize,
    is_complete: bool,
}

impl ReplyStream {
    /// Waits at most `timeout` for the next message. `None` is the end of a complete reply.
    pub async fn receive_message(&mut self, timeout: Duration) -> Result<Option<Bytes>, PeerError> {
        let next_message = tokio::time::timeout(timeout, self.next()).await;
        next_message.map_err(|_| PeerError::Timeout(timeout))?.transpose()
    }

    fn return_credit(&mut self, consumed_bytes: usize) {
        self.uncredited_bytes += consumed_bytes;
        if self.uncredited_bytes >= STREAM_WINDOW_BYTES / 4 {
            let credit = std::mem::take(&mut self.uncredited_bytes) as u32;
            let payload = Bytes::copy_from_slice(&credit.to_le_bytes());
            self.connection.queue.push_frame(Frame::new(FrameKind::Credit, self.call_id, payload));
        }
    }
}

impl Stream for ReplyStream {
    type Item = Result<Bytes, PeerError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.is_complete {
            return Poll::Ready(None);
        }
        let event = ready!(self.receiver.poll_recv(context)).unwrap_or(Err(PeerError::Aborted));
        self.is_complete = !matches!(&event, Ok(frame) if frame.kind == FrameKind::Message);
        Poll::Ready(match event {
            Err(error) => Some(Err(error)),
            Ok(frame) => match frame.kind {
                FrameKind::Message => {
                    self.return_credit(frame.get_encoded_length());
                    Some(Ok(frame.payload))
                }
                FrameKind::LastMessage => Some(Ok(frame.payload)),
                FrameKind::End => None,
                FrameKind::Refusal => {
                    Some(Err(PeerError::Refused(String::from_utf8_lossy(&frame.payload).into())))
                }
                _ => Some(Err(PeerError::Aborted)),
            },
        })
    }
}

impl Drop for ReplyStream {
    fn drop(&mut self) {
        if !self.is_complete
            && self.connection.calls.lock().reply_senders.remove(&self.call_id).is_some()
        {
            let frame = Frame::new(FrameKind::Cancel, self.call_id, Bytes::new());
            self.connection.queue.push_frame(frame);
        }
    }
}
