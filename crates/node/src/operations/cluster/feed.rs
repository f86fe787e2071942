//! Sends a consumer's read or acknowledgement to all shards. A shard that fails does not stop the others.

use futures::{Stream, StreamExt, stream};
use lazypage_core::{
    ErrorKind, Result,
    wire::{AdminReply, Frame},
};
use lazypage_transport::server::FrameSink;

use super::{SHARDS_IN_FLIGHT, collect_shard_replies};
use crate::{node::Node, operations::feed::select_error, request::AuthorizedRequest};

/// Returns the replies and the result of each shard, in the order of their completion.
fn request_all_shards(
    node: &Node,
    request: &AuthorizedRequest,
) -> impl Stream<Item = (Vec<AdminReply>, Result<()>)> {
    stream::iter(0..node.topology.get_shard_count())
        .map(|shard_id| collect_shard_replies(node, shard_id, request))
        .buffer_unordered(SHARDS_IN_FLIGHT)
}

/// Relays the batch of each shard that has sent one. Afterwards it fails if a shard has failed.
pub(super) async fn relay_batches(
    node: &Node,
    request: &AuthorizedRequest,
    sink: &FrameSink,
) -> Result<()> {
    let (mut shards, mut reported_error) = (request_all_shards(node, request), None);
    while let Some((replies, result)) = shards.next().await {
        if matches!(replies.last(), Some(AdminReply::FeedPart { is_last: true, .. })) {
            for reply in replies {
                sink.send_frame(&Frame::Admin(reply)).await?;
            }
        }
        match result {
            // The shard lacks the consumer, which must then deliver no commit of any shard.
            Err(error) if error.kind == ErrorKind::InvalidArgument => return Err(error),
            result => reported_error = select_error(reported_error, result.err()),
        }
    }
    reported_error.map_or(Ok(()), Err)
}

/// Succeeds once the shards have applied `position_count` positions, or all shards have succeeded.
///
/// A volume id does not name its shard, so each shard replies how many of the positions are its own.
/// A leader of release 0.4.0 replies no count.
pub(super) async fn collect_acknowledgements(
    node: &Node,
    request: &AuthorizedRequest,
    position_count: usize,
) -> Result<()> {
    let (mut shards, mut reported_error) = (request_all_shards(node, request), None);
    let mut applied_count = 0;
    while let Some((replies, result)) = shards.next().await {
        if let (Ok(()), [AdminReply::Json(count)]) = (&result, &replies[..]) {
            applied_count += count.parse::<usize>().unwrap_or(0);
            if applied_count >= position_count {
                return Ok(());
            }
        }
        reported_error = select_error(reported_error, result.err());
    }
    reported_error.map_or(Ok(()), Err)
}
