//! The serving side of the peer RPC.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use lazypage_core::locks::Mutex;
use parking_lot::RwLock;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

use super::connection::{CONNECT_TIMEOUT, SendQueue, exchange_frames, prepare_socket};
use super::frame::{Frame, FrameKind};
use super::{MAX_PEER_MESSAGE_BYTES, PeerError, STREAM_WINDOW_BYTES, Service};
use crate::keys::PeerIdentity;
use crate::listener::accept_connections;

const MAX_CONNECTIONS: usize = 16_384;
const MAX_CALLS_PER_CONNECTION: usize = 65_536;
/// Limits the sum of the request lengths of the calls in progress on one connection.
const MAX_REQUEST_BYTES_PER_CONNECTION: usize = 1 << 30;

/// Serves one [`Service`]. A closure `Fn(Bytes, Responder)` is a handler.
pub trait PeerHandler: Send + Sync + 'static {
    /// Runs on the connection's task, once per request, in order. It must not block: it queues the
    /// work or spawns a task, and moves `responder` there.
    fn handle_request(&self, request: Bytes, responder: Responder);
}

impl<F: Fn(Bytes, Responder) + Send + Sync + 'static> PeerHandler for F {
    fn handle_request(&self, request: Bytes, responder: Responder) {
        self(request, responder)
    }
}

type HandlerTable = RwLock<HashMap<u8, Arc<dyn PeerHandler>>>;

/// Accepts peer connections. Dropping it closes the listener and all its connections.
pub struct PeerServer {
    local_address: SocketAddr,
    handlers: Arc<HandlerTable>,
    accept_task: JoinHandle<()>,
}

impl PeerServer {
    /// Listens on `address`. Requests to a service are refused until it has a handler.
    pub async fn bind(address: SocketAddr, identity: &PeerIdentity) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on TCP address {address}: {error}"))
        })?;
        let local_address = listener.local_addr()?;
        let acceptor = TlsAcceptor::from(identity.server_config.clone());
        let handlers = Arc::<HandlerTable>::default();
        let task_handlers = handlers.clone();
        let accept_task =
            tokio::spawn(accept_connections(listener, MAX_CONNECTIONS, move |socket, _| {
                serve_connection(socket, acceptor.clone(), task_handlers.clone())
            }));
        Ok(Self { local_address, handlers, accept_task })
    }

    /// Sets or replaces the handler of `service`.
    pub fn register_handler(&self, service: Service, handler: Arc<dyn PeerHandler>) {
        self.handlers.write().insert(service as u8, handler);
    }

    /// The bound address, with the actual port.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

impl Drop for PeerServer {
    fn drop(&mut self) {
        self.accept_task.abort();
    }
}

#[derive(Default)]
struct Connection {
    queue: SendQueue,
    /// Per call in progress, the total credit received. Removing an entry cancels the call.
    credit_senders: Mutex<HashMap<u64, watch::Sender<usize>>>,
    request_bytes: AtomicUsize,
}

/// Cancels the calls of a connection when its task ends or is aborted.
struct CancelGuard(Arc<Connection>);

impl Drop for CancelGuard {
    fn drop(&mut self) {
        self.0.credit_senders.lock().clear();
    }
}

async fn serve_connection(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    handlers: Arc<HandlerTable>,
) -> io::Result<()> {
    let handshake = acceptor.accept(prepare_socket(socket)?);
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, handshake).await??;
    let guard = CancelGuard(Arc::default());
    let handle_frame = |frame| dispatch_frame(&guard.0, &handlers, frame);
    let has_calls = || !guard.0.credit_senders.lock().is_empty();
    Err(exchange_frames(stream, &guard.0.queue, has_calls, handle_frame).await)
}

fn dispatch_frame(
    connection: &Arc<Connection>,
    handlers: &HandlerTable,
    frame: Frame,
) -> io::Result<()> {
    match frame.kind {
        FrameKind::Request => {
            let handler = handlers.read().get(&frame.service).cloned();
            if let Some(handler) = handler {
                let responder = admit_call(connection, &frame)?;
                handler.handle_request(frame.payload, responder);
            } else {
                let reason = format!("service {} has no handler", frame.service);
                connection.queue.push_frame(Frame::new(
                    FrameKind::Refusal,
                    frame.call_id,
                    reason.into(),
                ));
            }
        }
        FrameKind::Cancel => drop(connection.credit_senders.lock().remove(&frame.call_id)),
        FrameKind::Credit => {
            let credit = frame.payload[..].try_into().map_err(io::Error::other)?;
            if let Some(sender) = connection.credit_senders.lock().get(&frame.call_id) {
                sender.send_modify(|total| *total += u32::from_le_bytes(credit) as usize);
            }
        }
        kind => return Err(io::Error::other(format!("unexpected frame kind {kind:?}"))),
    }
    Ok(())
}

