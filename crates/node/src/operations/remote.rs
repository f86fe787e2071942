//! Runs SQL for a caller that has no replica. Neither a query nor a write takes a lease.

use std::time::Duration;

use lazypage_core::{
    ErrorKind, Result, bail,
    limits::MAX_QUERY_RESULT_BYTES,
    script::{Script, ViewLsn},
    wire::{Frame, QueryRows, RemoteWrite, VolumeRef, WriteRef, encode_frame},
};
use lazypage_executor::{RunOptions, Sandbox, check_transaction_control};

use super::{Context, exchange::run_exchange};
use crate::{
    admission::BacklogGuard,
    sandbox::{Interruption, SqlSession},
};

/// Enough to aggregate several gigabytes. Such a query runs in a worker of low priority.
const MAX_QUERY_CPU_TIME: Duration = Duration::from_secs(30);
/// The cluster version from which a node's read tokens name their volume.
const TOKEN_VOLUME_ID_CLUSTER_VERSION: u32 = 5;

/// Sends `Snapshot` and `Rows`. The snapshot has every commit that was acknowledged before the call.
pub async fn run_query(context: &Context<'_>, volume: &VolumeRef, script: &Script) -> Result<()> {
    check_transaction_control(script)?;
    let view = context.shard.open_head(context.resolve_linearizably(volume).await?)?;
    let info = view.get_info();
    let sandbox = Sandbox {
        max_cpu_time: MAX_QUERY_CPU_TIME,
        max_output_bytes: MAX_QUERY_RESULT_BYTES,
        ..Sandbox::default()
    };
    let options = RunOptions {
        deny_writes: true,
        keep_earlier_rows: true,
        create_read_token: true,
        sandbox: Some(sandbox),
        ..RunOptions::default()
    };
    let output = match SqlSession::new(context, view).run_script(script, &options).await {
        Err(Interruption::Fault(error)) if error.kind == ErrorKind::SnapshotExpired => {
            bail!(Unavailable, "snapshot {} has expired during the query", info.id.lsn)
        }
        result => result??,
    };
    let Some((statements, mut read_token)) = output.read.map(|read| *read) else {
        bail!(Internal, "the SQL worker has returned no rows for a query");
    };
    // A node of release 0.4.0 refuses the text of a token that has the id.
    let has_id = context.shard.has_cluster_version(TOKEN_VOLUME_ID_CLUSTER_VERSION);
    for basis in read_token.queries.iter_mut().filter_map(|query| query.basis.as_mut()) {
        basis.view = ViewLsn::At(info.id.lsn);
        basis.volume_id = has_id.then_some(info.volume_id);
    }
    let rows = QueryRows { statements, read_token, ..QueryRows::default() };
    let frame = context.memory.charge_frames(encode_frame(&Frame::Rows(Box::new(rows)))?)?;
    context.sink.send_frame(&Frame::Snapshot(info)).await?;
    context.sink.send_encoded(frame).await
}

/// Sends the `Outcome` of `write`, or `Undecided`.
pub async fn run_write(
    context: &Context<'_>,
    volume: &VolumeRef,
    write: RemoteWrite,
    backlog_guard: Option<BacklogGuard>,
) -> Result<()> {
    check_transaction_control(&write.script)?;
    let volume_id = context.resolve_volume(volume).await?;
    let (shard, id) = (context.shard, write.transaction_id);
    let replaced_at_ms = shard.get_content_origin(volume_id)?.replaced_at_ms;
    let created_lsn = shard.get_head(volume_id)?.snapshot.id.lsn;
    let reference = WriteRef { id, created_lsn: None, is_supplied: true };
    if write.is_dated
        && Some(write.script.time_ms) < replaced_at_ms
        && Box::pin(shard.find_outcome(volume_id, reference)).await?.record.is_none()
    {
        bail!(VolumeRecreated, "volume {:?} was replaced during this call", volume.name);
    }
    run_exchange(context, volume_id, write.into_exchange(created_lsn), backlog_guard).await
}
