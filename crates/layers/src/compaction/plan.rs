//! Selects compaction tasks from manifests alone. No I/O, clock or randomness.
//!
//! Three rules, each explained in `journal/decisions/layer-compaction.md`:
//! - Garbage: merge when the estimated share of unneeded bytes in a volume is too high, or in
//!   the layers after the base of a volume that is no longer written.
//! - Tiers: merge several neighbouring layers of similar size.
//! - Relocation: copy the live extents out of the sparsest objects when objects hold too many
//!   bytes that no manifest references.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lazypage_core::UploadPriority;

use super::{CompactionTask, Retention, TaskAction, sharing::SharedExtents};
use crate::manifest::LayerSource;
use crate::{Layer, Manifest, ObjectId};

/// While space is short, no further object is added to a relocation of this many bytes.
const MAX_SHORT_SPACE_RELOCATION_BYTES: u64 = 4 << 20;

/// When to compact.
#[derive(Debug, Clone)]
pub struct CompactionPolicy {
    /// Merges each volume into one layer, and frees every object that is partly unreferenced. A
    /// volume that already is one layer without garbage is left alone, and so is a base of 4 MiB
    /// or more with at most 5% garbage. That share is known once the newer layers are merged, so a
    /// second plan may still select the base.
    pub force: bool,
    /// Counts all history of a layer as garbage if any of its snapshots has expired. The usual
    /// estimate is too low when one expired snapshot among many held most of the bytes.
    pub assume_worst_case: bool,
    /// The fewest layers in a tier merge.
    pub min_merge_width: usize,
    /// Above this number of layers, some neighbours are merged whatever their sizes.
    pub target_layer_count: usize,
    /// Above this number of layers, a merge is urgent.
    pub max_layer_count: usize,
    /// Smaller layers count as this size, so that a small volume has few layers.
    pub min_layer_bytes: u64,
    /// The share of a volume's bytes that may be garbage.
    pub max_garbage_ratio: f64,
    /// Less garbage than this, in a volume or in all objects, is not worth a task.
    pub min_garbage_bytes: u64,
    /// The limit on the bytes of all objects divided by the estimated bytes that are needed.
    pub max_space_amplification: f64,
    /// The limit on the bytes of all objects divided by the bytes that manifests reference. It is
    /// exact, so it holds even if garbage is underestimated.
    pub max_object_overhead: f64,
    /// No further task is added to a plan whose inputs have reached this size.
    pub max_plan_bytes: u64,
    /// Every partly unreferenced object up to this name is relocated, whatever that gains.
    pub purge_watermark: Option<ObjectId>,
    /// Selects no merge, and empties only the few sparsest objects. Such a plan frees more than it writes.
    pub is_space_short: bool,
    /// Selects only the merges that drop garbage.
    pub skips_tier_merges: bool,
}

impl Default for CompactionPolicy {
    fn default() -> Self {
        Self {
            force: false,
            assume_worst_case: false,
            min_merge_width: 8,
            target_layer_count: 12,
            max_layer_count: 24,
            min_layer_bytes: 32 << 10,
            max_garbage_ratio: 0.22,
            // The promise is 1.5. The rest allows for indexes and for errors of the estimate.
            max_space_amplification: 1.43,
            max_object_overhead: 1.25,
            min_garbage_bytes: 32 << 10,
            max_plan_bytes: 256 << 20,
            purge_watermark: None,
            is_space_short: false,
            skips_tier_merges: false,
        }
    }
}

/// The planner's view of one volume.
#[derive(Debug, Clone)]
pub struct VolumeState<K> {
    /// Returned with the volume's task and replacement.
    pub key: K,
    pub manifest: Manifest,
    pub retention: Retention,
}

/// Returns at most one task for each volume, in the order of `volumes`, or none if all is compact.
///
/// `volumes` must be all volumes that share objects, or their extents count as unreferenced.
pub fn plan_compaction<K: Clone>(
    volumes: &[VolumeState<K>],
    policy: &CompactionPolicy,
) -> Vec<CompactionTask<K>> {
    plan_compaction_during(volumes, policy, |_| None)
}

