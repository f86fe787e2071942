//! Serves authorized requests on the node that routing chose.

mod admin;
pub mod cluster;
mod exchange;
pub mod feed;
mod guards;
mod math_indexes;
mod outbox;
mod pages;
mod recording;
mod remote;
mod retries;
mod script_write;
mod staged_script;
mod subscriptions;
pub mod unsent_recordings;
mod write;

use lazypage_core::{
    Access, Lsn, Result, VolumeId, bail,
    wire::{Frame, Operation, VolumeRef},
};
use lazypage_shard::SnapshotView;

use crate::{admission::BacklogGuard, context::Context, prefetch::send_prefetch};

impl Context<'_> {
    /// Returns `volume_id`, unless the token was issued for another volume of the same name.
    fn check_token(&self, volume_id: VolumeId) -> Result<VolumeId> {
        let claims = self.claims;
        if !claims.includes_all_volumes() {
            self.shard.check_token(volume_id, &claims.device, claims.get_latest_issue_time_ms())?;
        }
        Ok(volume_id)
    }

    /// Resolves a name from the applied state. A failure is confirmed linearizably.
    async fn resolve_volume(&self, volume: &VolumeRef) -> Result<VolumeId> {
        match self
            .shard
            .resolve_volume(volume)
            .and_then(|it| self.check_token(it.snapshot.volume_id))
        {
            Ok(volume_id) => Ok(volume_id),
            Err(_) => self.resolve_linearizably(volume).await,
        }
    }

    /// Resolves a name after everything acknowledged so far is applied here.
    async fn resolve_linearizably(&self, volume: &VolumeRef) -> Result<VolumeId> {
        self.shard.read_barrier().await?;
        let result = self.shard.resolve_volume(volume).map(|head| head.snapshot.volume_id);
        if let Some(&restore) = result.as_ref().err().and_then(|error| error.restore.as_deref())
            && !self.may_read_history()
            && self.check_token(restore.id).is_ok()
        {
            Box::pin(self.shard.resume_device(restore, &self.claims.device)).await?;
        }
        self.check_token(result?)
    }

    /// Opens a snapshot, by default the head.
    async fn open_snapshot(&self, volume: &VolumeRef, lsn: Option<Lsn>) -> Result<SnapshotView> {
        // Only the id proves that this replica's volume is the one that the caller means.
        let volume_id = match (lsn, volume.id) {
            (Some(_), Some(_)) => self.resolve_volume(volume).await?,
            _ => self.resolve_linearizably(volume).await?,
        };
        match lsn {
            Some(lsn) => self.shard.open_snapshot(volume_id, lsn).await,
            None => self.shard.open_head(volume_id),
        }
    }

    /// Like [`Self::open_snapshot`], for a request that reads the snapshot's pages.
    async fn open_readable_snapshot(
        &self,
        volume: &VolumeRef,
        lsn: Option<Lsn>,
    ) -> Result<SnapshotView> {
        if lsn.is_none() && !self.may_read_history() {
            let volume_id = self.resolve_linearizably(volume).await?;
            return self.shard.open_head_for_device(volume_id, &self.claims.device).await;
        }
        let view = self.open_snapshot(volume, lsn).await?;
        self.check_may_read(view.get_info().volume_id, view.get_info().id.lsn).await?;
        Ok(view)
    }
}

