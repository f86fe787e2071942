//! Compaction: a pure planner, and an executor that packs the output of many volumes into shared
//! objects. The caller logs the replacements, and deletes objects that nothing references.

mod merge;
mod merge_keys;
mod merge_records;
mod plan;
mod relocate;
mod retention;
mod sharing;
pub(crate) mod throttle;

use std::collections::HashMap;

use lazypage_core::{Lsn, UploadPriority};

pub use self::plan::{CompactionPolicy, VolumeState, plan_compaction, plan_compaction_during};
pub use self::retention::Retention;
use crate::sink::ObjectSink;
use crate::{Extent, Layer, LayerError, LayerStore, ObjectNamer, Replacement, Result};

/// The inputs of consecutive tasks are prefetched together up to this size, which coalesces the
/// neighbouring parts of many volumes in a flush object into few requests.
const PREFETCH_BYTES: u64 = 8 << 20;

/// One rewrite in one volume.
#[derive(Debug, Clone)]
pub struct CompactionTask<K> {
    /// The key of the volume's [`VolumeState`].
    pub key: K,
    /// `Low`, unless the plan is forced or the volume exceeds `max_layer_count`. A run uploads with
    /// the highest priority of its tasks.
    pub priority: UploadPriority,
    /// The task was selected only to reduce the number of layers, so it may free no space.
    pub is_tier_merge: bool,
    action: TaskAction,
}

#[derive(Debug, Clone)]
enum TaskAction {
    /// Merges consecutive layers into one.
    Merge { layers: Vec<Layer>, retention: Retention },
    /// Copies extents of a layer into a new object, byte for byte.
    Relocate { layer: Layer, extent_indexes: Vec<usize> },
}

impl<K> CompactionTask<K> {
    /// Returns the number of bytes that the task reads.
    pub fn get_input_bytes(&self) -> u64 {
        self.collect_input_extents().iter().map(|extent| extent.length).sum()
    }

    /// Returns whether the task may drop a version or a record. A relocation never does.
    pub fn may_drop_garbage(&self) -> bool {
        matches!(&self.action, TaskAction::Merge { layers, retention }
            if plan::estimate_garbage(layers, retention) > 0.0)
    }

    /// Returns the lowest LSN of the task's input layers.
    pub fn get_first_lsn(&self) -> Lsn {
        self.get_input_layers().first().map_or(0, |layer| layer.first_lsn)
    }

    /// Returns the highest LSN of the task's input layers.
    pub fn get_last_lsn(&self) -> Lsn {
        self.get_input_layers().last().map_or(0, Layer::get_last_lsn)
    }

    fn get_input_layers(&self) -> &[Layer] {
        match &self.action {
            TaskAction::Merge { layers, .. } => layers,
            TaskAction::Relocate { layer, .. } => std::slice::from_ref(layer),
        }
    }

    fn collect_input_extents(&self) -> Vec<Extent> {
        match &self.action {
            TaskAction::Merge { layers, .. } => {
                layers.iter().flat_map(Layer::iter_extents).collect()
            }
            TaskAction::Relocate { layer, extent_indexes } => {
                extent_indexes.iter().map(|&index| layer.extents[index].1).collect()
            }
        }
    }
}

impl LayerStore {
    /// While it is set, compactions of `Low` priority share about a fifth of one core. They still
    /// finish, and those of a volume with too many layers run at full speed.
    pub fn set_node_busy(&self, is_busy: bool) {
        self.throttle.set_busy(is_busy);
    }

    /// Runs `tasks` in bounded memory, and returns their replacements once the output is durable.
    ///
    /// A task whose input is corrupt or missing is logged and skipped, so that one volume cannot
    /// stop the others; the error is returned if no task succeeded. Objects written before an error
    /// or a cancellation are left to the caller's sweep.
    pub async fn run_compaction<K>(
        &self,
        tasks: Vec<CompactionTask<K>>,
        namer: &dyn ObjectNamer,
    ) -> Result<Vec<(K, Replacement)>> {
        let rate_limit = self.blocks.get_options().compaction_bytes_per_second;
        let priority = tasks.iter().map(|task| task.priority).max().unwrap_or_default();
        let mut sink =
            ObjectSink::new(self, namer).with_rate_limit(rate_limit).with_priority(priority);
        let (mut replacements, mut copies) = (Vec::new(), HashMap::new());
        let mut input_error = None;
        let mut tasks = tasks.into_iter();
        let mut prefetched_count = 0;
        loop {
            if prefetched_count == 0 {
                prefetched_count = self.prefetch_inputs(tasks.as_slice());
            }
            let Some(task) = tasks.next() else { break };
            prefetched_count -= 1;
            match self.run_action(&mut sink, &task.action, &mut copies).await {
                Ok(output) => {
                    let inputs = task.get_input_layers().iter().map(Layer::compute_fingerprint);
                    let replacement = Replacement { inputs: inputs.collect(), output };
                    replacements.push((task.key, replacement));
                }
                Err(error @ LayerError::Storage(_)) => return Err(error),
                Err(error) => {
                    tracing::error!(%error, "skipping a compaction task");
                    input_error = Some(error);
                }
            }
            sink.yield_processor().await;
        }
        if let Some(error) = input_error.filter(|_| replacements.is_empty()) {
            return Err(error);
        }
        let objects = sink.finish_uploads().await?;
        for (_, replacement) in &mut replacements {
            objects.complete_layer(&mut replacement.output);
        }
        Ok(replacements)
    }

    /// Prefetches the inputs of a prefix of `tasks`. Returns its length, which is at least 1.
    fn prefetch_inputs<K>(&self, tasks: &[CompactionTask<K>]) -> usize {
        let mut budget = PREFETCH_BYTES.min(self.blocks.get_options().memory_bytes / 8);
        let (mut extents, mut task_count) = (Vec::new(), 0);
        for task in tasks {
            let Some(remaining) = budget.checked_sub(task.get_input_bytes()) else { break };
            budget = remaining;
            extents.extend(task.collect_input_extents());
            task_count += 1;
        }
        self.blocks.prefetch_extents(&extents);
        task_count.max(1)
    }

    async fn run_action(
        &self,
        sink: &mut ObjectSink<'_>,
        action: &TaskAction,
        copies: &mut HashMap<Extent, Extent>,
    ) -> Result<Layer> {
        match action {
            TaskAction::Merge { layers, retention } => {
                merge::merge_layers(self, sink, layers, retention).await
            }
            TaskAction::Relocate { layer, extent_indexes } => {
                relocate::relocate_extents(self, sink, layer, extent_indexes, copies).await
            }
        }
    }
}