/// Like [`plan_compaction`], while long tasks are running. For a volume that has one,
/// `get_busy_lsn` returns its [`CompactionTask::get_last_lsn`]; only newer layers are selected.
pub fn plan_compaction_during<K: Clone>(
    volumes: &[VolumeState<K>],
    policy: &CompactionPolicy,
    get_busy_lsn: impl Fn(&K) -> Option<u64>,
) -> Vec<CompactionTask<K>> {
    let shared_extents = SharedExtents::count_references(volumes);
    let sparse_objects = select_sparse_objects(volumes, &shared_extents, policy);
    let mut candidates = Vec::new();
    for (position, volume) in volumes.iter().enumerate() {
        let layers = volume.manifest.get_layers();
        let busy_count = get_busy_lsn(&volume.key)
            .map_or(0, |lsn| layers.partition_point(|layer| layer.first_lsn <= lsn));
        let idle_layers = &layers[busy_count..];
        let mergeable_layers =
            &layers[busy_count.max(shared_extents.count_shared_layers(layers))..];
        let garbage_merge = (busy_count == 0)
            .then(|| {
                select_garbage_merge(mergeable_layers, &volume.retention, policy)
                    .or_else(|| select_settled_merge(mergeable_layers, &volume.retention, policy))
            })
            .flatten();
        let has_garbage_merge = garbage_merge.is_some();
        let merge = (garbage_merge.or_else(|| select_tier_merge(mergeable_layers, policy)))
            .filter(|_| !policy.is_space_short);
        let is_tier_merge = merge.is_some() && !has_garbage_merge;
        let action = match merge {
            Some(range) => Some(TaskAction::Merge {
                layers: mergeable_layers[range].to_vec(),
                retention: volume.retention.clone(),
            }),
            None => select_relocation(idle_layers, &sparse_objects),
        };
        if let Some(action) = action {
            let is_urgent = policy.force || layers.len() > policy.max_layer_count;
            let priority = if is_urgent { UploadPriority::Normal } else { UploadPriority::Low };
            let task = CompactionTask { key: volume.key.clone(), priority, is_tier_merge, action };
            candidates.push((position, layers.len(), task));
        }
    }

    // Volumes with the most layers go first, because their reads are slowest.
    candidates.sort_by_key(|&(_, layer_count, _)| std::cmp::Reverse(layer_count));
    let mut plan_bytes = 0;
    candidates.retain(|(_, _, task)| {
        let has_budget = plan_bytes < policy.max_plan_bytes;
        plan_bytes += task.get_input_bytes();
        has_budget
    });
    candidates.sort_by_key(|&(position, _, _)| position);
    candidates.into_iter().map(|(_, _, task)| task).collect()
}

/// Returns `1 - part / whole`, or 0 if `part` is not less than `whole`.
fn compute_lost_share(part: u64, whole: u64) -> f64 {
    if part >= whole { 0.0 } else { 1.0 - part as f64 / whole as f64 }
}

/// Estimates the bytes that a rewrite of `layer` alone would drop.
fn estimate_inner_garbage(layer: &Layer, retention: &Retention) -> f64 {
    let statistics = &layer.statistics;
    let retained_count = retention.count_retained(layer.first_lsn..layer.last_lsn);
    let count_records =
        |floor: u64| (layer.last_lsn + 1).saturating_sub(floor.max(layer.first_lsn));
    let expired_share = compute_lost_share(retained_count, statistics.retained_count);
    let below_floor_share = compute_lost_share(
        count_records(retention.get_record_floor()),
        count_records(statistics.record_floor),
    );
    // The newest versions of such a layer may be the ones that do not count.
    let hidden_bytes = match layer.source {
        LayerSource::InheritedPrefix => layer.page_size.as_usize() as f64,
        _ => 0.0,
    };
    let below_floor_share = if layer.is_inherited() { 1.0 } else { below_floor_share };
    hidden_bytes
        + statistics.history_bytes as f64 * expired_share
        + statistics.record_bytes as f64 * below_floor_share
}

/// Estimates the bytes of `older_layers` that `layer` supersedes and that are no longer needed.
fn estimate_superseded_garbage(
    layer: &Layer,
    older_layers: &[Layer],
    retention: &Retention,
) -> f64 {
    let (mut page_bytes, mut page_count) = (0, 0);
    for older in older_layers {
        page_bytes += older.statistics.current_bytes;
        page_count += u64::from(older.statistics.changed_page_count);
    }
    page_bytes as f64 / page_count.max(1) as f64
        * count_superseded_pages(layer, page_count, retention)
}

/// Estimates how many of `page_count` older pages `layer` supersedes, and no snapshot needs.
fn count_superseded_pages(layer: &Layer, page_count: u64, retention: &Retention) -> f64 {
    let overwritten_count = u64::from(layer.statistics.overwritten_page_count).min(page_count);
    let predecessors = layer.first_lsn.saturating_sub(1)..layer.last_lsn;
    let expired_share = compute_lost_share(
        retention.count_retained(predecessors.clone()),
        predecessors.end - predecessors.start,
    );
    overwritten_count as f64 * expired_share
}

