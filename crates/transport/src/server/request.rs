//! The life of one request, whichever protocol carries it.

use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use lazypage_core::limits::{MAX_MESSAGE_BYTES, check_limit};
use lazypage_core::wire::{Envelope, Frame, Operation, Request, decode_envelope, encode_frame};
use lazypage_core::{Error, Result, bail, error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::session::Session;
use super::{DeviceServerConfig, FirstFlightKeys, HandshakeAttempt};
use crate::first_flight::is_replay_safe;
use crate::hints::{DatedKey, Hints, hash_endpoint};
use crate::token::Claims;

/// Frames that a handler may be ahead of the connection's send buffer.
pub(super) const FRAME_QUEUE_LENGTH: usize = 8;
/// An upload that makes no progress for this long is abandoned.
pub(super) const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer requests cannot use the last quarter of the byte budget.
const SMALL_REQUEST_BYTES: usize = 64 << 10;
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Facts about the connection of a request.
#[derive(Clone, Copy, Debug)]
pub struct RequestContext {
    /// The address of the client, or of its proxy.
    pub remote_address: SocketAddr,
    /// Whether no earlier request on this connection was served, as at the start of a wake.
    pub is_first_request: bool,
    /// The smoothed round-trip time. Not known over HTTPS.
    pub rtt: Option<Duration>,
}

/// A request as a device sent it.
pub struct DeviceRequest {
    /// Has the connection's token, if the device omitted it.
    pub envelope: Envelope,
    /// The envelope, possibly without its token. It needs no dictionary.
    pub encoded: Bytes,
    /// The result of [`RequestHandler::verify_token`].
    pub claims: Arc<Claims>,
}

impl DeviceRequest {
    /// Decodes the envelope `encoded`, whose token has `claims`.
    pub fn decode(encoded: Bytes, claims: Arc<Claims>) -> Result<Self> {
        Ok(Self { envelope: decode_envelope(&encoded)?, encoded, claims })
    }
}

/// The last segment of the path of an [`SqlRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SqlEndpoint {
    /// Only reads.
    Query,
    /// May write.
    Execute,
}

/// A request to the HTTP API, whose token is valid.
pub struct SqlRequest {
    /// The name in the path, decoded.
    pub volume: String,
    /// What the path asks for.
    pub endpoint: SqlEndpoint,
    /// The bearer token.
    pub token: String,
    /// The result of [`RequestHandler::verify_token`].
    pub claims: Arc<Claims>,
    /// A script in JSON.
    pub body: Bytes,
}

/// Answers the requests of devices.
#[async_trait]
pub trait RequestHandler: Send + Sync + 'static {
    /// Admits a QUIC or TLS handshake, or returns the delay before a retry. A refusal costs far less than a handshake,
    /// and the client reports it as `Overloaded`.
    fn admit_handshake(&self, _attempt: HandshakeAttempt) -> Result<(), Duration> {
        Ok(())
    }

    /// Returns for each shard the device addresses of its leader and then of that leader's
    /// successor, as far as they are known.
    fn list_shard_leaders(&self) -> Vec<Vec<String>> {
        Vec::new()
    }

    /// Returns the claims of a request's token, or refuses the request before it is decoded.
    fn verify_token(&self, token: &str) -> Result<Arc<Claims>>;

    /// Returns the JSON body of the response to `request`.
    async fn handle_sql_request(&self, _request: SqlRequest, _: RequestContext) -> Result<Bytes> {
        bail!(Unsupported, "this server has no HTTP API")
    }

    /// Handles `request`. The last frame that it sends must be
    /// `Frame::Done` or `Frame::Error`.
    ///
    /// The future always runs to completion. When the client cancels or disconnects, `sink` starts
    /// to fail, and [`FrameSink::wait_for_cancellation`] completes.
    async fn handle_request(
        &self,
        request: DeviceRequest,
        context: RequestContext,
        sink: FrameSink,
    );
}

/// Takes the frames of one reply, and waits while the client is slower than the handler.
#[derive(Clone, Debug)]
pub struct FrameSink {
    sender: mpsc::Sender<Bytes>,
    session: Option<Arc<Session>>,
    may_be_applied: Arc<AtomicBool>,
}

