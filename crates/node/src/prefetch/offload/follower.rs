//! Answers a prefetch that the leader has offloaded.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lazypage_core::{
    Result, bail, count_message_bytes, error,
    format::{Input, encode_value},
    limits::{MAX_LIST_EXPANSION, check_limit},
    page::compute_checksum,
    wire::{Operation, VolumeRef},
};
use lazypage_transport::{server::FrameSink, token::Claims};
use tokio::time::timeout;

use super::{CALL_TIMEOUT, MAX_REPLY_BYTES, OffloadReply, OffloadRequest};
use crate::{
    context::Context, node::Node, prefetch::answer_prefetch, race::race_futures,
    request::check_claims, routing::is_current_follower,
};

/// The leader cancels its call before this, unless it has failed.
const SERVING_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(2);

/// Sends one encoded result for `message`, which is an [`OffloadRequest`].
pub async fn serve_offloaded_prefetch(
    node: &Node,
    shard_id: u32,
    message: &[u8],
    sink: &FrameSink,
) {
    let work = timeout(SERVING_TIMEOUT, create_reply(node, shard_id, message)).map(Result::ok);
    if let Some(result) = race_futures(work, sink.wait_for_cancellation().map(|()| None)).await {
        _ = sink.send_encoded(encode_value(&result).into()).await;
    }
}

async fn create_reply(node: &Node, shard_id: u32, message: &[u8]) -> Result<OffloadReply> {
    let request = Input::Message
        .decode_value(message)
        .map_err(|cause| error!(Internal, "cannot decode an offloaded prefetch: {cause}"))?;
    let OffloadRequest { snapshot, device, access, base_lsns, refreshed_lsn, prefetch } = request;
    let shard = (node.topology.get_shard(shard_id))
        .filter(|shard| node.topology.knows_revocations() && !shard.is_unverified())
        .filter(|shard| is_current_follower(node, shard))
        .ok_or_else(|| error!(Unavailable, "{} serves no read of shard {shard_id}", node.name))?;
    let claims = Claims {
        device,
        access,
        volumes: Vec::new(),
        expiry_unix_s: 0,
        tables: None,
        audiences: Vec::new(),
        issue_time_ms: None,
    };
    check_claims(node, &claims)?;
    let view = shard.open_snapshot(snapshot.volume_id, snapshot.id.lsn).await?;
    if view.get_info() != snapshot {
        bail!(Unavailable, "snapshot {} of {} is not the leader's", snapshot.id.lsn, node.name);
    }
    let name = shard.get_volume_name(snapshot.volume_id)?;
    let memory = Arc::new(node.memory.create_reservation(compute_checksum(name.as_bytes())));
    memory.add_bytes(count_message_bytes(&prefetch).saturating_mul(MAX_LIST_EXPANSION))?;

    let volume = VolumeRef { name, id: Some(snapshot.volume_id) };
    let operation = Operation::Fetch { lsn: None, prefetch: Default::default() };
    let scheduled = node.admission.schedule_request(&volume, &operation, None);
    let (sink, mut receiver) = FrameSink::create_channel();
    let (shard, claims, memory) = (&shard, &claims, &memory);
    let answer = async move {
        let state = &Default::default();
        let context = Context { node, shard, claims, sink: &sink, memory, state };
        let answer = answer_prefetch(&context, &view, prefetch, refreshed_lsn, Some(&base_lsns));
        context.run_with_progress(answer.boxed(), scheduled).await
    };
    let collect_frames = async {
        let mut frames = Vec::new();
        while let Some(bytes) = receiver.recv().await {
            frames.extend_from_slice(&bytes);
            check_limit("the size of an offloaded reply", frames.len(), MAX_REPLY_BYTES)?;
        }
        Ok(Bytes::from(frames))
    };
    let ((), frames) = futures::future::try_join(answer, collect_frames).await?;
    Ok(OffloadReply { frames, load: node.offloader.get_load() })
}
