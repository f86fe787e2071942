//! Lets followers answer the prefetches of a busy volume (journal/decisions/follower-offload.md).
//!
//! The leader makes every check and chooses the snapshot, as for any request. The follower only runs
//! the scripts and encodes the pages, once it has applied a snapshot with the same hash.
//!
//! Invariant: the device gets a follower's whole reply or no part of it. After any failure or
//! [`CALL_TIMEOUT`], the leader answers the prefetch itself.

mod follower;
mod policy;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use lazypage_consensus::NodeId;
use lazypage_core::{
    Access, Lsn, Result, VolumeId, error,
    format::{Input, append_value},
    page::compute_checksum,
    wire::{Prefetch, SnapshotInfo},
};
use lazypage_shard::SnapshotView;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

pub use self::follower::serve_offloaded_prefetch;
use self::policy::{CallResult, OffloadPolicy, Target};
use crate::{context::Context, node::Node, routing::encode_offload_header, test_hooks::TestHooks};

/// The cluster version from which every node decodes an [`OffloadRequest`].
const MIN_CLUSTER_VERSION: u32 = 5;
/// The most latency that a failed follower adds to a request.
const CALL_TIMEOUT: Duration = Duration::from_millis(250);
/// A reply is buffered whole. A larger one is the leader's to stream.
const MAX_REPLY_BYTES: usize = 512 << 10;
/// A prefetch that names more pages is a scan, whose reply would be too large.
const MAX_REQUESTED_PAGE_COUNT: u64 = 128;
/// Offloaded prefetches have their own connection, so that they delay no forwarded request.
const LANE: u8 = 2;
/// A node is saturated if [`MIN_DELAYED_COUNT`] requests of a period wait this long for their volume's permits.
const MIN_START_DELAY: Duration = Duration::from_millis(50);
const MIN_DELAYED_COUNT: u32 = 25;

#[derive(Serialize, Deserialize)]
struct OffloadRequest {
    /// The leader has checked that `device` may read it.
    snapshot: SnapshotInfo,
    device: String,
    access: Access,
    /// The only snapshots that deltas may be based on. The follower may not have applied an expiry,
    /// a purge or a revocation that excludes another.
    base_lsns: Vec<Lsn>,
    refreshed_lsn: Option<Lsn>,
    prefetch: Prefetch,
}

#[derive(Serialize, Deserialize)]
struct OffloadReply {
    frames: Bytes,
    /// The follower's load, from 0 to 1.
    load: f64,
}

/// The offload state of a node.
pub struct Offloader {
    policy: Arc<Mutex<OffloadPolicy>>,
    /// The start of the current period, and the processors' busy time then.
    period_start: Mutex<Option<(Instant, Duration)>>,
    /// The requests of the current period that have started after [`MIN_START_DELAY`].
    delayed_count: AtomicU32,
    is_forced: AtomicBool,
}

impl Default for Offloader {
    fn default() -> Self {
        let is_forced = TestHooks::from_environment().is_some_and(|it| it.is_offload_forced());
        Self {
            policy: Arc::default(),
            period_start: Mutex::default(),
            delayed_count: AtomicU32::default(),
            is_forced: is_forced.into(),
        }
    }
}

impl Offloader {
    /// Notes that a request, which has waited since `arrival_time`, has got its first permit.
    pub fn record_start(&self, arrival_time: Instant) {
        if arrival_time.elapsed() >= MIN_START_DELAY {
            self.delayed_count.fetch_add(1, Relaxed);
        }
    }

    /// Ends a period of the policy. `busy_time` is cumulative.
    pub fn run_maintenance(&self, busy_time: Duration, is_saturated: bool) {
        let now = Instant::now();
        let period_start = self.period_start.lock().replace((now, busy_time));
        let Some((start_time, initial_busy_time)) = period_start.filter(|it| it.0 < now) else {
            return;
        };
        let duration = now - start_time;
        let utilization = busy_time.saturating_sub(initial_busy_time).div_duration_f64(duration);
        let has_queue = self.delayed_count.swap(0, Relaxed) >= MIN_DELAYED_COUNT;
        // A saturated node can have idle processors.
        let load = if is_saturated || has_queue { 1.0 } else { utilization.min(1.0) };
        self.policy.lock().finish_period(load, duration);
        // A dashboard needs the series before their first increment.
        ["served", "failed"].into_iter().for_each(|result| count_calls(result, 0));
    }

    fn get_load(&self) -> f64 {
        self.policy.lock().get_load()
    }
}

