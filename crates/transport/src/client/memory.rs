//! What a client remembers between connections, and exports as [`Hints`]. No I/O or clock.

use std::collections::BTreeMap;
use std::time::Duration;

use lazypage_core::Digest;

use crate::hints::{DatedKey, EndpointHash, Hints, find_shard_id, hash_endpoint, hash_volume_name};

const MAX_VOLUME_COUNT: usize = 256;
/// A smaller correction of a key's creation time is not worth a write of the exported hints.
const MIN_TIME_CORRECTION_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct ClusterMemory {
    ca_digest: Digest,
    /// By endpoint index.
    endpoint_hashes: Vec<EndpointHash>,
    key: Option<DatedKey>,
    /// A handshake has provided `key`, so no stored one is better.
    is_key_confirmed: bool,
    /// The round-trip time of the latest handshake, unless its connection has had much shorter ones.
    rtt: Option<Duration>,
    /// Ignores small changes of `rtt`.
    exported_rtt_ms: Option<u32>,
    /// Endpoint indexes.
    shard_leaders: Vec<Vec<usize>>,
    volume_leaders: BTreeMap<u64, usize>,
    volume_successors: BTreeMap<u64, usize>,
}

impl ClusterMemory {
    /// `configured` are the hints of the configuration.
    pub fn new(ca: &str, endpoints: &[String], configured: Hints) -> Self {
        let mut memory = Self {
            ca_digest: Digest::hash_bytes(ca.as_bytes()),
            endpoint_hashes: endpoints.iter().map(|endpoint| hash_endpoint(endpoint)).collect(),
            key: configured.key,
            ..Self::default()
        };
        memory.set_shard_leaders(&configured.shard_leaders);
        memory
    }

    fn set_shard_leaders(&mut self, shard_leaders: &[Vec<EndpointHash>]) {
        let find_endpoints = |hashes: &Vec<EndpointHash>| {
            hashes.iter().filter_map(|&hash| self.find_endpoint(hash)).collect()
        };
        self.shard_leaders = shard_leaders.iter().map(find_endpoints).collect();
    }

    /// Returns the leaders of the shards that hold a volume in use, and none for the others.
    fn export_shard_leaders(&self) -> Vec<Vec<EndpointHash>> {
        let mut exported = vec![Vec::new(); self.shard_leaders.len()];
        let shard_count = exported.len() as u64;
        for shard_id in self.volume_leaders.keys().filter_map(|hash| hash.checked_rem(shard_count))
        {
            let leaders = self.shard_leaders[shard_id as usize].iter();
            exported[shard_id as usize] =
                leaders.map(|&index| self.endpoint_hashes[index]).collect();
        }
        exported
    }

    fn find_endpoint(&self, hash: EndpointHash) -> Option<usize> {
        self.endpoint_hashes.iter().position(|&candidate| candidate == hash)
    }

    pub fn export_hints(&self) -> Hints {
        let convert_leader =
            |(&volume, &index): (&u64, &usize)| (volume, self.endpoint_hashes[index]);
        Hints {
            ca_digest: Some(self.ca_digest),
            key: self.key,
            rtt_ms: self.exported_rtt_ms,
            shard_leaders: self.export_shard_leaders(),
            volume_leaders: self.volume_leaders.iter().map(convert_leader).collect(),
            volume_successors: self.volume_successors.iter().map(convert_leader).collect(),
        }
    }

    /// Adopts what is not known better. A key that was learned under another `ca` is not trusted.
    pub fn import_hints(&mut self, hints: Hints) {
        if hints.ca_digest != Some(self.ca_digest) {
            return;
        }
        // Of two copies of one key, the stored one is dated by this device's clock.
        let is_better = |key: &DatedKey| {
            self.key.is_none_or(|own| {
                own.public_key == key.public_key || own.creation_unix_ms < key.creation_unix_ms
            })
        };
        self.key = hints.key.filter(|key| !self.is_key_confirmed && is_better(key)).or(self.key);
        if let (None, Some(rtt_ms)) = (self.rtt, hints.rtt_ms) {
            self.record_rtt(Duration::from_millis(rtt_ms.min(u16::MAX.into()).into()));
        }
        if self.shard_leaders.is_empty() {
            self.set_shard_leaders(&hints.shard_leaders);
        }
        for (stored, known) in [
            (hints.volume_leaders, &mut self.volume_leaders),
            (hints.volume_successors, &mut self.volume_successors),
        ] {
            for (volume, hash) in stored {
                if let Some(index) = self.endpoint_hashes.iter().position(|own| *own == hash)
                    && known.len() < MAX_VOLUME_COUNT
                {
                    known.entry(volume).or_insert(index);
                }
            }
        }
    }

    pub fn get_key(&self) -> Option<DatedKey> {
        self.key
    }

    pub fn record_key(&mut self, key: DatedKey) {
        let is_unchanged = self.key.is_some_and(|own| {
            own.public_key == key.public_key
                && own.creation_unix_ms.abs_diff(key.creation_unix_ms) < MIN_TIME_CORRECTION_MS
        });
        if !is_unchanged {
            self.key = Some(key);
        }
        self.is_key_confirmed = true;
    }

