//! The write-ahead log that all groups of a node share.
//!
//! Invariants:
//! - A record changes the in-memory log at once, and records become durable in the order written.
//!   Everything that is waiting shares one write and one fsync.
//! - After a failed write or fsync, nothing is ever reported as durable again.
//! - A segment's first frame repeats the hard state of every group, so an older segment is needed
//!   only for its live entries.
//! - A segment with dropped entries is deleted after a few [`ERASURE_INTERVAL`]s, even in an idle log.
//!   On a nearly full disk, it stays while it has live entries that are too large to copy.
//! - A queued frame cannot be withdrawn, so on a nearly full disk a copy of live entries is queued only
//!   after its space has been allocated. Small copies rely on the disk's reserve.
//! - Opening copies the live state to a new segment, which drops a torn tail and makes durable
//!   whatever a crashed process left in the page cache. If the disk lacks the space for that copy,
//!   opening rewrites the last frame in place, and keeps the segments.

mod format;
mod group_log;
mod replay;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use format::{FRAME_HEADER_BYTES, Item};
pub(crate) use group_log::{GroupLog, HardState, LogBound, Record};

use crate::{Disk, DiskPressure, DiskSpace, GroupId, NodeId, SyncRecord, SyncStatistics};

/// On a nearly full disk, a segment starts early if that frees this fraction of `segment_bytes`.
const MIN_RECLAIMED_DIVISOR: u64 = 32;
/// While a segment holds dropped entries, which may be those of a purged volume, segments start this often.
const ERASURE_INTERVAL: Duration = Duration::from_secs(20);
/// Such a segment takes a copy of each group with at most this many bytes, as an idle one has.
const MAX_IDLE_GROUP_BYTES: usize = 16 << 10;
/// A copy of at most this many bytes needs no allocation. A longer one is allocated with half of this
/// as a margin, for the hard state and the records that join its frame.
const MAX_UNALLOCATED_COPY_BYTES: u64 = 64 << 10;

/// How far the log is durable. Writes are numbered from 1.
#[derive(Default)]
pub(crate) struct SyncState {
    synced_sequence: u64,
    /// Why nothing more becomes durable.
    failure: Option<String>,
}

impl SyncState {
    /// Returns the sequence number of the last durable write, or fails if the log is closed.
    pub fn get_synced_sequence(&self) -> io::Result<u64> {
        self.failure.clone().map_or(Ok(self.synced_sequence), |it| Err(io::Error::other(it)))
    }
}

/// Records that will be written with one fsync.
struct Frame {
    segment: u64,
    offset: u64,
    data: Vec<u8>,
    /// The sequence number of the last write that is durable once this frame is.
    sequence: u64,
    /// Segments that are not needed once this frame is durable.
    obsolete_segments: Vec<u64>,
}

/// An early start of a segment, which frees space on a nearly full disk.
struct RotationPlan {
    segment: u64,
    copied_groups: Vec<GroupId>,
    copied_bytes: u64,
}

struct State {
    node_id: NodeId,
    cluster_id: Option<[u8; 16]>,
    segment_bytes: u64,
    groups: BTreeMap<GroupId, GroupLog>,
    first_segment: u64,
    segment: u64,
    /// The size of the current segment, queued frames included.
    offset: u64,
    rotation_offset: u64,
    /// When the current segment started.
    rotation_time: Instant,
    /// No later segment holds an entry that its group has dropped.
    last_garbage_segment: Option<u64>,
    /// The size of each needed segment before the current one.
    segment_sizes: BTreeMap<u64, u64>,
    /// The size of the current segment's first frame, without the copied entries.
    hard_state_bytes: u64,
    /// The sum of the last [`Wal::set_unflushed_bytes`].
    unflushed_bytes: u64,
    /// The part of that which exceeded the groups' entries then, because snapshots hold it.
    unlogged_bytes: u64,
    /// The pressure after the last fsync, with the frames that were queued then.
    disk_pressure: DiskPressure,
    /// Bounded by the groups' limits on pending proposals and unanswered append requests.
    queue: VecDeque<Frame>,
    written_sequence: u64,
    /// While set, no write starts.
    is_delayed: bool,
    /// When the write in progress began.
    write_start_time: Option<Instant>,
    statistics: SyncStatistics,
}

