//! Client connections over QUIC. A request is one stream: a byte of flags and the envelope up, and
//! frames down.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use lazypage_core::wire::RequestDictionary;
use lazypage_core::{Error, Result, locks::Mutex};
use quinn_proto::{ConnectionError, RandomConnectionIdGenerator, TransportErrorCode};
use rustls::{AlertDescription, RootCertStore};

use super::connection::{
    Connection, EncodedRequest, MIN_EXPECTED_REPLY_BYTES, ReplyEvent, ReplyEvents,
    build_certificate_error, build_refusal_error, build_tls_config, build_version_error,
    convert_network_error,
};
use super::{ByteCounters, TransportOptions};
use crate::first_flight::{ClientCrypto, ServerKey};
use crate::quic::{
    FLAG_BULK, FLAG_KEEP, FLAG_SHORTENED, FirstFlight, QuicConnection, QuicEndpoint, QuicStream,
    Side, Socket, StreamInput, build_endpoint_config, get_alpn,
};

/// Longer requests gain too little from a dictionary to be compressed twice. One chunk of a staged
/// value is shorter, and so omits its token.
const MAX_SHORTENED_REQUEST_BYTES: usize = 20 << 10;
/// A request of this size takes a second on a bad uplink, and gets no parity.
const LONG_UPLOAD_BYTES: usize = 32 << 10;
/// The same for a bulk request, which is one of a series.
const LONG_BULK_UPLOAD_BYTES: usize = 3 << 10;

/// What earlier connection attempts have shown.
#[derive(Clone, Copy)]
pub(super) struct PreviousAttempts {
    pub rtt: Option<Duration>,
    /// Whether a node has refused the last one, so that this one is to yield to first attempts.
    pub is_retry: bool,
    /// Whether another node has admitted this wake, and forwarded a call to this one.
    pub continues_wake: bool,
}

/// With `early_request`, the first flight carries that request, encrypted to that key.
pub(super) async fn connect_quic(
    address: SocketAddr,
    roots: Arc<RootCertStore>,
    post_quantum: bool,
    options: &TransportOptions,
    counters: Arc<ByteCounters>,
    PreviousAttempts { rtt, is_retry, continues_wake }: PreviousAttempts,
    early_request: Option<(ServerKey, &EncodedRequest)>,
) -> Result<Box<dyn Connection>> {
    let early_request = early_request
        .and_then(|(key, request)| Some((key, request, request.encode_for_first_flight()?)));
    let first_flight = FirstFlight {
        rtt,
        is_retry,
        continues_wake,
        request: early_request.as_ref().map(|(_, request, encoded)| {
            let reply_bytes = request.expected_reply_bytes.max(MIN_EXPECTED_REPLY_BYTES);
            ([&[FLAG_KEEP][..], encoded].concat().into(), reply_bytes)
        }),
    };
    let start_connection = || {
        let tls_config = build_tls_config(roots, post_quantum, get_alpn())?;
        let server_key = early_request.as_ref().map(|(key, ..)| *key);
        let crypto = ClientCrypto { tls_config: tls_config.into(), server_key };
        let mut config = quinn_proto::ClientConfig::new(Arc::new(crypto));
        config.transport_config(options.tuning.build_transport_config(Side::Client));
        let socket = match &options.socket_factory {
            Some(factory) => Socket::Custom(factory.create_socket(address)?),
            None if address.is_ipv4() => Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), false)?,
            None => Socket::bind((Ipv6Addr::UNSPECIFIED, 0).into(), false)?,
        };
        // A client has one socket per connection, so it needs no connection id.
        let endpoint_config =
            Arc::new(build_endpoint_config(|| RandomConnectionIdGenerator::new(0)));
        let protocol = quinn_proto::Endpoint::new(endpoint_config, None, false, None);
        QuicEndpoint::new(protocol, socket, options.tuning.clone(), counters, None)
            .start_connection(config, address, first_flight)
    };
    let (quic, early_stream) = start_connection().map_err(convert_network_error)?;
    let connection = ClientConnection { quic, kept_request: Mutex::default() };
    connection.quic.wait_for_handshake().await.map_err(|error| {
        match connection.quic.get_retry_delay() {
            Some(delay) => Error::overloaded(build_refusal_error().message, delay),
            None => convert_handshake_error(error),
        }
    })?;
    if let Some(((_, request, encoded), stream)) = early_request.zip(early_stream) {
        *connection.kept_request.lock() = Some(KeptRequest::new(request, encoded));
        request.early_streams.lock().push(stream);
    }
    Ok(Box::new(connection))
}

