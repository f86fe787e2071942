//! Uses the large parameters that a device has uploaded before their write.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lazypage_core::{
    Digest, Outcome, Result, VolumeId,
    script::Script,
    wire::{Chunk, SplicedPages, StagedScript, StagedValue},
};

use super::Context;
use crate::{blocking::run_blocking, sequencer::Decision};

/// The parameters are in memory as values, in a message to a worker, and in the worker and its pages.
const COPY_COUNT: usize = 5;
const READS_IN_FLIGHT: usize = 8;

/// Reads the values of `staged`. The inner error is final. The outer one is `NotResident` if the
/// device must upload a value again.
pub async fn assemble_script(
    context: &Context<'_>,
    volume_id: VolumeId,
    staged: StagedScript,
) -> Result<Result<Script>> {
    match staged.count_staged_bytes() {
        Ok(byte_count) => context.memory.add_bytes(byte_count * COPY_COUNT)?,
        Err(error) => return Ok(Err(error)),
    }
    context.state.detachment.record_slow_step();
    let read_value = |StagedValue { digest, value_bytes }| {
        context.shard.read_staged_value(volume_id, &context.claims.device, digest, value_bytes)
    };
    let assemble = async move {
        let reads = stream::iter(staged.values.clone()).map(read_value).buffered(READS_IN_FLIGHT);
        let contents = reads.try_collect().await?;
        run_blocking(move || Ok(staged.assemble_script(contents))).await
    };
    context.wait_with_progress(assemble.boxed(), || true).await
}

/// Stages `chunk` with the pages that `spliced` builds from a staged value.
pub async fn stage_spliced_pages(
    context: &Context<'_>,
    volume_id: VolumeId,
    chunk: Chunk,
    spliced: SplicedPages,
) -> Result<()> {
    let Context { shard, claims, memory, .. } = *context;
    let StagedValue { digest, value_bytes } = spliced.value;
    let page_size = shard.get_head(volume_id)?.snapshot.page_size;
    memory.add_bytes(2 * (value_bytes as usize + spliced.pages.len() * page_size.as_usize()))?;
    let content = shard.read_staged_value(volume_id, &claims.device, digest, value_bytes).await?;
    let pages = run_blocking(move || spliced.build_pages(&content, page_size)).await?;
    shard.stage_chunk(volume_id, Chunk { pages, ..chunk }).await
}

/// Makes the values `digests` expire early once `decision` is an applied success.
pub fn release_values_after(
    context: &Context<'_>,
    volume_id: VolumeId,
    digests: Vec<Digest>,
    decision: Decision,
) -> Decision {
    if digests.is_empty() || matches!(decision.outcome, Outcome::Refused(_)) {
        return decision;
    }
    let (shard, device) = (context.shard.clone(), context.claims.device.clone());
    let applied = async move {
        decision.applied.await?;
        // The command is enqueued at once. If it fails, the values only expire later.
        drop(shard.release_staged_values(volume_id, &device, digests));
        Ok(())
    };
    Decision { outcome: decision.outcome, applied: applied.boxed() }
}
