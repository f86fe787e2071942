//! Finds the waiting devices whose live queries a commit may affect.
//!
//! A volume with watchers has one task, which checks all commits since its last round together. A
//! commit wakes only that task, and a volume without watchers has no state here.

mod matching;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use lazypage_core::{PageSet, Result, SnapshotId, VolumeId, error, wire::ChangeFilter};
use lazypage_shard::{Shard, SnapshotView, VolumeHead};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

pub use self::matching::count_filter_bytes;
use self::matching::{IndexedFilter, find_matches};

/// The pause after a round. It grows with the watchers, so that rounds take a bounded share of a core.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
const ROUND_INTERVAL_PER_WATCHER: Duration = Duration::from_micros(20);

type Registry = Mutex<BTreeMap<VolumeId, Weak<WatchedVolume>>>;

/// The volumes of one node that have watchers.
#[derive(Default)]
pub struct WatchedVolumes(Arc<Registry>);

#[derive(Default)]
struct WatcherList {
    entries: BTreeMap<u64, (Arc<IndexedFilter>, oneshot::Sender<SnapshotId>)>,
    last_id: u64,
    /// The rounds have ended, so no watcher may be added.
    is_closed: bool,
}

/// Its watchers own it. Dropping it ends its rounds.
struct WatchedVolume {
    volume_id: VolumeId,
    registry: Arc<Registry>,
    watchers: Arc<Mutex<WatcherList>>,
    task: tokio::task::JoinHandle<()>,
}

impl Drop for WatchedVolume {
    fn drop(&mut self) {
        self.task.abort();
        let mut registry = self.registry.lock();
        if registry.get(&self.volume_id).is_some_and(|volume| volume.strong_count() == 0) {
            registry.remove(&self.volume_id);
        }
    }
}

/// One waiting request. Dropping it ends its registration.
pub struct Watcher {
    id: u64,
    volume: Arc<WatchedVolume>,
    filter: Arc<IndexedFilter>,
    matched_head: oneshot::Receiver<SnapshotId>,
}

impl WatchedVolumes {
    /// Registers `filter` for the heads that follow this call.
    pub fn add_watcher(
        &self,
        shard: &Shard,
        volume_id: VolumeId,
        filter: ChangeFilter,
    ) -> Result<Watcher> {
        let volume = self.open_volume(shard, volume_id)?;
        let (filter, (sender, matched_head)) =
            (Arc::new(IndexedFilter::new(filter)), oneshot::channel());
        let mut watchers = volume.watchers.lock();
        watchers.last_id += 1;
        let id = watchers.last_id;
        if !watchers.is_closed {
            watchers.entries.insert(id, (filter.clone(), sender));
        }
        drop(watchers);
        metrics::gauge!("lazypage_watchers").increment(1);
        Ok(Watcher { id, volume, filter, matched_head })
    }

    fn open_volume(&self, shard: &Shard, volume_id: VolumeId) -> Result<Arc<WatchedVolume>> {
        // It is dropped after the lock, which its destructor takes.
        let existing;
        let mut registry = self.0.lock();
        existing = registry.get(&volume_id).and_then(Weak::upgrade);
        if let Some(volume) = existing.as_ref().filter(|volume| !volume.watchers.lock().is_closed) {
            return Ok(volume.clone());
        }
        let mut heads = shard.watch_head(volume_id)?;
        let checked_head = heads.borrow_and_update().snapshot.id;
        let watchers = Arc::<Mutex<WatcherList>>::default();
        let rounds = Rounds { shard: shard.clone(), volume_id, watchers: watchers.clone() };
        let task = tokio::spawn(rounds.run_until_failure(heads, checked_head));
        let volume =
            Arc::new(WatchedVolume { volume_id, registry: self.0.clone(), watchers, task });
        registry.insert(volume_id, Arc::downgrade(&volume));
        Ok(volume)
    }
}

impl Watcher {
    /// Returns whether `view` matches the filter.
    pub async fn is_matched_by(&self, view: &SnapshotView) -> Result<bool> {
        let since = self.filter.since;
        if !view.is_ancestor(since).await? {
            return Ok(true);
        }
        if since == view.get_info().id {
            return Ok(false);
        }
        let changed = view.find_changed_pages(&self.filter.all_pages, since.lsn).await?;
        Ok(find_matches(view, &changed, &[&self.filter]).await?[0])
    }

    /// Returns the first head that a round finds to match the filter.
    pub async fn wait_for_match(&mut self) -> Result<SnapshotId> {
        let result = (&mut self.matched_head).await;
        result.map_err(|_| error!(Unavailable, "this node no longer follows the volume's commits"))
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.volume.watchers.lock().entries.remove(&self.id);
        metrics::gauge!("lazypage_watchers").decrement(1);
    }
}

/// The task of one volume. When it ends, its watchers fail, and their devices ask again.
struct Rounds {
    shard: Shard,
    volume_id: VolumeId,
    watchers: Arc<Mutex<WatcherList>>,
}

impl Rounds {
    async fn run_until_failure(
        self,
        mut heads: watch::Receiver<VolumeHead>,
        mut checked_head: SnapshotId,
    ) {
        while heads.wait_for(|head| head.snapshot.id != checked_head).await.is_ok() {
            match self.run_round(checked_head).await {
                Ok(head) => checked_head = head,
                Err(error) => return tracing::debug!(%error, "cannot check the watchers"),
            }
            let watcher_count = self.watchers.lock().entries.len() as u32;
            let interval = MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_WATCHER * watcher_count);
            tokio::time::sleep(interval).await;
        }
    }

    /// Notifies the watchers that the commits after `checked_head` match. Returns the head.
    async fn run_round(&self, checked_head: SnapshotId) -> Result<SnapshotId> {
        let view = self.shard.open_head(self.volume_id)?;
        let head = view.get_info().id;
        if !view.is_ancestor(checked_head).await? {
            return Err(error!(Unavailable, "the head {} has another history", head.lsn));
        }
        let changed = view.summarize_changes(checked_head.lsn).await?;
        let (ids, filters) = self.list_candidates(&changed);
        let filters = Vec::from_iter(filters.iter().map(|filter| &**filter));
        let matches = find_matches(&view, &changed, &filters).await?;
        let mut watchers = self.watchers.lock();
        for (id, _) in ids.iter().zip(matches).filter(|(_, is_matched)| *is_matched) {
            if let Some((_, sender)) = watchers.entries.remove(id) {
                let _ = sender.send(head);
            }
        }
        Ok(head)
    }

    fn list_candidates(&self, changed: &PageSet) -> (Vec<u64>, Vec<Arc<IndexedFilter>>) {
        let watchers = self.watchers.lock();
        let candidates = watchers.entries.iter().filter(|(_, entry)| entry.0.may_match(changed));
        candidates.map(|(id, (filter, _))| (*id, filter.clone())).unzip()
    }
}

impl Drop for Rounds {
    fn drop(&mut self) {
        let mut watchers = self.watchers.lock();
        watchers.is_closed = true;
        watchers.entries.clear();
    }
}