impl State {
    fn get_open_frame(&mut self) -> &mut Frame {
        if self.queue.back().is_none_or(|frame| frame.segment != self.segment) {
            self.queue.push_back(Frame {
                segment: self.segment,
                offset: self.offset,
                data: vec![0; FRAME_HEADER_BYTES],
                sequence: self.written_sequence,
                obsolete_segments: Vec::new(),
            });
            self.offset += FRAME_HEADER_BYTES as u64;
        }
        self.queue.back_mut().expect("the queue holds a frame")
    }

    fn write_item(&mut self, item: Item) {
        let frame = self.get_open_frame();
        format::encode_item(&item, &mut frame.data);
        self.offset = frame.offset + frame.data.len() as u64;
        if let Item::Record(group_id, record) = item {
            if let Record::Purge(_) | Record::TruncateFrom(_) = record {
                self.last_garbage_segment = Some(self.segment);
            }
            self.groups.entry(group_id).or_default().apply_record(record, self.segment);
        }
    }

    /// Selects the groups whose entries move to the next segment, so that old segments can go.
    /// On a nearly full disk, only [`Self::plan_early_rotation`] does that.
    fn select_groups_to_copy(&self) -> Vec<GroupId> {
        if self.disk_pressure != DiskPressure::None {
            return Vec::new();
        }
        let live_bytes: usize = self.groups.values().map(GroupLog::get_entry_bytes).sum();
        let allowed_segment_count = 4 + 3 * live_bytes as u64 / self.segment_bytes;
        let mut candidates: Vec<_> = (self.groups.iter())
            .filter_map(|(id, log)| Some((log.get_oldest_segment()?, log.get_entry_bytes(), *id)))
            .filter(|(oldest_segment, ..)| self.segment - oldest_segment >= allowed_segment_count)
            .collect();
        candidates.sort_unstable();
        // The budget limits the delay that copying adds to one fsync.
        let mut remaining_bytes = self.segment_bytes as usize / 2;
        let selected = candidates.into_iter().take_while(|(_, entry_bytes, _)| {
            let has_budget = remaining_bytes > 0;
            remaining_bytes = remaining_bytes.saturating_sub(*entry_bytes);
            has_budget
        });
        selected.map(|(.., group_id)| group_id).collect()
    }

    /// Returns the oldest segment that a next segment with a copy of `copied_groups` needs.
    fn find_first_segment(&self, copied_groups: &[GroupId]) -> u64 {
        (self.groups.iter())
            .filter(|(group_id, _)| !copied_groups.contains(group_id))
            .filter_map(|(_, log)| log.get_oldest_segment())
            .min()
            .unwrap_or(self.segment + 1)
    }

    /// Returns the bytes that a next segment with a copy of `copied_groups` frees, and those that it takes.
    fn estimate_rotation_bytes(&self, copied_groups: &[GroupId]) -> (u64, u64) {
        let first_segment = self.find_first_segment(copied_groups);
        let freed_bytes = (self.segment_sizes.iter().chain([(&self.segment, &self.offset)]))
            .filter_map(|(segment, size)| (*segment < first_segment).then_some(size))
            .sum();
        let copied_logs = copied_groups.iter().filter_map(|group_id| self.groups.get(group_id));
        let copied_bytes: usize = copied_logs.map(GroupLog::get_entry_bytes).sum();
        (freed_bytes, copied_bytes as u64 + self.hard_state_bytes)
    }

    fn count_queued_bytes(&self) -> u64 {
        self.queue.iter().map(|frame| frame.data.len() as u64).sum()
    }