    pub fn get_rtt(&self) -> Option<Duration> {
        self.rtt
    }

    pub fn record_rtt(&mut self, rtt: Duration) {
        self.rtt = Some(rtt);
        let rtt_ms = rtt.as_millis() as u32;
        // An underestimate causes needless hedges, so it is corrected sooner.
        self.exported_rtt_ms
            .take_if(|old| rtt_ms > *old + *old / 16 + 10 || rtt_ms + 10 < *old * 3 / 4);
        self.exported_rtt_ms.get_or_insert(rtt_ms);
    }

    /// Corrects the round-trip time of a handshake that lost a datagram, which would delay the next
    /// wake's hedge. The margin covers the transmission of a handshake's larger datagrams.
    pub fn limit_rtt(&mut self, min_rtt: Duration) {
        let limit = min_rtt * 6 / 5;
        if self.rtt.is_some_and(|rtt| rtt > limit) {
            self.record_rtt(limit);
        }
    }

    /// Returns the endpoints that may lead `volume` now or after a failure, the most likely first.
    pub fn list_leaders(&self, volume: &str) -> Vec<usize> {
        let shard_count = u32::try_from(self.shard_leaders.len()).ok().filter(|&count| count > 0);
        let shard_leaders =
            shard_count.map(|count| &self.shard_leaders[find_shard_id(volume, count) as usize]);
        let hash = hash_volume_name(volume);
        let learned = [&self.volume_leaders, &self.volume_successors].map(|map| map.get(&hash));
        learned.into_iter().flatten().chain(shard_leaders.into_iter().flatten()).copied().collect()
    }

    /// Ignores a `successor_hash` that is not that of a configured endpoint.
    pub fn record_successor(&mut self, volume: &str, successor_hash: EndpointHash) {
        if self.volume_successors.len() >= MAX_VOLUME_COUNT {
            self.volume_successors.clear();
        }
        if let Some(index) = self.find_endpoint(successor_hash) {
            self.volume_successors.insert(hash_volume_name(volume), index);
        }
    }

    pub fn record_leader(&mut self, volume: &str, endpoint_index: usize) {
        if self.volume_leaders.len() >= MAX_VOLUME_COUNT {
            self.volume_leaders.clear();
        }
        self.volume_leaders.insert(hash_volume_name(volume), endpoint_index);
    }

    /// Assumes that a node which has answered for `volume` leads it, unless one was named.
    pub fn record_answer(&mut self, volume: &str, endpoint_index: usize) {
        if !self.volume_leaders.contains_key(&hash_volume_name(volume)) {
            self.record_leader(volume, endpoint_index);
        }
    }

    /// Prefers other endpoints to one that has failed.
    pub fn demote_leader(&mut self, endpoint_index: usize) {
        self.volume_leaders.retain(|_, index| *index != endpoint_index);
        self.volume_successors.retain(|_, index| *index != endpoint_index);
        // A node that is back will probably lead again, or succeed the one that has replaced it.
        for leaders in &mut self.shard_leaders {
            leaders.sort_by_key(|index| *index == endpoint_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_inflated_round_trip_time_is_limited() {
        for (handshake_ms, expected_ms) in [(350, 350), (900, 360)] {
            let mut memory = ClusterMemory::default();
            memory.record_rtt(Duration::from_millis(handshake_ms));
            memory.limit_rtt(Duration::from_millis(300));
            assert_eq!(memory.export_hints().rtt_ms, Some(expected_ms));
        }
    }

    #[test]
    fn stored_hints_name_the_successor_from_a_reply() {
        let endpoints = ["a:1", "b:1", "c:1"].map(String::from);
        let mut memory = ClusterMemory::new("ca", &endpoints, Hints::default());
        memory.record_answer("jobs", 2);
        for successor in ["b:1", "unlisted:1"] {
            memory.record_successor("jobs", hash_endpoint(successor));
        }
        let mut restarted = ClusterMemory::new("ca", &endpoints, Hints::default());
        restarted.import_hints(Hints::decode_bytes(&memory.export_hints().encode_bytes()).unwrap());
        assert_eq!(restarted.list_leaders("jobs"), [2, 1]);
        restarted.demote_leader(2);
        assert_eq!(restarted.list_leaders("jobs"), [1]);
    }

    #[test]
    fn stored_hints_name_the_successor_of_a_volume_in_use() {
        let endpoints = ["a:1", "b:1", "c:1"].map(String::from);
        let shard_leaders = vec![vec![hash_endpoint("c:1"), hash_endpoint("b:1")]; 8];
        let mut memory =
            ClusterMemory::new("ca", &endpoints, Hints { shard_leaders, ..Hints::default() });
        memory.record_answer("jobs", 2);
        let mut restarted = ClusterMemory::new("ca", &endpoints, Hints::default());
        restarted.import_hints(memory.export_hints());
        restarted.demote_leader(2);
        assert_eq!(restarted.list_leaders("jobs"), [1, 2]);
    }
}
