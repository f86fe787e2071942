//! A request in the first flight of a QUIC connection (journal/decisions/first-flight.md).
//!
//! The TLS handshake is a full one. The client adds a transport parameter that holds a random
//! secret, sealed with HPKE (RFC 9180) to a short-lived key of the cluster. Both sides derive the
//! keys of QUIC's 0-RTT packets from that secret and the ClientHello.
//!
//! Invariants:
//! - The 0-RTT keys depend on the client's key share, so a request cannot be moved to another
//!   handshake. Its reply uses the 1-RTT keys, which a party that replays the flight does not have.
//! - A node's process accepts a flight once, and only within [`MAX_AGE_ERROR`] of its creation.
//! - A node serves only requests that satisfy [`is_replay_safe`] before the handshake has ended.

#[cfg(feature = "server")]
mod key_ring;
mod sealing;
#[cfg(feature = "server")]
mod server;
mod session;

use std::time::Duration;

use lazypage_core::format::encode_value;
use lazypage_core::wire::{Operation, Request};
use rustls::crypto::SecureRandom;
use serde::{Deserialize, Serialize};

#[cfg(feature = "server")]
pub use key_ring::FirstFlightKeys;
#[cfg(feature = "server")]
pub(crate) use server::ServerCrypto;
pub(crate) use session::ClientCrypto;

use crate::tls::SystemRandom;

/// Nodes erase a key at this age. It leaves an hour of the promised 7 days for a late erasure.
pub(crate) const KEY_LIFETIME: Duration = Duration::from_secs((7 * 24 - 1) * 3600);
/// How far the key's age, as the client states it, may be from its age on the node. Twice this
/// must stay below the time for which a shard remembers a released lease, which is 2 minutes.
pub(crate) const MAX_AGE_ERROR: Duration = Duration::from_secs(30);
/// A longer request waits for the handshake: its copies would delay the client's second flight.
pub(crate) const MAX_FIRST_REQUEST_BYTES: usize = 6 << 10;

#[cfg(feature = "server")]
static HPKE: &dyn rustls::crypto::hpke::Hpke =
    rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128;
const HPKE_INFO: &[u8] = b"lazypage first flight 1";

/// The public half of one of the cluster's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerKey {
    pub public_key: [u8; 32],
    /// The key's age is the clock of a flight, so no wall clock of a node is involved.
    pub age_ms: u64,
}

/// The client's transport parameter.
#[derive(Serialize, Deserialize)]
struct Offer {
    key_id: KeyId,
    encapsulated_key: [u8; 32],
    /// A [`FlightSecret`].
    ciphertext: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct FlightSecret {
    secret: [u8; 32],
    key_age_ms: u64,
}

/// The server's transport parameter.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub is_accepted: bool,
    /// The key for the client's next connections.
    pub key: Option<ServerKey>,
}

type KeyId = [u8; 4];

fn get_key_id(public_key: &[u8; 32]) -> KeyId {
    [public_key[0], public_key[1], public_key[2], public_key[3]]
}

/// Returns a new secret and its offer, or `None` if `key` is not a valid X25519 key.
fn create_offer(key: ServerKey) -> Option<([u8; 32], Offer)> {
    let mut secret = [0; 32];
    SystemRandom.fill(&mut secret).ok()?;
    let plaintext = encode_value(&FlightSecret { secret, key_age_ms: key.age_ms });
    let key_id = get_key_id(&key.public_key);
    let (encapsulated_key, ciphertext) =
        sealing::seal_message(&key.public_key, HPKE_INFO, &key_id, plaintext)?;
    Some((secret, Offer { key_id, encapsulated_key, ciphertext }))
}

/// Returns whether a duplicate of `request` that arrives up to a minute later has no further effect.
///
/// A write is decided once per transaction id, and a lease is released once per lease id. A ticket
/// takes or ends a reservation each time.
pub(crate) fn is_replay_safe(request: &Request) -> bool {
    let Request::Volume { operation, .. } = request else { return false };
    match operation {
        Operation::Exchange(exchange) => {
            exchange.ticket.is_none()
                && exchange.reserve.is_none()
                && exchange.sync.as_ref().is_none_or(|sync| sync.is_replayable)
        }
        Operation::Fetch { .. }
        | Operation::Changes { .. }
        | Operation::FindOutcome(..)
        | Operation::Query(_)
        | Operation::Execute(_) => true,
        _ => false,
    }
}

/// Returns the form of `request` that may be sent in a first flight, if it has one.
pub(crate) fn convert_to_replay_safe(mut request: Request) -> Option<Request> {
    if let Request::Volume { operation: Operation::Exchange(exchange), .. } = &mut request
        && let Some(sync) = &mut exchange.sync
    {
        sync.is_replayable = true;
    }
    is_replay_safe(&request).then_some(request)
}