    /// Records the pressure that follows from the disk's `space`.
    fn handle_space(&mut self, space: DiskSpace) {
        let queued_bytes = self.count_queued_bytes();
        let live_bytes: usize = self.groups.values().map(GroupLog::get_entry_bytes).sum();
        // A store on this disk must hold a copy of the live entries before the log can drop them.
        // `unlogged_bytes` omits the entries that were dropped since its report.
        let flush_bytes = (live_bytes as u64 + self.unlogged_bytes).max(self.unflushed_bytes);
        let flushed_pressure = space.compute_pressure(queued_bytes + flush_bytes);
        self.disk_pressure =
            space.compute_pressure(queued_bytes).max(flushed_pressure.min(DiskPressure::Low));
    }

    /// Returns a plan if the disk's `space` is short, and a new segment would delete enough purged entries.
    fn plan_early_rotation(&self, space: DiskSpace) -> Option<RotationPlan> {
        // A queued first frame may own the disk's only allocation.
        if self.disk_pressure == DiskPressure::None || self.queue.iter().any(|it| it.offset == 0) {
            return None;
        }
        let available_bytes = space.available_bytes.saturating_sub(self.count_queued_bytes());
        let budget_bytes = self.segment_bytes.min(available_bytes) / 2;
        let mut sizes = Vec::from_iter(
            self.groups.iter().map(|(group_id, log)| (log.get_entry_bytes() as u64, *group_id)),
        );
        sizes.sort_unstable();
        let (mut copied_groups, mut copied_bytes) = (Vec::new(), 0);
        for (entry_bytes, group_id) in sizes {
            if copied_bytes + entry_bytes <= budget_bytes {
                copied_groups.push(group_id);
                copied_bytes += entry_bytes;
            }
        }
        let (freed_bytes, written_bytes) = self.estimate_rotation_bytes(&copied_groups);
        (freed_bytes > 2 * written_bytes + self.segment_bytes / MIN_RECLAIMED_DIVISOR)
            .then_some(RotationPlan { segment: self.segment + 1, copied_groups, copied_bytes })
    }

    /// Returns false if the segment of `plan` has started, or its copy now exceeds `allocated_bytes`.
    fn try_start_planned_segment(&mut self, plan: &RotationPlan, allocated_bytes: u64) -> bool {
        let written_bytes = self.estimate_rotation_bytes(&plan.copied_groups).1;
        let is_valid = plan.segment == self.segment + 1
            && written_bytes - self.hard_state_bytes <= allocated_bytes;
        if is_valid {
            self.start_segment(&plan.copied_groups);
        }
        is_valid
    }

    fn finish_disk_operation(&mut self) {
        let start_time = self.write_start_time.take();
        self.statistics.sync_time += start_time.map(|time| time.elapsed()).unwrap_or_default();
    }

    /// Starts a segment if that is due for the deletion of dropped entries. The entries of a busy
    /// group leave the old segments with its next checkpoint, which saves their copy.
    /// On a nearly full disk, the segment must free more space than it takes.
    fn erase_dropped_entries(&mut self) {
        if self.last_garbage_segment < Some(self.first_segment)
            || self.rotation_time.elapsed() < ERASURE_INTERVAL
        {
            return;
        }
        let mut copied_groups = self.select_groups_to_copy();
        let idle_groups =
            self.groups.iter().filter(|it| it.1.get_entry_bytes() <= MAX_IDLE_GROUP_BYTES);
        copied_groups.extend(idle_groups.map(|(group_id, _)| *group_id));
        if self.disk_pressure != DiskPressure::None {
            let (freed_bytes, written_bytes) = self.estimate_rotation_bytes(&copied_groups);
            if freed_bytes <= written_bytes {
                return;
            }
        }
        self.start_segment(&copied_groups);
    }

