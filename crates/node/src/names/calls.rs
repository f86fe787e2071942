//! The requests about names that one shard's leader sends to another's. No device can send one.
//!
//! Each is idempotent. The reply is one encoded result, or no message if the receiver does not lead.

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture};
use lazypage_core::{
    Digest, Result, TransactionId, VolumeId, error,
    format::{Input, Optional, encode_value},
    wire::DeletedVolume,
};
use lazypage_shard::{Delegation, NameClaim, NameHolder, RetiredName, Shard};
use lazypage_transport::server::FrameSink;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{delegate_name, lost_forks, repair};
use crate::{node::Node, routing::encode_name_request};

/// Includes the wait for a leader, and that leader's own call to a third shard.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A request to the leader of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NameRequest {
    /// To the home shard. Replies `delegation` and `name_use`.
    ReadDelegation(String),
    /// To the home shard. Fails with `VolumeExists` if a volume of another shard has the name.
    /// Replies `name_use`.
    Delegate { name: String, holder: u32 },
    /// Tells the home shard that `shard_id` has forks of `names`. Replies `holders`.
    Register { shard_id: u32, names: Vec<String> },
    /// Replies `fork_names` and `deleted_volumes` for one name.
    ListVolumes(String),
    /// Replies `fork_names` for these names.
    ListForkNames(Vec<String>),
    /// Raises the name fence, and then acts like `ListForkNames`.
    Release(Vec<String>),
    /// Registers the shard's forks now.
    Repair,
    /// To the home shard, before a volume gives up the name.
    Retire { name: String, retired_name: RetiredName },
    /// Replies `deleted_names`.
    ListDeletedNames,
    /// See [`Shard::adopt_deleted_names`].
    AdoptDeletedNames(Vec<Digest>),
    /// Replies `name_holder`.
    FindHolder(String),
    /// Deletes this volume, whose name a recovery has also given to a later one.
    DeleteNamesake(VolumeId),
    /// Fails with `VolumeExists` if the shard has yet to adopt a fork with the name, and registers an
    /// adopted one. Replies `registered_generation`.
    CheckLostFork(Option<String>),
    /// Replies `commit_time_ms`, if the write has committed on a deleted volume with the name.
    FindDeletedCommit(String, TransactionId),
}

/// The fields that its [`NameRequest`] does not mention are empty.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NameReply {
    pub delegation: Delegation,
    /// In the order of the request's names.
    pub holders: Vec<Option<u32>>,
    /// See [`Shard::list_fork_names`].
    pub fork_names: BTreeMap<String, Option<VolumeId>>,
    pub deleted_volumes: Vec<DeletedVolume>,
    #[serde(with = "Optional::<4>")]
    pub name_use: NameClaim,
    /// See [`Shard::list_deleted_names`].
    pub deleted_names: Vec<Digest>,
    pub name_holder: Option<NameHolder>,
    /// See [`lost_forks::RegisteredGenerations`].
    pub registered_generation: Option<u32>,
    /// The Unix time of the earliest such commit.
    pub commit_time_ms: Option<u64>,
}

fn find_led_shard(node: &Node, shard_id: u32) -> Option<Shard> {
    let shard = node.topology.get_shard(shard_id)?;
    (shard.get_status().is_serving && !shard.is_unverified()).then_some(shard)
}

/// Has the leader of `shard_id` run `request`.
pub fn call_shard(
    node: &Node,
    shard_id: u32,
    request: NameRequest,
) -> BoxFuture<'_, Result<NameReply>> {
    let call = async move {
        loop {
            if let Some(shard) = find_led_shard(node, shard_id) {
                return run_request(node, &shard, request).await;
            }
            node.topology.refresh_leader_hint(shard_id);
            for leader in node.topology.list_leader_candidates(shard_id) {
                let message = encode_name_request(shard_id, request.clone());
                if leader.id != node.id
                    && let Ok(mut replies) = node.forwarder.forward_message(&leader, 0, message)
                    && let Some(Ok(reply)) = replies.next().await
                {
                    return Input::Message.decode_value(&reply).map_err(|cause| {
                        error!(Internal, "cannot decode the reply of {}: {cause}", leader.name)
                    })?;
                }
            }
            sleep(LEADER_POLL_INTERVAL).await;
        }
    };
    let describe_timeout = move |_| error!(Unavailable, "no leader of shard {shard_id} answered");
    timeout(CALL_TIMEOUT, call).map(move |result| result.map_err(describe_timeout)?).boxed()
}

/// Serves a request of another node.
pub async fn serve_name_request(
    node: &Node,
    shard_id: u32,
    request: NameRequest,
    sink: &FrameSink,
) {
    if let Some(shard) = find_led_shard(node, shard_id) {
        let result = run_request(node, &shard, request).await;
        _ = sink.send_encoded(encode_value(&result).into()).await;
    }
}

async fn run_request(node: &Node, shard: &Shard, request: NameRequest) -> Result<NameReply> {
    let select_fork_names = |names: &[String]| {
        let mut fork_names = shard.list_fork_names();
        names.iter().filter_map(|name| fork_names.remove_entry(name)).collect()
    };
    shard.read_barrier().await?;
    let mut reply = NameReply::default();
    match request {
        NameRequest::ReadDelegation(name) => {
            reply.delegation = shard.get_delegation(&name);
            reply.name_use = shard.describe_name_use(&name);
        }
        NameRequest::Delegate { name, holder } => {
            delegate_name(node, shard, &name, Some(holder)).await?;
            reply.name_use = shard.describe_name_use(&name);
        }
        NameRequest::Register { shard_id, names } => {
            reply.holders = repair::register_names(shard, shard_id, &names).await?;
        }
        NameRequest::ListVolumes(name) => {
            reply.deleted_volumes = shard.list_deleted_volumes()?;
            reply.deleted_volumes.retain(|volume| volume.info.name == name);
            reply.fork_names = select_fork_names(&[name]);
        }
        NameRequest::ListForkNames(names) => reply.fork_names = select_fork_names(&names),
        NameRequest::Release(names) => {
            shard.raise_name_fence().await?;
            reply.fork_names = select_fork_names(&names);
        }
        NameRequest::Retire { name, retired_name } => {
            shard.retire_name(&name, retired_name).await?
        }
        NameRequest::ListDeletedNames => reply.deleted_names = shard.list_deleted_names(),
        NameRequest::AdoptDeletedNames(digests) => shard.adopt_deleted_names(digests).await?,
        NameRequest::FindHolder(name) => reply.name_holder = shard.find_name_holder(&name),
        NameRequest::DeleteNamesake(id) => {
            repair::delete_namesake(shard, id, shard.get_name_fence()).await?
        }
        NameRequest::FindDeletedCommit(name, id) => {
            let commits = Box::pin(shard.list_deleted_commits(&name, id)).await?;
            reply.commit_time_ms = commits.iter().map(|(_, record)| record.time_ms).min();
        }
        NameRequest::Repair => Box::pin(lost_forks::register_all_forks(node, shard)).await?,
        NameRequest::CheckLostFork(name) => {
            let generation = node.registered_generations.get_generation(shard.get_id());
            if let Some(name) = name {
                Box::pin(lost_forks::check_lost_fork(node, shard, &name)).await?;
            }
            reply.registered_generation = generation;
        }
    }
    Ok(reply)
}
