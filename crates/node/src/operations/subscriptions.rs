//! The requests that wait for commits. They end when this node stops leading.

use lazypage_core::{
    Result, bail, error,
    wire::{ChangeFilter, Frame, VolumeRef},
};

use super::Context;
use crate::request::check_claims;

/// Runs `operation` for as long as this node leads.
async fn run_while_leading(
    context: &Context<'_>,
    volume: &VolumeRef,
    operation: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut status = context.shard.get_group().watch_status();
    tokio::select! {
        biased;
        result = operation => result,
        _ = status.wait_for(|status| !status.is_serving) => {
            bail!(Unavailable, "the leader of volume {:?} changed", volume.name)
        }
    }
}

/// Sends the head whenever it has moved.
pub async fn send_heads(context: &Context<'_>, volume: &VolumeRef) -> Result<()> {
    let mut heads = context.shard.watch_head(context.resolve_linearizably(volume).await?)?;
    let send_heads = async {
        loop {
            let head = heads.borrow_and_update().snapshot.id;
            context.sink.send_frame(&Frame::Head(head)).await?;
            let moved = heads.wait_for(|latest| latest.snapshot.id != head).await;
            moved.map_err(|_| error!(Unavailable, "volume {:?} is no longer here", volume.name))?;
        }
    };
    run_while_leading(context, volume, send_heads).await
}

/// Sends the head, and returns once a head matches `filter`.
pub async fn wait_for_change(
    context: &Context<'_>,
    volume: &VolumeRef,
    filter: ChangeFilter,
) -> Result<()> {
    let Context { node, shard, sink, .. } = *context;
    let volume_id = context.resolve_volume(volume).await?;
    if filter.since.lsn > shard.get_head(volume_id)?.snapshot.id.lsn {
        // A new leader may not have applied it yet.
        shard.read_barrier().await?;
    }
    // The rounds check every head after the registration, and this request checks the current one.
    let mut watcher = node.watched_volumes.add_watcher(shard, volume_id, filter)?;
    let view = shard.open_head(volume_id)?;
    let is_matched = watcher.is_matched_by(&view).await?;
    sink.send_frame(&Frame::Head(view.get_info().id)).await?;
    drop(view);
    if is_matched {
        return Ok(());
    }
    let send_match = async {
        let head = watcher.wait_for_match().await?;
        check_claims(node, context.claims)?;
        sink.send_frame(&Frame::Head(head)).await
    };
    run_while_leading(context, volume, send_match).await
}