/// Registers a call. A limit closes the connection, because refusing one request and accepting the
/// next would leave a gap in the delivery order.
fn admit_call(connection: &Arc<Connection>, request: &Frame) -> io::Result<Responder> {
    let request_length = request.payload.len();
    let mut credit_senders = connection.credit_senders.lock();
    let (call_count, request_bytes) =
        (credit_senders.len(), connection.request_bytes.load(Relaxed));
    if call_count >= MAX_CALLS_PER_CONNECTION
        || request_bytes >= MAX_REQUEST_BYTES_PER_CONNECTION
        || connection.queue.is_full()
    {
        tracing::warn!(call_count, request_bytes, "closing an overloaded peer connection");
        return Err(io::Error::other("the connection exceeded its limit of calls in progress"));
    }
    let (sender, credit) = watch::channel(0);
    credit_senders.insert(request.call_id, sender);
    connection.request_bytes.fetch_add(request_length, Relaxed);
    Ok(Responder(Some(Call {
        connection: connection.clone(),
        call_id: request.call_id,
        request_length,
        sent_bytes: 0,
        credit,
    })))
}

struct Call {
    connection: Arc<Connection>,
    call_id: u64,
    request_length: usize,
    sent_bytes: usize,
    credit: watch::Receiver<usize>,
}

/// The reply to one request. Dropping it before `send_reply` or `finish_stream` gives the caller
/// [`PeerError::Aborted`].
pub struct Responder(Option<Call>);

impl Responder {
    /// Sends the only or last message of the reply. It never blocks, and any thread may call it.
    pub fn send_reply(mut self, message: Bytes) {
        if message.len() <= MAX_PEER_MESSAGE_BYTES {
            self.complete_call(FrameKind::LastMessage, message);
        }
    }

    /// Sends one message of a streamed reply, after waiting for flow control credit.
    /// Fails if the call was cancelled.
    pub async fn send_message(&mut self, message: Bytes) -> Result<(), PeerError> {
        let build_error = || PeerError::Disconnected("the call was cancelled".into());
        if message.len() > MAX_PEER_MESSAGE_BYTES {
            self.complete_call(FrameKind::Abort, Bytes::new());
            return Err(PeerError::Aborted);
        }
        let call = self.0.as_mut().ok_or_else(build_error)?;
        call.credit.has_changed().map_err(|_| build_error())?;
        let sent_bytes = call.sent_bytes;
        let has_window = |credit: &usize| sent_bytes < credit + STREAM_WINDOW_BYTES;
        call.credit.wait_for(has_window).await.map_err(|_| build_error())?;
        let frame = Frame::new(FrameKind::Message, call.call_id, message);
        call.sent_bytes += frame.get_encoded_length();
        call.connection.queue.push_frame(frame);
        Ok(())
    }

    /// Gives the caller [`PeerError::Refused`]. The request must have had no effect.
    pub fn refuse_call(mut self, reason: String) {
        self.complete_call(FrameKind::Refusal, reason.into());
    }

    /// Completes a streamed reply.
    pub fn finish_stream(mut self) {
        self.complete_call(FrameKind::End, Bytes::new());
    }

    /// Whether the caller has dropped the call, or the connection has failed.
    pub fn is_cancelled(&self) -> bool {
        self.0.as_ref().is_none_or(|call| call.credit.has_changed().is_err())
    }

    /// Returns a future that completes when the call is cancelled or complete.
    pub fn wait_for_cancellation(&self) -> impl Future<Output = ()> + Send + use<> {
        let credit = self.0.as_ref().map(|call| call.credit.clone());
        async move {
            if let Some(mut credit) = credit {
                while credit.changed().await.is_ok() {}
            }
        }
    }

    fn complete_call(&mut self, kind: FrameKind, payload: Bytes) {
        let Some(Call { connection, call_id, request_length, .. }) = self.0.take() else { return };
        connection.request_bytes.fetch_sub(request_length, Relaxed);
        if connection.credit_senders.lock().remove(&call_id).is_some() {
            connection.queue.push_frame(Frame::new(kind, call_id, payload));
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.complete_call(FrameKind::Abort, Bytes::new());
    }
}
