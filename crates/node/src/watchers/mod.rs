//! Finds the waiting devices whose live queries a commit may affect.
//!
//! A volume with watchers has one task, which checks all commits since its last round together. A
//! commit wakes only that task, and a volume without watchers has no state here.

mod index;
mod matching;
mod reservation;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use lazypage_core::{Result, SnapshotId, VolumeId, error, wire::ChangeFilter};
use lazypage_shard::{Shard, SnapshotView, VolumeHead};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

pub use self::reservation::reserve_filter;
use self::{
    index::{WatcherId, WatcherIndex},
    matching::{IndexedFilter, find_matches, visit_fingerprints},
};

/// The pause after a round. It grows with the watchers that each round visits, so that rounds take a
/// bounded share of a core.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(25);
const ROUND_INTERVAL_PER_UNINDEXED_WATCHER: Duration = Duration::from_micros(50);

type Registry = Mutex<BTreeMap<VolumeId, Weak<WatchedVolume>>>;

/// The volumes of one node that have watchers.
#[derive(Default)]
pub struct WatchedVolumes(Arc<Registry>);

/// Its watchers own it. Dropping it ends its rounds.
struct WatchedVolume {
    volume_id: VolumeId,
    registry: Arc<Registry>,
    watchers: Arc<Mutex<WatcherIndex>>,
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
    id: WatcherId,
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
        let id = volume.watchers.lock().add_watcher(filter.clone(), sender);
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
        let watchers = Arc::<Mutex<WatcherIndex>>::default();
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
        self.volume.watchers.lock().remove_watcher(self.id);
        metrics::gauge!("lazypage_watchers").decrement(1);
    }
}

/// The task of one volume. When it ends, its watchers fail, and their devices ask again.
struct Rounds {
    shard: Shard,
    volume_id: VolumeId,
    watchers: Arc<Mutex<WatcherIndex>>,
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
            let watcher_count = self.watchers.lock().get_unindexed_count() as u32;
            let interval =
                MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_UNINDEXED_WATCHER * watcher_count);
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
        let mut ids = self.watchers.lock().list_whole_page_watchers(&changed);
        let pages = self.watchers.lock().list_fingerprinted_pages(&changed);
        visit_fingerprints(&view, &pages, |index, _, actual| {
            self.watchers.lock().collect_mismatches(index, actual, &mut ids);
        })
        .await?;

        // The snapshot of some of those watchers already has the change.
        let find_entry = |id| Some((id, self.watchers.lock().find_filter(id)?));
        let candidates = Vec::from_iter(ids.into_iter().filter_map(find_entry));
        let filters = Vec::from_iter(candidates.iter().map(|(_, filter)| &**filter));
        for ((id, _), is_matched) in
            candidates.iter().zip(find_matches(&view, &changed, &filters).await?)
        {
            if is_matched && let Some(sender) = self.watchers.lock().remove_watcher(*id) {
                let _ = sender.send(head);
            }
        }
        Ok(head)
    }
}

impl Drop for Rounds {
    fn drop(&mut self) {
        self.watchers.lock().close();
    }
}