fn convert_handshake_error(error: ConnectionError) -> Error {
    let is_alert = |code, alert: AlertDescription| code == TransportErrorCode::crypto(alert.into());
    match &error {
        ConnectionError::ConnectionClosed(close)
            if is_alert(close.error_code, AlertDescription::NoApplicationProtocol) =>
        {
            build_version_error()
        }
        ConnectionError::ConnectionClosed(close)
            if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
        {
            build_refusal_error()
        }
        ConnectionError::TransportError(cause)
            if cause.reason.contains("invalid peer certificate") =>
        {
            build_certificate_error(&cause.reason)
        }
        _ => convert_network_error(error),
    }
}

struct ClientConnection {
    quic: Arc<QuicConnection>,
    kept_request: Mutex<Option<KeptRequest>>,
}

/// The only request that the server is ever asked to keep.
struct KeptRequest {
    /// Identifies the call by its address.
    complete: Bytes,
    /// The envelope as it was sent.
    encoded: Bytes,
    token: String,
    /// Present once the server is known to have the request.
    dictionary: Option<RequestDictionary>,
}

impl KeptRequest {
    fn new(request: &EncodedRequest, encoded: Bytes) -> Self {
        let (complete, token) = (request.complete.clone(), request.token.clone());
        Self { complete, encoded, token, dictionary: None }
    }
}

fn read_reply(stream: QuicStream) -> impl Stream<Item = io::Result<ReplyEvent>> {
    stream::try_unfold(stream, |mut stream| async {
        Ok(match stream.read_input().await? {
            StreamInput::Data(data) => Some((ReplyEvent::Data(data.into()), stream)),
            StreamInput::Acknowledged => Some((ReplyEvent::Uploaded, stream)),
            StreamInput::End => None,
        })
    })
}

impl ClientConnection {
    /// Returns the flags and the bytes to send.
    fn select_encoding(&self, request: &EncodedRequest) -> (u8, Bytes) {
        let EncodedRequest { complete, token, .. } = request;
        if complete.len() > MAX_SHORTENED_REQUEST_BYTES {
            return (0, complete.clone());
        }
        let mut kept_request = self.kept_request.lock();
        let Some(kept) = &*kept_request else {
            *kept_request = Some(KeptRequest::new(request, complete.clone()));
            return (FLAG_KEEP, complete.clone());
        };
        let dictionary = kept.dictionary.as_ref().filter(|_| kept.token == *token);
        match dictionary.map(|dictionary| dictionary.shorten_request(complete)) {
            Some(Ok(shortened)) => (FLAG_SHORTENED, shortened),
            _ => (0, complete.clone()),
        }
    }
}

impl Connection for ClientConnection {
    fn start_request(&self, request: &EncodedRequest) -> ReplyEvents {
        let is_own = |stream: &mut QuicStream| std::ptr::eq(stream.get_connection(), &*self.quic);
        if let Some(stream) = request.early_streams.lock().extract_if(.., is_own).next() {
            return read_reply(stream).map_err(convert_network_error).boxed();
        }
        let (is_bulk, keep_alive_interval) = (request.is_bulk, request.keep_alive_interval);
        let (flags, request) = self.select_encoding(request);
        let connection = self.quic.clone();
        let send_request = async move {
            let mut stream = QuicStream::open(connection).await?;
            stream.set_keep_alive_interval(keep_alive_interval);
            if is_bulk {
                stream.lower_priority();
            }
            if request.len() >= if is_bulk { LONG_BULK_UPLOAD_BYTES } else { LONG_UPLOAD_BYTES } {
                stream.mark_long_upload();
            }
            let flags = Bytes::from(vec![flags | if is_bulk { FLAG_BULK } else { 0 }]);
            // If the server stops the upload, its reply says why. Other failures recur in the read.
            let _ = stream.write_chunks(&mut [flags, request], true).await;
            stream.reset_on_drop();
            io::Result::Ok(read_reply(stream))
        };
        send_request.try_flatten_stream().map_err(convert_network_error).boxed()
    }

    fn confirm_request(&self, request: &EncodedRequest) {
        // An equal request of another call may have overtaken the kept one, so addresses are compared.
        if let Some(kept) = &mut *self.kept_request.lock()
            && kept.complete.as_ptr() == request.complete.as_ptr()
        {
            kept.dictionary = RequestDictionary::new(&kept.encoded).ok();
        }
    }

    fn get_server_key(&self) -> Option<ServerKey> {
        self.quic.get_answer()?.key
    }

    fn get_rtt(&self) -> Duration {
        self.quic.get_rtt()
    }

    fn get_min_rtt(&self) -> Duration {
        self.quic.get_min_rtt()
    }

    fn close_connection(&self) {
        self.quic.close();
    }

    fn get_received_bytes(&self) -> u64 {
        self.quic.get_received_bytes()
    }

    fn is_closed(&self) -> bool {
        self.quic.is_closed()
    }

    fn take_stall(&self) -> bool {
        self.quic.take_stall()
    }
}

impl Drop for ClientConnection {
    fn drop(&mut self) {
        self.quic.close();
    }
}