/// Estimates the bytes that a merge of `layers` would drop. It is 0 only if there are none.
pub(super) fn estimate_garbage(layers: &[Layer], retention: &Retention) -> f64 {
    let estimate_layer_garbage = |(index, layer)| {
        estimate_inner_garbage(layer, retention)
            + estimate_superseded_garbage(layer, &layers[..index], retention)
    };
    layers.iter().enumerate().map(estimate_layer_garbage).sum()
}

/// If garbage exceeds its limit, selects the run of layers that drops the most for each byte read.
fn select_garbage_merge(
    layers: &[Layer],
    retention: &Retention,
    policy: &CompactionPolicy,
) -> Option<Range<usize>> {
    let has_expired = |layer: &Layer| {
        retention.count_retained(layer.first_lsn..layer.last_lsn) < layer.statistics.retained_count
    };
    let estimate_layer_garbage = |layer: &Layer| {
        let is_all_garbage = policy.assume_worst_case && has_expired(layer);
        let worst_case = if is_all_garbage { layer.statistics.history_bytes } else { 0 };
        estimate_inner_garbage(layer, retention).max(worst_case as f64)
    };
    let inner: Vec<_> = layers.iter().map(estimate_layer_garbage).collect();
    let superseded: Vec<_> = (0..layers.len())
        .map(|index| estimate_superseded_garbage(&layers[index], &layers[..index], retention))
        .collect();
    if policy.force {
        // The superseded pages may be the ones that do not compress.
        let compute_max_bytes = |layer: &Layer| {
            count_superseded_pages(layer, u64::MAX, retention) * layer.page_size.as_usize() as f64
        };
        let superseded: Vec<_> = layers.iter().map(compute_max_bytes).collect();
        let start = count_spared_layers(layers, &inner, &superseded);
        let is_compact = layers.len() - start <= 1
            && !layers[start..].iter().any(has_expired)
            && inner[start..].iter().all(|&garbage| garbage == 0.0);
        return (!is_compact).then_some(start..layers.len());
    }
    let garbage: f64 = inner.iter().chain(&superseded).sum();
    let byte_count: u64 = layers.iter().map(Layer::get_byte_count).sum();
    let limit = (byte_count as f64 * policy.max_garbage_ratio).max(policy.min_garbage_bytes as f64);
    if garbage <= limit {
        return None;
    }
    let (mut best_yield, mut best_range) = (0.0, 0..layers.len());
    for start in 0..layers.len() {
        let (mut dropped_bytes, mut input_bytes) = (0.0, 0.0);
        for index in start..layers.len() {
            // A superseded version may be in any older layer, so all of them must take part.
            dropped_bytes += inner[index] + if start == 0 { superseded[index] } else { 0.0 };
            input_bytes += layers[index].get_byte_count() as f64;
            if dropped_bytes >= garbage / 4.0 && dropped_bytes / input_bytes > best_yield {
                (best_yield, best_range) = (dropped_bytes / input_bytes, start..index + 1);
            }
        }
    }
    Some(best_range)
}

/// Returns how many leading layers a forced merge leaves alone. Rewriting a large base needs as much
/// free space again, which a few percent of garbage do not justify.
fn count_spared_layers(layers: &[Layer], inner: &[f64], superseded: &[f64]) -> usize {
    const MIN_SPARED_BYTES: u64 = 4 << 20;
    const MAX_SPARED_GARBAGE_RATIO: f64 = 0.05;
    let base = layers.iter().map(Layer::get_byte_count).enumerate().max_by_key(|(_, size)| *size);
    let Some((index, byte_count)) = base else { return 0 };
    // The newer layers may all have overwritten the same pages, so only one of them counts.
    let garbage = inner[..=index].iter().chain(&superseded[..=index]).sum::<f64>()
        + superseded[index + 1..].iter().copied().fold(0.0, f64::max);
    let is_spared =
        byte_count >= MIN_SPARED_BYTES && garbage <= byte_count as f64 * MAX_SPARED_GARBAGE_RATIO;
    if is_spared { index + 1 } else { 0 }
}

/// Applies the garbage rule to the layers after the largest one, once no snapshot is retained for
/// being recent. So expired leases return their space even beside a base that dwarfs them.
fn select_settled_merge(
    layers: &[Layer],
    retention: &Retention,
    policy: &CompactionPolicy,
) -> Option<Range<usize>> {
    if policy.force || retention.get_retained_from() < layers.last()?.last_lsn {
        return None;
    }
    let start = (0..layers.len()).max_by_key(|&index| layers[index].get_byte_count())? + 1;
    let range = select_garbage_merge(&layers[start..], retention, policy)?;
    Some(start + range.start..start + range.end)
}