/// Sends the frames of `operation`, except the last.
pub async fn run_operation(
    context: &Context<'_>,
    volume: &VolumeRef,
    operation: Operation,
    backlog_guard: Option<BacklogGuard>,
) -> Result<()> {
    let Context { shard, sink, .. } = *context;
    let finish_read = |guard: Option<BacklogGuard>| guard.map_or((), |it| it.finish_request(0));
    match operation {
        Operation::Exchange(exchange) => {
            let volume_id = context.resolve_volume(volume).await?;
            // A migration may run for an hour, so its caller must be able to end it.
            let is_migration = context.claims.access == Access::Admin && exchange.ticket.is_some();
            if let Some(write) = exchange.writes.first().filter(|_| !is_migration) {
                context.state.detachment.begin_writes(volume_id, write.reference.id);
            }
            exchange::run_exchange(context, volume_id, exchange, backlog_guard).await
        }
        Operation::Fetch { lsn, prefetch } => {
            let view = context.open_readable_snapshot(volume, lsn).await?;
            sink.send_frame(&Frame::Snapshot(view.get_info())).await?;
            send_prefetch(context, &view, prefetch, None).await.map(|()| finish_read(backlog_guard))
        }
        Operation::Changes { since, until } => {
            let view = match until {
                Some(_) => context.open_readable_snapshot(volume, until).await?,
                None => context.open_snapshot(volume, None).await?,
            };
            let until = view.get_info().id.lsn;
            if since > until {
                bail!(SnapshotNotFound, "since is {since}, which is past snapshot {until}");
            }
            let pages = view.summarize_changes(since).await?;
            sink.send_frame(&Frame::Changes { since, until, pages }).await
        }
        Operation::StageSpliced { chunk, spliced } => {
            let volume_id = context.resolve_volume(volume).await?;
            staged_script::stage_spliced_pages(context, volume_id, chunk, spliced).await
        }
        Operation::Stage(chunk) => {
            let volume_id = context.resolve_volume(volume).await?;
            shard.run_unless_storage_fails(shard.stage_chunk(volume_id, chunk)).await
        }
        Operation::ListStagedChunks { transaction_id, base_lsn } => {
            let volume_id = context.resolve_linearizably(volume).await?;
            let head_lsn = shard.get_head(volume_id)?.snapshot.id.lsn;
            if base_lsn < head_lsn {
                bail!(StaleSnapshot, "base {base_lsn} is not the latest snapshot, {head_lsn}");
            }
            let chunks = shard.list_staged_chunks(volume_id, transaction_id, base_lsn)?;
            sink.send_frame(&Frame::StagedChunks(chunks)).await
        }
        Operation::FindOutcome(mut reference, digest, age) => {
            let volume_id = context.resolve_linearizably(volume).await?;
            if reference.is_supplied || age.is_some() {
                reference = exchange::date_inherited_write(context, volume_id, reference).await?;
            }
            if let Some(age) = age {
                let (queued_at_ms, time_ms) = (age.queued_at_ms, Some(age.device_time_ms));
                reference = exchange::date_write(
                    context,
                    volume_id,
                    reference,
                    queued_at_ms,
                    time_ms,
                    age.may_be_repeated,
                )?;
                reference = exchange::date_retry(context, volume_id, reference, age)?;
            }
            let Some(record) = shard.find_outcome(volume_id, reference).await?.record else {
                return Ok(());
            };
            let record = context.redact_record(record, digest);
            let digest = digest.unwrap_or(record.digest);
            let outcome = lazypage_sequencer::rules::answer_duplicate(record, digest);
            sink.send_frame(&Frame::Outcome { id: reference.id, outcome }).await
        }
        Operation::StageValue(chunk) => {
            let volume_id = context.resolve_volume(volume).await?;
            shard.stage_value_chunk(volume_id, &context.claims.device, chunk).await
        }
        Operation::ListStagedValues(digests) => {
            let volume_id = context.resolve_linearizably(volume).await?;
            let chunks = shard.list_staged_values(volume_id, &context.claims.device, &digests)?;
            sink.send_frame(&Frame::StagedValues(chunks)).await
        }
        Operation::Subscribe => subscriptions::send_heads(context, volume).await,
        Operation::WaitForChange(filter) => {
            subscriptions::wait_for_change(context, volume, filter).await
        }
        Operation::Query(script) => Box::pin(remote::run_query(context, volume, &script))
            .await
            .map(|()| finish_read(backlog_guard)),
        Operation::Execute(write) => {
            Box::pin(remote::run_write(context, volume, write, backlog_guard)).await
        }
        Operation::Admin(operation) => admin::run_admin_operation(context, volume, operation).await,
    }
}