    /// Starts the next segment, with a copy of the entries of `copied_groups`.
    fn start_segment(&mut self, copied_groups: &[GroupId]) {
        let first_segment = self.find_first_segment(copied_groups);
        self.segment_sizes.insert(self.segment, self.offset);
        self.segment_sizes = self.segment_sizes.split_off(&first_segment);
        self.segment += 1;
        self.offset = 0;
        let mut items = vec![Item::Header { node_id: self.node_id, first_segment }];
        items.extend(self.cluster_id.map(Item::ClusterId));
        for (&group_id, log) in &self.groups {
            if copied_groups.contains(&group_id) {
                let entries = log.get_entries(0..u64::MAX, usize::MAX);
                items.push(Item::Record(group_id, Record::Append(entries)));
            }
            items.push(Item::Record(group_id, Record::State(Box::new(log.state.clone()))));
            if !log.incarnations.is_empty() {
                items.push(Item::Record(group_id, Record::Incarnations(log.incarnations.clone())));
            }
            if !log.fork_points.is_empty() {
                items.push(Item::Record(group_id, Record::ForkPoints(log.fork_points.clone())));
            }
        }
        self.hard_state_bytes = 0;
        for item in items {
            let (start_offset, is_copy) =
                (self.offset, matches!(item, Item::Record(_, Record::Append(_))));
            self.write_item(item);
            self.hard_state_bytes += if is_copy { 0 } else { self.offset - start_offset };
        }
        let obsolete_segments = (self.first_segment..first_segment).collect();
        self.get_open_frame().obsolete_segments = obsolete_segments;
        self.first_segment = first_segment;
        self.rotation_offset = self.offset + self.segment_bytes;
        self.rotation_time = Instant::now();
    }
}

pub(crate) struct Wal {
    state: Mutex<State>,
    disk: Arc<dyn Disk>,
    /// The sync record after the frames that [`Self::open`] wrote.
    initial_sync_record: SyncRecord,
    frame_queued: Notify,
    sync_state: watch::Sender<SyncState>,
}

impl Wal {
    /// Replays `disk`. Later records become durable only while [`Self::run_writer`] runs.
    pub async fn open(
        node_id: NodeId,
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
    ) -> io::Result<Self> {
        let mut replay = replay::replay_disk(&*disk, node_id).await?;
        let live_bytes: usize = replay.groups.values().map(GroupLog::get_entry_bytes).sum();
        let lacks_space = (disk.get_space())
            .is_some_and(|space| space.compute_pressure(live_bytes as u64) != DiskPressure::None);
        let mut copied_groups: Vec<_> = replay.groups.keys().copied().collect();
        if lacks_space && !replay.is_corrupt {
            replay.seal_segments(&*disk).await?;
            copied_groups.clear();
        }
        let last_segment = replay.segments.last().copied().unwrap_or(0);
        let segment_sizes = BTreeMap::from_iter(
            replay.last_frames.iter().map(|(segment, frame)| (*segment, frame.end as u64)),
        );
        let mut state = State {
            node_id,
            cluster_id: replay.cluster_id,
            segment_bytes: segment_bytes.max(1),
            groups: replay.groups,
            first_segment: last_segment + 1,
            segment: last_segment,
            offset: segment_sizes.get(&last_segment).copied().unwrap_or(0),
            rotation_offset: 0,
            rotation_time: Instant::now(),
            last_garbage_segment: Some(last_segment),
            segment_sizes,
            hard_state_bytes: 0,
            unflushed_bytes: 0,
            unlogged_bytes: 0,
            disk_pressure: DiskPressure::None,
            queue: VecDeque::new(),
            written_sequence: 0,
            is_delayed: false,
            write_start_time: None,
            statistics: SyncStatistics::default(),
        };
        state.start_segment(&copied_groups);
        let mut initial_sync_record = SyncRecord::default();
        for mut frame in std::mem::take(&mut state.queue) {
            if let Err(error) = write_frame(&*disk, &mut frame, &mut initial_sync_record).await {
                // Otherwise each failed start would leave a full disk fuller.
                let _ = disk.delete_segment(frame.segment).await;
                return Err(error);
            }
        }
        if replay.is_corrupt {
            tracing::error!(node_id, "the write-ahead log is corrupt; refetching it from peers");
        }
        for segment in replay.segments.into_iter().filter(|it| *it < state.first_segment) {
            match replay.is_corrupt {
                true => disk.quarantine_segment(segment).await?,
                false => disk.delete_segment(segment).await?,
            }
        }
        state.disk_pressure =
            disk.get_space().map(|space| space.compute_pressure(0)).unwrap_or_default();
        let sync_state = watch::Sender::default();
        let (state, frame_queued) = (Mutex::new(state), Notify::new());
        Ok(Self { state, disk, initial_sync_record, frame_queued, sync_state })
    }

