//! The cluster's keys for first flights. They exist only in the memory of its nodes, which copy
//! them from each other, so no file or backup outlives their erasure.
//!
//! Invariants: the age of a key never decreases, and a key is never used at [`KEY_LIFETIME`].

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use lazypage_core::format::{Input, encode_value};
use lazypage_core::locks::Mutex;
use rand::seq::SliceRandom;
use rustls::crypto::hpke::HpkePrivateKey;
use serde::{Deserialize, Serialize};

use super::{HPKE, KEY_LIFETIME, KeyId, ServerKey, get_key_id};
use crate::peer::{PeerClient, PeerServer, Responder, Service};

const HOUR_MS: u64 = 3_600_000;
/// Devices are given a key until it has this age.
const ADVERTISED_AGE_MS: u64 = 24 * HOUR_MS;
/// A node creates the next key at a random age in this range, so that usually only one node does,
/// and all have it before it is advertised.
const SUCCESSION_AGES_MS: std::ops::Range<u64> = 22 * HOUR_MS..23 * HOUR_MS;
const LIFETIME_MS: u64 = KEY_LIFETIME.as_millis() as u64;
/// Each node may create a key when the whole cluster starts.
const MAX_KEY_COUNT: usize = 256;
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// Also bounds the error of a copied key's age.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// How many nodes a starting node asks before it creates a key.
const INITIAL_PEER_COUNT: usize = 4;
/// Differences between clocks below this are noise.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// The keys that a node holds. Without any, it accepts no first flight.
#[derive(Default)]
pub struct FirstFlightKeys(Mutex<KeyRing>);

struct KeyRing {
    /// Oldest first.
    keys: Vec<Key>,
    /// The times to which the ages refer.
    update_times: (Instant, SystemTime),
}

struct Key {
    public_key: [u8; 32],
    /// Overwritten with zeros when it is dropped.
    private_key: Arc<HpkePrivateKey>,
    age: Duration,
}

/// A key in a reply to another node. The request lists the ids of the keys that it has.
#[derive(Serialize, Deserialize)]
struct CopiedKey<'a> {
    key: ServerKey,
    /// Empty if the other node has it.
    private_key: &'a [u8],
}

impl Default for KeyRing {
    fn default() -> Self {
        Self { keys: Vec::new(), update_times: (Instant::now(), SystemTime::now()) }
    }
}

impl Key {
    fn get_public_half(&self) -> ServerKey {
        ServerKey { public_key: self.public_key, age_ms: self.age.as_millis() as u64 }
    }
}

impl KeyRing {
    /// Ages the keys, and erases those that have expired. The monotonic clock stops while a machine
    /// is suspended, so a step of the wall clock counts too if it is forwards.
    fn advance_time(&mut self, now: Instant, wall_time: SystemTime) {
        let (previous, previous_wall_time) =
            std::mem::replace(&mut self.update_times, (now, wall_time));
        let elapsed = now.saturating_duration_since(previous);
        let wall_elapsed = wall_time.duration_since(previous_wall_time).unwrap_or_default();
        let elapsed = if wall_elapsed > elapsed + CLOCK_TOLERANCE { wall_elapsed } else { elapsed };
        self.keys.iter_mut().for_each(|key| key.age += elapsed);
        self.keys.retain(|key| key.age < KEY_LIFETIME);
    }

    fn insert_key(&mut self, key: Key) {
        if self.keys.len() < MAX_KEY_COUNT {
            self.keys.push(key);
            self.keys.sort_by_key(|key| std::cmp::Reverse(key.age));
        }
    }

    fn create_key_if_due(&mut self, succession_age_ms: u64) {
        if self.keys.iter().all(|key| key.get_public_half().age_ms >= succession_age_ms)
            && let Ok((public_key, private_key)) = HPKE.generate_key_pair()
            && let Ok(public_key) = public_key.0.try_into()
        {
            self.insert_key(Key {
                public_key,
                private_key: private_key.into(),
                age: Duration::ZERO,
            });
        }
    }

    fn get_advertised_key(&self) -> Option<ServerKey> {
        self.keys.iter().map(Key::get_public_half).find(|key| key.age_ms < ADVERTISED_AGE_MS)
    }

    fn encode_reply(&self, known_ids: &[KeyId]) -> Vec<u8> {
        let copies: Vec<_> = (self.keys.iter())
            .map(|key| {
                let is_known = known_ids.contains(&get_key_id(&key.public_key));
                let private_key = if is_known { &[] } else { key.private_key.secret_bytes() };
                CopiedKey { key: key.get_public_half(), private_key }
            })
            .collect();
        encode_value(&copies)
    }

    /// Adds the unknown keys of `reply`. A known key takes the higher of its two ages, so that all
    /// nodes agree after one clock has jumped.
    fn merge_reply(&mut self, reply: &[u8]) {
        let copies: Vec<CopiedKey<'_>> = Input::Message.decode_value(reply).unwrap_or_default();
        for CopiedKey { key: ServerKey { public_key, age_ms }, private_key } in copies {
            let age = Duration::from_millis(age_ms);
            match self.keys.iter_mut().find(|key| key.public_key == public_key) {
                Some(key) => key.age = key.age.max(age),
                None if age_ms < LIFETIME_MS && !private_key.is_empty() => {
                    let private_key = Arc::new(private_key.to_vec().into());
                    self.insert_key(Key { public_key, private_key, age });
                }
                None => {}
            }
        }
    }
}

