//! Gets the applied state from a peer, if a starting replica cannot load its snapshot.
//!
//! Any replica's applied state is committed. The receiver keeps its own log and snapshot, and only
//! skips applying the entries that the state covers.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use lazypage_format::{Input, encode_value};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::entry::{LogId, Snapshot};
use crate::era::get_era_start;
use crate::{Error, GroupHandle, GroupId, HostConfig, Network, NodeId};

/// The first byte of a request. No batch begins with it.
const REQUEST_TAG: u8 = 0x84;
/// The largest state, as a multiple of the largest command.
const MAX_PART_COUNT: usize = 16;

/// The one state that a host is sending in parts, with the checksum that identifies it.
pub(crate) type LargeState = Mutex<Option<(u32, Bytes)>>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StateRequest {
    pub group_id: GroupId,
    /// The asker's term. States of different eras may disagree.
    pub term: u64,
    /// The asker's log begins after this entry.
    pub min_log_id: LogId,
    /// The checksum of the state whose next part is requested, and that part's offset.
    pub continuation: Option<(u32, usize)>,
}

/// A part of an encoded [`Snapshot`]. One that is larger than a command would delay the heartbeats
/// that share its connection.
#[derive(Serialize, Deserialize)]
struct StatePart<'a> {
    checksum: u32,
    is_last: bool,
    bytes: &'a [u8],
}

fn encode_state(state: Snapshot) -> (u32, Bytes) {
    let bytes = encode_value(&state);
    (crc32c::crc32c(&bytes), bytes.into())
}

impl StateRequest {
    pub fn decode(request: &[u8]) -> Option<Self> {
        Input::Message.decode_value(request.strip_prefix(&[REQUEST_TAG])?).ok()
    }

    /// Returns the state of the first of `peers` that has one.
    pub async fn fetch_state(
        &self,
        network: &dyn Network,
        config: &HostConfig,
        peers: BTreeSet<NodeId>,
    ) -> Option<Snapshot> {
        for peer in peers {
            if let Some(state) = self.fetch_parts(network, config, peer).await {
                return Some(state);
            }
        }
        None
    }

    async fn fetch_parts(
        mut self,
        network: &dyn Network,
        config: &HostConfig,
        peer: NodeId,
    ) -> Option<Snapshot> {
        let (duration, mut state) =
            (config.get_transfer_timeout(config.max_command_bytes), Vec::new());
        for _ in 0..=MAX_PART_COUNT {
            let request = [vec![REQUEST_TAG], encode_value(&self)].concat().into();
            let reply = timeout(duration, network.send_request(peer, request)).await.ok()?.ok()?;
            let StatePart { checksum, is_last, bytes } =
                Input::Message.decode_value(&reply).ok()?;
            state.extend_from_slice(bytes);
            if is_last {
                return Input::Record.decode_value(&state).ok();
            }
            self.continuation = Some((checksum, state.len()));
        }
        None
    }

    pub async fn build_reply(
        &self,
        group: &GroupHandle,
        large_state: Arc<LargeState>,
    ) -> Result<Bytes, Error> {
        let ((checksum, state), offset) = match self.continuation {
            None => (self.export_state(group, &large_state).await?, 0),
            Some((checksum, offset)) => {
                let state = large_state.lock().await.clone();
                let state = state.filter(|it| it.0 == checksum && offset < it.1.len());
                (state.ok_or_else(|| Error::Refused("the state has expired".into()))?, offset)
            }
        };
        let end = state.len().min(offset + group.host.config.max_command_bytes);
        let part = StatePart { checksum, is_last: end == state.len(), bytes: &state[offset..end] };
        if part.is_last && offset > 0 {
            large_state.lock().await.take_if(|it| it.0 == checksum);
        }
        Ok(encode_value(&part).into())
    }

    async fn export_state(
        &self,
        group: &GroupHandle,
        large_state: &Arc<LargeState>,
    ) -> Result<(u32, Bytes), Error> {
        let is_usable = |log_id: &LogId| {
            *log_id >= self.min_log_id && get_era_start(log_id.term) == get_era_start(self.term)
        };
        let (applied, config) = (&group.replica.applied, &group.host.config);
        let error = match applied.export_state(is_usable, config.max_command_bytes / 2).await {
            Ok(state) => return Ok(encode_state(state)),
            Err(error) => error,
        };
        let mut slot = large_state.try_lock().ok().filter(|slot| slot.is_none()).ok_or(error)?;
        let max_bytes = config.max_command_bytes * MAX_PART_COUNT;
        let (checksum, state) = encode_state(applied.export_state(is_usable, max_bytes).await?);
        let (large_state, duration) =
            (large_state.clone(), config.get_transfer_timeout(state.len()));
        tokio::spawn(async move {
            sleep(duration).await;
            large_state.lock().await.take_if(|it| it.0 == checksum);
        });
        Ok(slot.insert((checksum, state)).clone())
    }
}