    /// Calls `read` with the log of `group_id`, which includes records that are not yet durable.
    pub fn read_group<T>(&self, group_id: GroupId, read: impl FnOnce(&GroupLog) -> T) -> T {
        read(self.state.lock().groups.get(&group_id).unwrap_or(&GroupLog::default()))
    }

    /// Lists the groups that hold entries or a purged prefix, which excludes tombstones.
    pub fn list_groups(&self) -> Vec<GroupId> {
        let state = self.state.lock();
        let stored = state.groups.iter().filter(|(_, log)| log.get_last_log_id().is_some());
        stored.map(|(group_id, _)| *group_id).collect()
    }

    /// Writes `records` atomically.
    pub fn write_records(&self, group_id: GroupId, records: impl IntoIterator<Item = Record>) {
        let mut state = self.state.lock();
        if state.offset >= state.rotation_offset {
            let copied_groups = state.select_groups_to_copy();
            state.start_segment(&copied_groups);
        }
        records.into_iter().for_each(|record| state.write_item(Item::Record(group_id, record)));
        state.written_sequence += 1;
        state.get_open_frame().sequence = state.written_sequence;
        drop(state);
        self.frame_queued.notify_one();
    }

    pub fn get_cluster_id(&self) -> Option<[u8; 16]> {
        self.state.lock().cluster_id
    }

    /// Writes `cluster_id`, unless the log has one.
    pub fn record_cluster_id(&self, cluster_id: [u8; 16]) {
        let mut state = self.state.lock();
        if state.cluster_id.is_none() {
            state.cluster_id = Some(cluster_id);
            state.write_item(Item::ClusterId(cluster_id));
            drop(state);
            self.request_sync();
        }
    }

    /// Writes a frame, even an empty one.
    pub fn request_sync(&self) {
        self.write_records(0, []);
    }

    /// Returns the duration of the write in progress.
    pub fn get_stall_duration(&self) -> Duration {
        self.state.lock().write_start_time.map(|time| time.elapsed()).unwrap_or_default()
    }

    /// See [`crate::Host::set_unflushed_bytes`].
    pub fn set_unflushed_bytes(&self, byte_counts: &[(GroupId, u64)]) {
        let state = &mut *self.state.lock();
        let count_unlogged_bytes = |(group_id, byte_count): &(GroupId, u64)| {
            let entry_bytes = state.groups.get(group_id).map_or(0, GroupLog::get_entry_bytes);
            byte_count.saturating_sub(entry_bytes as u64)
        };
        state.unlogged_bytes = byte_counts.iter().map(count_unlogged_bytes).sum();
        state.unflushed_bytes = byte_counts.iter().map(|(_, byte_count)| byte_count).sum();
    }

    pub fn get_disk_pressure(&self) -> DiskPressure {
        self.state.lock().disk_pressure
    }

    /// Sets whether the next fsync waits for further records.
    pub fn set_delayed(&self, is_delayed: bool) {
        if std::mem::replace(&mut self.state.lock().is_delayed, is_delayed) && !is_delayed {
            self.frame_queued.notify_one();
        }
    }

    /// Returns the sequence number of the last write.
    pub fn get_written_sequence(&self) -> u64 {
        self.state.lock().written_sequence
    }

    pub fn watch_sync_state(&self) -> watch::Receiver<SyncState> {
        self.sync_state.subscribe()
    }