impl Node {
    /// Makes this node offload the prefetches of all volumes at any load. It is for tests.
    pub fn force_offload(&self) {
        self.offloader.is_forced.store(true, Relaxed);
    }
}

fn count_calls(result: &'static str, call_count: u64) {
    metrics::counter!("lazypage_offloaded_prefetches_total", "result" => result)
        .increment(call_count);
}

/// Reports the end of a call to the policy when it is dropped.
struct CallGuard {
    policy: Arc<Mutex<OffloadPolicy>>,
    volume_id: VolumeId,
    node_id: NodeId,
    result: CallResult,
}

impl CallGuard {
    fn finish_call(mut self, reply: Result<OffloadReply>) -> Option<Bytes> {
        self.result = match &reply {
            Ok(reply) => CallResult::Served { follower_load: reply.load },
            Err(error) => {
                tracing::debug!(node_id = self.node_id, %error, "an offloaded prefetch failed");
                CallResult::Failed
            }
        };
        reply.ok().map(|reply| reply.frames)
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.policy.lock().finish_call(self.volume_id, self.node_id, self.result, Instant::now());
    }
}

/// Returns the follower that is to answer `prefetch`, if any.
pub fn choose_target(
    context: &Context<'_>,
    volume_id: VolumeId,
    prefetch: &Prefetch,
) -> Option<Target> {
    let Context { node, shard, claims, .. } = *context;
    let (policy, is_forced) = (&node.offloader.policy, node.offloader.is_forced.load(Relaxed));
    // Without a script, a hop costs as much as the prefetch.
    let is_candidate = || {
        !prefetch.scripts.is_empty()
            && prefetch.pages.len() <= MAX_REQUESTED_PAGE_COUNT
            && policy.lock().record_prefetch(volume_id)
    };
    if !(is_forced || is_candidate()) || !shard.has_cluster_version(MIN_CLUSTER_VERSION) {
        return None;
    }
    let status = Some(shard.get_status()).filter(|status| status.is_serving)?;
    let follower_ids =
        Vec::from_iter(status.membership.voters.into_iter().filter(|id| *id != node.id));
    let device_fraction = f64::from(compute_checksum(claims.device.as_bytes()) as u16) / 65_536.0;
    if is_forced {
        let node_id = *follower_ids.get((device_fraction * follower_ids.len() as f64) as usize)?;
        return Some(Target { node_id, is_probe: false });
    }
    policy.lock().start_call(volume_id, &follower_ids, device_fraction, Instant::now())
}

/// Returns the frames with which `target` has answered `prefetch`, which is left unchanged. On `None`,
/// the caller must answer it.
pub async fn offload_prefetch(
    context: &Context<'_>,
    target: Target,
    view: &SnapshotView,
    prefetch: &mut Prefetch,
    refreshed_lsn: Option<Lsn>,
) -> Option<Bytes> {
    let Context { node, shard, claims, .. } = *context;
    let (snapshot, Target { node_id, is_probe }) = (view.get_info(), target);
    let (policy, volume_id) = (node.offloader.policy.clone(), snapshot.volume_id);
    let guard = CallGuard { policy, volume_id, node_id, result: CallResult::Cancelled };
    let restricted_device = (!context.may_read_history()).then_some(claims.device.as_str());
    let held_lsns = prefetch.held.iter().map(|held| held.lsn);
    let request = OffloadRequest {
        snapshot,
        device: claims.device.clone(),
        access: claims.access,
        base_lsns: shard.select_readable_lsns(volume_id, restricted_device, held_lsns),
        refreshed_lsn,
        prefetch: std::mem::take(prefetch),
    };
    let mut message = encode_offload_header(shard.get_group().get_group_id());
    append_value(&mut message, &request);
    *prefetch = request.prefetch;

    let address = node.topology.directory.get_address(node_id)?;
    let replies = node.forwarder.forward_message(&address, LANE, message.into());
    let receive_reply = async move {
        let reply = timeout(CALL_TIMEOUT, async { replies.ok()?.next().await?.ok() }).await;
        let reply = reply.ok().flatten().ok_or_else(|| error!(Unavailable, "no reply"))?;
        Input::Message
            .decode_value(&reply)
            .map_err(|cause| error!(Internal, "cannot decode the reply: {cause}"))?
    };
    let call = async move { guard.finish_call(receive_reply.await) };
    if is_probe {
        tokio::spawn(call);
        return None;
    }
    let frames = call.await;
    count_calls(if frames.is_some() { "served" } else { "failed" }, 1);
    frames
}
