//! A rustls session for quinn, with one more transport parameter and with 0-RTT keys that come
//! from that parameter. quinn's own session allows neither.

use std::any::Any;
use std::io;
use std::sync::Arc;

use lazypage_core::format::{Input, encode_value};
use quinn_proto::coding::Codec;
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::crypto::{
    self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, Session,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError, TransportErrorCode, VarInt};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::quic::{self, KeyChange, Space, Version};
use serde::{Serialize, de::DeserializeOwned};

use super::{Answer, ServerKey, create_offer};
use crate::quic::{HTTP3_ALPN, Http3Selected};
use crate::tls::{DEVICE_SERVER_NAME, parse_server_name};

/// The id of the transport parameter that holds an `Offer` or an [`Answer`]. Others ignore it.
const PARAMETER_ID: u32 = 0x1a2e_9a6e;
/// The server's transport parameters that a first flight assumes, as (id, length, value): 16,383
/// bytes for the connection and for a stream, and one stream.
const ASSUMED_PARAMETERS: &[u8] = &[4, 2, 0x7f, 0xff, 6, 2, 0x7f, 0xff, 8, 1, 1];

/// Starts a client's sessions.
pub(crate) struct ClientCrypto {
    pub tls_config: Arc<rustls::ClientConfig>,
    /// Enables 0-RTT packets.
    pub server_key: Option<ServerKey>,
}

impl crypto::ClientConfig for ClientCrypto {
    fn start_session(
        self: Arc<Self>,
        _version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let (secret, offer) = self.server_key.and_then(create_offer).unzip();
        let start_tls = || {
            let encoded = encode_parameters(parameters, offer.as_ref());
            let name = parse_server_name(server_name)?;
            quic::ClientConnection::new(self.tls_config.clone(), Version::V1, name, encoded)
                .map_err(io::Error::other)
        };
        let tls = start_tls().map_err(|_| ConnectError::InvalidServerName(server_name.into()))?;
        Ok(Box::new(TlsSession {
            secret,
            tls: Some(tls.into()),
            ..TlsSession::new(Role::Client(self.tls_config.clone()), *parameters)
        }))
    }
}

pub(super) enum Role {
    Client(Arc<rustls::ClientConfig>),
    #[cfg(feature = "server")]
    Server(Arc<super::ServerCrypto>),
}

pub(super) struct TlsSession {
    role: Role,
    parameters: TransportParameters,
    /// A server starts TLS when it has the whole ClientHello, on which its parameters depend.
    tls: Option<quic::Connection>,
    client_hello: Vec<u8>,
    /// The secret that the client has offered, or that the server has accepted.
    secret: Option<[u8; 32]>,
    read_space: Space,
    next_secrets: Option<quic::Secrets>,
}

impl TlsSession {
    pub fn new(role: Role, parameters: TransportParameters) -> Self {
        Self {
            role,
            parameters,
            tls: None,
            client_hello: Vec::new(),
            secret: None,
            read_space: Space::Initial,
            next_secrets: None,
        }
    }

    fn get_side(&self) -> Side {
        if matches!(self.role, Role::Client(_)) { Side::Client } else { Side::Server }
    }

    /// Returns the server's answer, once its certificate and its Finished message are verified.
    fn get_answer(&self) -> Option<Answer> {
        let tls = self.tls.as_ref().filter(|tls| !tls.is_handshaking())?;
        decode_parameter(tls.quic_transport_parameters()?)
    }
}

impl Session for TlsSession {
    fn initial_keys(&self, destination_id: &ConnectionId, side: Side) -> Keys {
        convert_keys(get_suite().keys(destination_id, side.into(), Version::V1))
    }