/// Selects the longest run of layers whose total is several times its largest layer, so that each
/// rewrite of a byte multiplies the size of its layer by that factor. If there is none and the layers
/// are too many, selects the run with the highest such factor (`journal/decisions/storage-cpu.md`).
fn select_tier_merge(layers: &[Layer], policy: &CompactionPolicy) -> Option<Range<usize>> {
    /// A merge holds up to 1 MiB of each input.
    const MAX_MERGE_WIDTH: usize = 64;
    let min_width = policy.min_merge_width.max(2);
    if policy.skips_tier_merges
        || layers.len() < min_width.min(policy.target_layer_count).min(policy.max_layer_count)
    {
        return None;
    }
    let growth_factor = (min_width as u64 * 2).div_ceil(3);
    let sizes: Vec<_> =
        layers.iter().map(|layer| layer.get_byte_count().max(policy.min_layer_bytes)).collect();
    let (mut longest, mut most_even, mut highest_factor) = (0..0, 0..0, 1.0);
    for start in 0..sizes.len() {
        let (mut total, mut largest) = (0, 0);
        for (index, &size) in sizes.iter().enumerate().skip(start).take(MAX_MERGE_WIDTH) {
            (total, largest) = (total + size, size.max(largest));
            if total >= largest * growth_factor && index + 1 - start > longest.len() {
                longest = start..index + 1;
            }
            let factor = total as f64 / largest as f64;
            if factor > highest_factor {
                (most_even, highest_factor) = (start..index + 1, factor);
            }
        }
    }
    if longest.len() >= min_width {
        return Some(longest);
    }
    let has_too_many = sizes.len() > policy.target_layer_count.min(policy.max_layer_count);
    Some(most_even).filter(|run| has_too_many && run.len() > 1)
}

/// Selects the objects with the lowest share of referenced bytes, until the rest are dense enough.
fn select_sparse_objects<K>(
    volumes: &[VolumeState<K>],
    shared_extents: &SharedExtents,
    policy: &CompactionPolicy,
) -> BTreeSet<ObjectId> {
    let mut objects = BTreeMap::<ObjectId, (u64, u64)>::new();
    for extent in shared_extents.iter_distinct_extents(volumes) {
        objects.entry(extent.object).or_insert((0, extent.object_length)).0 += extent.length;
    }
    let live_bytes: u64 = objects.values().map(|(live, _)| live).sum();
    let mut sparse: Vec<_> = (objects.into_iter())
        .filter(|(_, (live, length))| live < length)
        .map(|(object, (live, length))| (object, live as f64 / length as f64, length - live, live))
        .collect();
    let mut dead_bytes: u64 = sparse.iter().map(|(_, _, dead, _)| dead).sum();
    // Unreferenced bytes may use the space that garbage inside layers leaves. Garbage above its
    // own limit is about to be merged, and relocating it first would copy it twice.
    let estimate_volume_garbage = |volume: &VolumeState<K>| {
        let layers = volume.manifest.get_layers();
        estimate_garbage(&layers[shared_extents.count_shared_layers(layers)..], &volume.retention)
    };
    let garbage: f64 = volumes.iter().map(estimate_volume_garbage).sum();
    let needed_bytes =
        live_bytes as f64 - garbage.min(live_bytes as f64 * policy.max_garbage_ratio);
    let total_limit = (needed_bytes * policy.max_space_amplification)
        .min(live_bytes as f64 * policy.max_object_overhead);
    let limit = (total_limit - live_bytes as f64) as u64;
    let limit = if policy.force { 0 } else { limit.max(policy.min_garbage_bytes) };
    sparse.sort_by(|left, right| left.1.total_cmp(&right.1));
    let (mut selected, mut selected_bytes) = (BTreeSet::new(), 0);
    for (object, _, dead, live) in sparse {
        if policy.is_space_short && selected_bytes >= MAX_SHORT_SPACE_RELOCATION_BYTES {
            break;
        }
        if dead_bytes > limit || Some(object) <= policy.purge_watermark {
            dead_bytes -= dead;
            selected_bytes += live;
            selected.insert(object);
        }
    }
    selected
}

fn select_relocation(layers: &[Layer], sparse_objects: &BTreeSet<ObjectId>) -> Option<TaskAction> {
    layers.iter().find_map(|layer| {
        let extent_indexes: Vec<_> = (layer.iter_extents().enumerate())
            .filter(|(_, extent)| sparse_objects.contains(&extent.object))
            .map(|(index, _)| index)
            .collect();
        (!extent_indexes.is_empty())
            .then(|| TaskAction::Relocate { layer: layer.clone(), extent_indexes })
    })
}
