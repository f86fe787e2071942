//! A node's decision whether to accept a first flight, with the replay defences of RFC 8446,
//! sections 8.2 and 8.3.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use lazypage_core::format::Input;
use lazypage_core::locks::Mutex;
use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::crypto::{self, Keys, Session, UnsupportedVersion};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectionId, TransportError};
use rustls::crypto::hpke::EncapsulatedSecret;
use rustls::quic::{self, Version};

use super::session::{Role, TlsSession, build_tls_error, decode_parameter, encode_parameters};
use super::{Answer, FirstFlightKeys, FlightSecret, HPKE, HPKE_INFO, MAX_AGE_ERROR, Offer};

const MESSAGE_HEADER_BYTES: usize = 4;
const MAX_CLIENT_HELLO_BYTES: usize = 16 << 10;
/// The version and the random value.
const CLIENT_HELLO_PREFIX_BYTES: usize = 34;
const TRANSPORT_PARAMETERS_EXTENSION: [u8; 2] = [0, 0x39];
/// Further flights of one period are refused. It allows 7,000 per second.
const MAX_FLIGHTS_PER_PERIOD: usize = 450_000;

/// Starts a server's sessions.
pub(crate) struct ServerCrypto {
    tls_config: Arc<rustls::ServerConfig>,
    quinn_config: QuicServerConfig,
    keys: Arc<FirstFlightKeys>,
    accepted_flights: Mutex<AcceptedFlights>,
}

type StartedTls = (quic::Connection, Option<[u8; 32]>);

impl ServerCrypto {
    pub fn new(tls_config: rustls::ServerConfig, keys: Arc<FirstFlightKeys>) -> io::Result<Self> {
        let tls_config = Arc::new(tls_config);
        Ok(Self {
            quinn_config: tls_config.clone().try_into().map_err(io::Error::other)?,
            tls_config,
            keys,
            accepted_flights: Mutex::new(AcceptedFlights::new(Instant::now())),
        })
    }

    /// Returns a TLS connection that has not read `client_hello` yet, and the secret of the flight
    /// if it is accepted. Returns `None` while `client_hello` is incomplete.
    pub(super) fn start_tls(
        &self,
        client_hello: &[u8],
        parameters: &TransportParameters,
    ) -> Result<Option<StartedTls>, TransportError> {
        if client_hello.len() > MAX_CLIENT_HELLO_BYTES {
            return Err(build_tls_error(None, "the ClientHello is too long"));
        }
        let body = client_hello.get(1..).and_then(|mut rest| take_vector(&mut rest, 3));
        let Some(body) = body else { return Ok(None) };
        let secret = (client_hello.len() == MESSAGE_HEADER_BYTES + body.len())
            .then(|| self.accept_offer(decode_parameter(find_transport_parameters(body)?)?))
            .flatten();
        let answer = Answer { is_accepted: secret.is_some(), key: self.keys.get_advertised_key() };
        let encoded = encode_parameters(parameters, Some(&answer));
        let tls = quic::ServerConnection::new(self.tls_config.clone(), Version::V1, encoded)
            .map_err(|cause| build_tls_error(None, cause))?;
        Ok(Some((tls.into(), secret)))
    }

    /// Returns the secret of `offer`, if its key is known and it is neither old nor repeated.
    fn accept_offer(&self, offer: Offer) -> Option<[u8; 32]> {
        let (private_key, age_ms) = self.keys.find_key(offer.key_id)?;
        let encapsulated_key = EncapsulatedSecret(offer.encapsulated_key.into());
        let plaintext = HPKE
            .open(&encapsulated_key, HPKE_INFO, &offer.key_id, &offer.ciphertext, &private_key)
            .ok()?;
        let FlightSecret { secret, key_age_ms } = Input::Message.decode_value(&plaintext).ok()?;
        let flight_id = u64::from_le_bytes(*offer.encapsulated_key.first_chunk()?);
        let is_fresh = u128::from(key_age_ms.abs_diff(age_ms)) <= MAX_AGE_ERROR.as_millis();
        (is_fresh && self.accepted_flights.lock().insert_flight(flight_id, Instant::now()))
            .then_some(secret)
    }
}

impl crypto::ServerConfig for ServerCrypto {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.quinn_config.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, original_id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.quinn_config.retry_tag(version, original_id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        _: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        Box::new(TlsSession::new(Role::Server(self), *parameters))
    }
}

/// Removes a TLS vector from `input`. Its length is a big-endian integer of `length_bytes`.
fn take_vector<'a>(input: &mut &'a [u8], length_bytes: usize) -> Option<&'a [u8]> {
    let prefix = input.split_off(..length_bytes)?;
    input.split_off(..prefix.iter().fold(0, |length, &byte| length << 8 | usize::from(byte)))
}

/// Returns the QUIC transport parameters in the `body` of a ClientHello (RFC 8446, section 4.1.2).
fn find_transport_parameters(body: &[u8]) -> Option<&[u8]> {
    let mut rest = body.get(CLIENT_HELLO_PREFIX_BYTES..)?;
    // The session id, the cipher suites and the compression methods.
    for length_bytes in [1, 2, 1] {
        take_vector(&mut rest, length_bytes)?;
    }
    let mut extensions = take_vector(&mut rest, 2)?;
    loop {
        let (extension_type, value) =
            (extensions.split_off(..2)?, take_vector(&mut extensions, 2)?);
        if extension_type == TRANSPORT_PARAMETERS_EXTENSION {
            return Some(value);
        }
    }
}

/// The flights of the current and the previous period. A flight is fresh for one period at most.
struct AcceptedFlights {
    current: HashSet<u64>,
    previous: HashSet<u64>,
    period_start: Instant,
}

impl AcceptedFlights {
    fn new(now: Instant) -> Self {
        Self { current: HashSet::new(), previous: HashSet::new(), period_start: now }
    }

    /// Returns false if the flight is repeated, or if there is no room to remember it.
    fn insert_flight(&mut self, flight_id: u64, now: Instant) -> bool {
        if now > self.period_start + 2 * MAX_AGE_ERROR {
            self.previous = std::mem::take(&mut self.current);
            self.period_start = now;
        }
        self.current.len() < MAX_FLIGHTS_PER_PERIOD
            && !self.previous.contains(&flight_id)
            && self.current.insert(flight_id)
    }
}

#[cfg(test)]
#[path = "server_tests.rs"]
mod tests;
