//! What a client knows about a cluster before it connects. None of it is secret, and a wrong route
//! or time costs only speed. The server key must be as authentic as `ca`.

use std::time::{SystemTime, UNIX_EPOCH};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lazypage_core::format::{Input, Optional, encode_value};
use lazypage_core::page::compute_checksum;
use lazypage_core::{Digest, Result, error};
use serde::{Deserialize, Serialize};

use crate::first_flight::{KEY_LIFETIME, MAX_AGE_ERROR, ServerKey};

const FORMAT_VERSION: u8 = 4;

/// Identifies an endpoint by its `host:port` text, without revealing it.
pub(crate) type EndpointHash = u32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hints {
    /// The digest of the `ca` under which a client has learned these hints. A node sets none.
    pub ca_digest: Option<Digest>,
    pub key: Option<DatedKey>,
    pub rtt_ms: Option<u32>,
    /// For each shard, its leader and the node that would succeed it, as far as they are known.
    pub shard_leaders: Vec<Vec<EndpointHash>>,
    /// The leaders of single volumes, by [`hash_volume_name`].
    pub volume_leaders: Vec<(u64, EndpointHash)>,
    /// The nodes that would succeed them.
    #[serde(with = "Optional::<5>")]
    pub volume_successors: Vec<(u64, EndpointHash)>,
}

/// A server key and its creation time by the local clock, whose error therefore cancels out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatedKey {
    pub public_key: [u8; 32],
    pub creation_unix_ms: i64,
}

fn convert_to_unix_ms(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

impl DatedKey {
    pub fn new(key: ServerKey, now: SystemTime) -> Self {
        let creation_unix_ms = convert_to_unix_ms(now).saturating_sub_unsigned(key.age_ms);
        Self { public_key: key.public_key, creation_unix_ms }
    }

    /// Returns the key with its age, unless no node can accept it at `now`.
    pub fn get_usable_key(&self, now: SystemTime) -> Option<ServerKey> {
        let age_ms = convert_to_unix_ms(now).saturating_sub(self.creation_unix_ms);
        let usable_ages_ms = -(MAX_AGE_ERROR.as_millis() as i64)..KEY_LIFETIME.as_millis() as i64;
        let key = ServerKey { public_key: self.public_key, age_ms: age_ms.max(0) as u64 };
        usable_ages_ms.contains(&age_ms).then_some(key)
    }
}

impl Hints {
    pub fn encode_bytes(&self) -> Vec<u8> {
        [vec![FORMAT_VERSION], encode_value(self)].concat()
    }

    pub fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        Input::Message.decode_value(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
    }

    #[cfg(feature = "server")]
    pub fn encode_text(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(self.encode_bytes())
    }

    /// Parses the `hints` of a configuration, which may be empty.
    pub fn parse_text(text: &str) -> Result<Self> {
        let hints = match BASE64_URL_SAFE_NO_PAD.decode(text.trim_ascii()) {
            Ok(bytes) if bytes.is_empty() => Some(Self::default()),
            result => result.ok().and_then(|bytes| Self::decode_bytes(&bytes)),
        };
        hints.ok_or_else(|| {
            let path = crate::get_hints_path();
            error!(InvalidArgument, "`hints` is invalid; expected a node's reply to GET {path}")
        })
    }
}

/// Returns the value by which hints and `Route` frames name `endpoint`.
pub fn hash_endpoint(endpoint: &str) -> EndpointHash {
    compute_checksum(endpoint.as_bytes()) as EndpointHash
}

pub(crate) fn hash_volume_name(volume_name: &str) -> u64 {
    compute_checksum(volume_name.as_bytes())
}

/// Returns the shard that owns the volume name. This mapping is part of the stored format.
pub fn find_shard_id(volume_name: &str, shard_count: u32) -> u32 {
    (hash_volume_name(volume_name) % u64::from(shard_count)) as u32
}