impl FirstFlightKeys {
    fn lock_current(&self) -> lazypage_core::locks::MutexGuard<'_, KeyRing> {
        let mut ring = self.0.lock();
        ring.advance_time(Instant::now(), SystemTime::now());
        ring
    }

    /// Erases expired keys, and creates one if there is no recent one.
    pub fn rotate_keys(&self) {
        self.lock_current().create_key_if_due(SUCCESSION_AGES_MS.start);
    }

    pub(crate) fn get_advertised_key(&self) -> Option<ServerKey> {
        self.lock_current().get_advertised_key()
    }

    /// Returns a private key and its age in milliseconds.
    pub(super) fn find_key(&self, key_id: KeyId) -> Option<(Arc<HpkePrivateKey>, u64)> {
        let ring = self.lock_current();
        let key = ring.keys.iter().find(|key| get_key_id(&key.public_key) == key_id)?;
        Some((key.private_key.clone(), key.get_public_half().age_ms))
    }

    /// Answers other nodes on `server`, copies their keys, and rotates the keys. Never returns.
    /// `list_addresses` returns the peer addresses of the other nodes.
    pub async fn run_exchange(
        self: Arc<Self>,
        server: &PeerServer,
        peers: &PeerClient,
        list_addresses: impl Fn() -> Vec<String>,
    ) {
        let keys = self.clone();
        let handle_request = move |request: Bytes, responder: Responder| {
            let reply = keys.lock_current().encode_reply(request.as_chunks().0);
            responder.send_reply(reply.into());
        };
        server.register_handler(Service::Keys, Arc::new(handle_request));
        let succession_age_ms = rand::random_range(SUCCESSION_AGES_MS);
        let mut peer_count = INITIAL_PEER_COUNT;
        loop {
            let mut addresses = list_addresses();
            addresses.shuffle(&mut rand::rng());
            addresses.truncate(std::mem::replace(&mut peer_count, 1));
            let copies = addresses.iter().map(|address| self.copy_keys(peers, address));
            futures::future::join_all(copies).await;
            self.lock_current().create_key_if_due(succession_age_ms);
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
        }
    }

    async fn copy_keys(&self, peers: &PeerClient, address: &str) {
        let known_ids: Vec<_> =
            self.lock_current().keys.iter().flat_map(|key| get_key_id(&key.public_key)).collect();
        let (channel, start_time) = (peers.get_channel(address, Service::Keys, 0), Instant::now());
        if let Ok(reply) = channel.call_unary(known_ids.into(), EXCHANGE_TIMEOUT).await
            // A process that was paused may receive an outdated reply before its timeout.
            && start_time.elapsed() <= EXCHANGE_TIMEOUT
        {
            self.lock_current().merge_reply(&reply);
        }
    }
}

impl std::fmt::Debug for FirstFlightKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("FirstFlightKeys").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_millis(HOUR_MS);

    fn advance_clocks(ring: &mut KeyRing, elapsed: Duration) {
        let (now, wall_time) = ring.update_times;
        ring.advance_time(now + elapsed, wall_time + elapsed);
    }

    #[test]
    fn advertised_key_lasts_over_five_days_and_is_erased_within_seven() {
        let (mut ring, mut history) = (KeyRing::default(), Vec::new());
        for hour in 0..30 * 24_usize {
            ring.create_key_if_due(SUCCESSION_AGES_MS.start);
            history.push(ring.get_advertised_key().unwrap().public_key);
            let has_key = |age_hours| {
                let public_key = history[hour.checked_sub(age_hours)?];
                Some(ring.keys.iter().any(|key| key.public_key == public_key))
            };
            assert_ne!(has_key(5 * 24 + 22), Some(false));
            assert_ne!(has_key(7 * 24), Some(true));
            assert!(ring.keys.len() <= 8);
            advance_clocks(&mut ring, HOUR);
        }
    }

    #[test]
    fn wall_clock_can_only_increase_an_age_and_other_nodes_follow() {
        let (mut ring, mut other_ring) = (KeyRing::default(), KeyRing::default());
        ring.create_key_if_due(1);
        other_ring.merge_reply(&ring.encode_reply(&[]));
        let (now, wall_time) = ring.update_times;
        ring.advance_time(now + HOUR, wall_time - 100 * HOUR);
        ring.advance_time(now + HOUR, wall_time - 98 * HOUR);
        assert_eq!(ring.keys[0].age, 3 * HOUR);

        let known_ids = [get_key_id(&ring.keys[0].public_key)];
        ring.merge_reply(&other_ring.encode_reply(&known_ids));
        other_ring.merge_reply(&ring.encode_reply(&known_ids));
        assert_eq!([ring.keys[0].age, other_ring.keys[0].age], [3 * HOUR; 2]);
        let [secret, other_secret] =
            [&ring, &other_ring].map(|ring| ring.keys[0].private_key.secret_bytes());
        assert_eq!(secret, other_secret);
    }
}