    /// On a client, the [`Answer`]. On a server, possibly [`Http3Selected`].
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        if self.tls.as_ref()?.alpn_protocol() == Some(HTTP3_ALPN) {
            return Some(Box::new(Http3Selected));
        }
        Some(Box::new(self.get_answer()?))
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    /// The key derivation of RFC 9001, section 5.2, with a secret in place of the connection id.
    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        // Only the native protocol checks that an early request is safe to replay.
        let is_native = self.tls.as_ref()?.alpn_protocol() != Some(HTTP3_ALPN);
        let (suite, secret) = (get_suite(), self.secret.filter(|_| is_native)?);
        let transcript_hash = suite.suite.common.hash_provider.hash(&self.client_hello);
        let key_material = [&secret, transcript_hash.as_ref()].concat();
        let keys = suite.keys(&key_material, rustls::Side::Client, Version::V1).local;
        Some((Box::new(keys.header), Box::new(keys.packet)))
    }

    fn early_data_accepted(&self) -> Option<bool> {
        Some(self.get_answer().is_some_and(|answer| answer.is_accepted))
    }

    fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.is_handshaking())
    }

    fn read_handshake(&mut self, input: &[u8]) -> Result<bool, TransportError> {
        #[cfg(feature = "server")]
        if let (None, Role::Server(server)) = (&self.tls, &self.role) {
            self.client_hello.extend_from_slice(input);
            let Some((tls, secret)) = server.start_tls(&self.client_hello, &self.parameters)?
            else {
                return Ok(false);
            };
            self.secret = secret;
            // The handshake data is ready.
            return feed_tls(self.tls.insert(tls), &self.client_hello, self.read_space)
                .map(|_| true);
        }
        self.tls.as_mut().map_or(Ok(false), |tls| feed_tls(tls, input, self.read_space))
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let side = self.get_side();
        let received = self.tls.as_ref().and_then(|tls| tls.quic_transport_parameters());
        let is_early = side.is_client() && self.secret.is_some() && self.is_handshaking();
        let encoded = received.or(is_early.then_some(ASSUMED_PARAMETERS));
        Ok(encoded.map(|mut encoded| TransportParameters::read(side, &mut encoded)).transpose()?)
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let initial_length = output.len();
        let key_change = self.tls.as_mut()?.write_hs(output);
        if self.client_hello.is_empty() {
            self.client_hello.extend_from_slice(&output[initial_length..]);
        }
        Some(convert_keys(match key_change? {
            KeyChange::Handshake { keys } => {
                self.read_space = Space::Handshake;
                keys
            }
            KeyChange::OneRtt { keys, next } => {
                self.next_secrets = Some(next);
                keys
            }
        }))
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let keys = self.next_secrets.as_mut()?.next_packet_keys();
        Some(KeyPair { local: Box::new(keys.local), remote: Box::new(keys.remote) })
    }

    /// quinn offers this check only through a session of its own. A Retry is rare.
    fn is_valid_retry(&self, original_id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        let start_session = |tls_config: &Arc<rustls::ClientConfig>| {
            let config = Arc::new(QuicClientConfig::try_from(tls_config.clone()).ok()?);
            crypto::ClientConfig::start_session(config, 1, DEVICE_SERVER_NAME, &self.parameters)
                .ok()
        };
        match &self.role {
            Role::Client(tls_config) => start_session(tls_config)
                .is_some_and(|session| session.is_valid_retry(original_id, header, payload)),
            #[cfg(feature = "server")]
            Role::Server(_) => false,
        }
    }

    fn export_keying_material(
        &self,
        _output: &mut [u8],
        _label: &[u8],
        _context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

fn feed_tls(
    tls: &mut quic::Connection,
    input: &[u8],
    space: Space,
) -> Result<bool, TransportError> {
    let space = if tls.is_handshaking() { space } else { Space::ApplicationData };
    let result = tls.read_hs_in_space(input, space);
    result.map(|()| false).map_err(|cause| build_tls_error(tls.alert(), cause))
}

pub(super) fn build_tls_error(
    alert: Option<rustls::AlertDescription>,
    cause: impl std::fmt::Display,
) -> TransportError {
    let code = alert.map_or(TransportErrorCode::PROTOCOL_VIOLATION, |alert| {
        TransportErrorCode::crypto(alert.into())
    });
    TransportError { code, frame: None, reason: cause.to_string() }
}

fn get_suite() -> quic::Suite {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().and_then(|suite| suite.quic_suite());
    suite.expect("AES-128-GCM is the cipher of QUIC's Initial packets")
}

fn convert_keys(quic::Keys { local, remote }: quic::Keys) -> Keys {
    Keys {
        header: KeyPair { local: Box::new(local.header), remote: Box::new(remote.header) },
        packet: KeyPair { local: Box::new(local.packet), remote: Box::new(remote.packet) },
    }
}

/// Encodes `parameters`, followed by `value` as the parameter [`PARAMETER_ID`].
pub(super) fn encode_parameters(
    parameters: &TransportParameters,
    value: Option<&impl Serialize>,
) -> Vec<u8> {
    let mut encoded = Vec::new();
    parameters.write(&mut encoded);
    if let Some(value) = value.map(encode_value) {
        VarInt::from_u32(PARAMETER_ID).encode(&mut encoded);
        VarInt::from_u32(value.len() as u32).encode(&mut encoded);
        encoded.extend(value);
    }
    encoded
}

/// Returns the value of the parameter [`PARAMETER_ID`], if it is present and well formed.
pub(super) fn decode_parameter<T: DeserializeOwned>(mut parameters: &[u8]) -> Option<T> {
    loop {
        let id = VarInt::decode(&mut parameters).ok()?;
        let length = usize::try_from(VarInt::decode(&mut parameters).ok()?.into_inner()).ok()?;
        let value = parameters.split_off(..length)?;
        if id == VarInt::from_u32(PARAMETER_ID) {
            return Input::Message.decode_value(value).ok();
        }
    }
}
