//! Gets the applied state from a peer, if a starting replica cannot load its snapshot.
//!
//! Any replica's applied state is committed. The receiver keeps its own log and snapshot, and only
//! skips applying the entries that the state covers.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::entry::{LogId, Snapshot};
use crate::era::get_era_start;
use crate::{Error, GroupHandle, GroupId, HostConfig, Network, NodeId};

/// The first byte of a request. No batch begins with it.
const REQUEST_TAG: u8 = 0x83;

#[derive(Serialize, Deserialize)]
pub(crate) struct StateRequest {
    pub group_id: GroupId,
    /// The asker's term. States of different eras may disagree.
    pub term: u64,
    /// The asker's log begins after this entry.
    pub min_log_id: LogId,
}

impl StateRequest {
    pub fn decode(request: &[u8]) -> Option<Self> {
        postcard::from_bytes(request.strip_prefix(&[REQUEST_TAG])?).ok()
    }

    /// Returns the state of the first of `peers` that has one.
    pub async fn fetch_state(
        &self,
        network: &dyn Network,
        config: &HostConfig,
        peers: BTreeSet<NodeId>,
    ) -> Option<Snapshot> {
        let request = Bytes::from(postcard::to_stdvec(&(REQUEST_TAG, self)).ok()?);
        let duration = config.get_transfer_timeout(config.max_command_bytes);
        for peer in peers {
            if let Ok(Ok(reply)) =
                timeout(duration, network.send_request(peer, request.clone())).await
                && let Ok(state) = postcard::from_bytes(&reply)
            {
                return Some(state);
            }
        }
        None
    }

    /// A larger state than a command would delay the heartbeats that share its connection.
    pub async fn build_reply(&self, group: &GroupHandle) -> Result<Bytes, Error> {
        let is_usable = |log_id: &LogId| {
            *log_id >= self.min_log_id && get_era_start(log_id.term) == get_era_start(self.term)
        };
        let state = group
            .replica
            .applied
            .export_state(is_usable, group.host.config.max_command_bytes)
            .await?;
        Ok(postcard::to_stdvec(&state).expect("a snapshot has a postcard encoding").into())
    }
}