impl FrameSink {
    /// Returns a sink and the receiver of its encoded frames. Dropping the receiver cancels.
    pub fn create_channel() -> (Self, mpsc::Receiver<Bytes>) {
        let (sender, receiver) = mpsc::channel(FRAME_QUEUE_LENGTH);
        (Self { sender, session: None, may_be_applied: Arc::default() }, receiver)
    }

    /// Notes that the request may have taken effect, whatever error ends its reply.
    pub fn mark_possible_effect(&self) {
        self.may_be_applied.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Self::mark_possible_effect`] has been called.
    pub fn has_possible_effect(&self) -> bool {
        self.may_be_applied.load(Ordering::Relaxed)
    }

    /// Encodes and sends `frame`. Fails with `Unavailable` if the call is cancelled.
    pub async fn send_frame(&self, frame: &Frame) -> Result<()> {
        self.send_encoded(encode_frame(frame)?).await
    }

    /// Sends one or more whole frames, as `encode_frame` returned them.
    pub async fn send_encoded(&self, mut frames: Bytes) -> Result<()> {
        if let Some(session) = &self.session {
            session.observe_frames(&frames);
            frames = session.track_delivery(frames);
        }
        crate::batch::yield_if_overdue().await;
        self.sender
            .send(frames)
            .await
            .map_err(|_| error!(Unavailable, "the client cancelled the call"))
    }

    /// Whether the client has cancelled the call or disconnected.
    pub fn is_cancelled(&self) -> bool {
        self.sender.is_closed()
    }

    /// Completes when the client cancels the call or disconnects.
    pub async fn wait_for_cancellation(&self) {
        self.sender.closed().await;
    }
}

/// The handler and the byte budget, shared by all listeners.
pub(super) struct RequestService {
    pub handler: Arc<dyn RequestHandler>,
    byte_budget: Arc<Semaphore>,
    reserved_bytes: usize,
    keys: Arc<FirstFlightKeys>,
}

/// The bytes of a request, charged to the budget until it has been handled.
#[derive(Default)]
pub(super) struct RequestBuffer {
    bytes: Vec<u8>,
    /// The first byte of a QUIC stream.
    pub flags: u8,
    /// The request has arrived before the end of its handshake.
    pub may_be_replayed: bool,
    permit: Option<OwnedSemaphorePermit>,
}

impl RequestBuffer {
    /// Returns the bytes, which stay charged until the permit is dropped.
    pub fn into_parts(self) -> (Bytes, Option<OwnedSemaphorePermit>) {
        (self.bytes.into(), self.permit)
    }
}

impl RequestService {
    pub fn new(handler: Arc<dyn RequestHandler>, config: &DeviceServerConfig) -> Self {
        let (max_request_bytes, keys) =
            (config.max_request_bytes, config.first_flight_keys.clone());
        let byte_budget = Arc::new(Semaphore::new(max_request_bytes));
        Self { handler, byte_budget, reserved_bytes: max_request_bytes / 4, keys }
    }

    /// Returns the hints for a device that has never connected.
    pub fn build_hints(&self) -> Hints {
        let leaders = self.handler.list_shard_leaders();
        let hash_endpoints = |list: &Vec<String>| list.iter().map(|it| hash_endpoint(it)).collect();
        Hints {
            key: self.keys.get_advertised_key().map(|key| DatedKey::new(key, SystemTime::now())),
            shard_leaders: leaders.iter().map(hash_endpoints).collect(),
            ..Hints::default()
        }
    }

    /// Refuses at once when the budget is spent: partial uploads that waited could deadlock.
    pub fn append_bytes(&self, buffer: &mut RequestBuffer, bytes: &[u8]) -> Result<()> {
        let length = buffer.bytes.len() + bytes.len();
        check_limit("the request size in bytes", length, MAX_MESSAGE_BYTES)?;
        let is_allowed = length <= SMALL_REQUEST_BYTES
            || self.byte_budget.available_permits() > self.reserved_bytes;
        let permit = self.byte_budget.clone().try_acquire_many_owned(bytes.len() as u32);
        let Some(permit) = permit.ok().filter(|_| is_allowed) else {
            return Err(Error::overloaded(
                "the node's request buffers are full",
                OVERLOAD_RETRY_DELAY,
            ));
        };
        match &mut buffer.permit {
            Some(held) => held.merge(permit),
            None => buffer.permit = Some(permit),
        }
        buffer.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// Runs the handler, or reports why the upload failed.
    pub async fn run_request(
        &self,
        upload: Result<RequestBuffer>,
        context: RequestContext,
        session: Arc<Session>,
        sink: FrameSink,
    ) {
        let sink = FrameSink { session: Some(session.clone()), ..sink };
        let result = async {
            let RequestBuffer { bytes, flags, may_be_replayed, permit } = upload?;
            let verify_token = |token: &str| self.handler.verify_token(token);
            let request = session.decode_request(flags, bytes.into(), verify_token)?;
            if may_be_replayed && !is_replay_safe(&request.envelope.request) {
                bail!(InvalidArgument, "this request must not be sent in a first flight");
            }
            // A watcher waits without a time limit, so its handler accounts for `encoded`.
            let _permit = permit.filter(|_| {
                !matches!(
                    request.envelope.request,
                    Request::Volume { operation: Operation::WaitForChange(_), .. }
                )
            });
            let handle_request = self.handler.handle_request(request, context, sink.clone());
            let result = AssertUnwindSafe(handle_request).catch_unwind().await;
            result.map_err(|_| error!(Internal, "the request handler panicked"))
        };
        let result = result.await;
        if let Err(error) = result {
            let _ = sink.send_frame(&Frame::Error(error)).await;
        }
    }
}

pub(super) fn build_upload_error(cause: impl std::fmt::Display) -> Error {
    error!(Unavailable, "the request was not received whole: {cause}")
}

#[cfg(test)]
mod tests {
    use lazypage_core::wire::{
        Exchange, FrameDecoder, Operation, Request, SyncRequest, encode_envelope,
    };
    use lazypage_core::{Access, ErrorKind};

    use super::*;

    struct AcceptingHandler;

    #[async_trait]
    impl RequestHandler for AcceptingHandler {
        fn verify_token(&self, _token: &str) -> Result<Arc<Claims>> {
            Ok(Claims::new("device", Vec::new(), Access::Admin, 0).into())
        }

        async fn handle_request(&self, _: DeviceRequest, _: RequestContext, sink: FrameSink) {
            sink.send_frame(&Frame::Done).await.unwrap();
        }
    }

    async fn is_served(operation: Operation, may_be_replayed: bool) -> bool {
        let address = ([127, 0, 0, 1], 0).into();
        let service =
            RequestService::new(Arc::new(AcceptingHandler), &DeviceServerConfig::new(address, ""));
        let request = Request::Volume { volume: Default::default(), operation };
        let bytes = encode_envelope(&Envelope { token: String::new(), request }).unwrap().into();
        let upload = RequestBuffer { bytes, may_be_replayed, ..RequestBuffer::default() };
        let context = RequestContext { remote_address: address, is_first_request: true, rtt: None };
        let ((sink, mut frames), mut decoder) =
            (FrameSink::create_channel(), FrameDecoder::default());
        service.run_request(Ok(upload), context, Arc::default(), sink).await;
        decoder.push_bytes(&frames.recv().await.unwrap());
        match decoder.take_frame().unwrap().unwrap() {
            Frame::Error(error) if error.kind == ErrorKind::InvalidArgument => false,
            frame => frame == Frame::Done,
        }
    }

    #[tokio::test]
    async fn request_whose_replay_has_an_effect_is_refused_before_the_handshake() {
        let build_sync = |is_replayable| {
            let sync = Some(SyncRequest { is_replayable, ..SyncRequest::default() });
            Operation::Exchange(Exchange { sync, ..Exchange::default() })
        };
        let with_ticket = Operation::Exchange(Exchange { ticket: Some(1), ..Exchange::default() });
        for operation in [build_sync(false), with_ticket, Operation::Subscribe] {
            assert!(is_served(operation.clone(), false).await);
            assert!(!is_served(operation, true).await);
        }
        assert!(is_served(build_sync(true), true).await);
    }
}