    /// Waits until every record written before the call is durable.
    pub async fn flush(&self) -> io::Result<()> {
        let (sequence, mut sync_state) = (self.get_written_sequence(), self.watch_sync_state());
        let has_ended = |it: &SyncState| it.failure.is_some() || it.synced_sequence >= sequence;
        let state = sync_state.wait_for(has_ended).await.map_err(io::Error::other)?;
        state.get_synced_sequence().map(drop)
    }

    /// Fails every waiting and future flush with `error`.
    pub fn close(&self, error: &io::Error) {
        self.sync_state.send_modify(|it| _ = it.failure.get_or_insert_with(|| error.to_string()));
    }

    fn take_frame(&self) -> Option<Frame> {
        let state = &mut *self.state.lock();
        let frame = state.queue.pop_front_if(|_| !state.is_delayed)?;
        state.write_start_time = Some(Instant::now());
        Some(frame)
    }

    /// Returns an early rotation that is due, and needs an allocation.
    fn record_sync(&self, sequence: u64) -> Option<RotationPlan> {
        let mut state = self.state.lock();
        state.finish_disk_operation();
        state.statistics.sync_count += 1;
        let mut plan = self.disk.get_space().and_then(|space| {
            state.handle_space(space);
            state.plan_early_rotation(space)
        });
        if let Some(plan) = plan.take_if(|it| it.copied_bytes <= MAX_UNALLOCATED_COPY_BYTES) {
            state.start_segment(&plan.copied_groups);
        }
        state.erase_dropped_entries();
        drop(state);
        self.sync_state.send_modify(|state| {
            assert!(state.synced_sequence <= sequence, "frames become durable in order");
            state.synced_sequence = sequence;
        });
        plan
    }

    /// Allocates the space of `plan`, and starts its segment. If another program has taken that space,
    /// or the log has outgrown the plan meanwhile, the next fsync plans again.
    async fn run_early_rotation(&self, plan: RotationPlan) {
        let byte_count = plan.copied_bytes + MAX_UNALLOCATED_COPY_BYTES / 2;
        self.state.lock().write_start_time = Some(Instant::now());
        let is_allocated = self.disk.allocate_segment(plan.segment, byte_count).await;
        if !(is_allocated && self.state.lock().try_start_planned_segment(&plan, byte_count)) {
            self.disk.allocate_segment(plan.segment, 0).await;
        }
        self.state.lock().finish_disk_operation();
    }

    pub fn get_statistics(&self) -> SyncStatistics {
        let state = self.state.lock();
        let elapsed = state.write_start_time.map(|time| time.elapsed()).unwrap_or_default();
        SyncStatistics { sync_time: state.statistics.sync_time + elapsed, ..state.statistics }
    }

    /// Writes queued frames until the disk fails, which closes the log.
    pub async fn run_writer(&self) {
        let mut sync_record = self.initial_sync_record;
        loop {
            let Some(mut frame) = self.take_frame() else {
                self.frame_queued.notified().await;
                continue;
            };
            if let Err(error) = write_frame(&*self.disk, &mut frame, &mut sync_record).await {
                return self.close(&error);
            }
            let plan = self.record_sync(frame.sequence);
            for segment in frame.obsolete_segments {
                // Unlinking a large file is slow, and must not delay the next fsync.
                let disk = self.disk.clone();
                tokio::spawn(async move {
                    if let Err(error) = disk.delete_segment(segment).await {
                        tracing::warn!(segment, %error, "cannot delete a log segment");
                    }
                });
            }
            if let Some(plan) = plan {
                self.run_early_rotation(plan).await;
            }
        }
    }
}

/// Makes `frame` durable, and then stores `sync_record`, to which it adds the frame.
async fn write_frame(
    disk: &dyn Disk,
    frame: &mut Frame,
    sync_record: &mut SyncRecord,
) -> io::Result<()> {
    format::seal_frame(&mut frame.data, frame.segment, frame.offset);
    *sync_record = sync_record.add_frame(frame.segment, &frame.data[..FRAME_HEADER_BYTES]);
    disk.append_and_sync(frame.segment, std::mem::take(&mut frame.data)).await?;
    disk.write_sync_record(*sync_record)
}
