//! Brings the result of each watch up to the replica's data, and derives the subscription's filter.
//!
//! Invariant: only the thread that has the [`Follower`](super::Follower) runs watches, so the results
//! of a watch are in the order of their views.

use std::{sync::Arc, time::Duration};

use lazypage_core::{
    PageSet, SnapshotId,
    wire::{ChangeFilter, MAX_FILTER_FINGERPRINT_COUNT},
};

use super::{
    SyncPolicy, WatchId,
    registry::{Registry, compute_result_digest},
};
use crate::{Replica, data_version::DataVersion, sql::WatchRun};

/// Each notification wakes all waiting threads, of which each watch can have one.
const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(50);

impl Replica {
    /// Updates each watch that has not seen the current data. With `may_fetch`, those that still lack
    /// pages then use the network.
    pub(super) fn update_watches(&self, may_fetch: bool) {
        let engine = &self.engine;
        let shared = engine.lock();
        let data_version = Some(DataVersion::read(&shared.state));
        let watches = shared.live.watches.iter();
        let due =
            watches.filter(|(_, watch)| watch.data_version != data_version || watch.miss.is_some());
        let ids = Vec::from_iter(due.map(|(id, _)| *id));
        drop(shared);
        let runs = ids.iter().map(|&id| (id, false));
        let (mut notification_time, mut has_run) =
            (engine.get_time() + NOTIFICATION_INTERVAL, false);
        for (id, may_fetch) in runs.chain(ids.iter().filter(|_| may_fetch).map(|&id| (id, true))) {
            // A fetch can take long, so the results before it are delivered first.
            if has_run && (may_fetch || engine.get_time() >= notification_time) {
                engine.update(|_| ());
                (notification_time, has_run) = (engine.get_time() + NOTIFICATION_INTERVAL, false);
            }
            has_run |= self.update_watch(id, may_fetch);
        }
        if has_run {
            engine.update(|_| ());
        }
    }

    /// Returns whether it has run the query.
    fn update_watch(&self, id: WatchId, may_fetch: bool) -> bool {
        let shared = self.engine.lock_current();
        // The view is opened later, so it is at least as new.
        let data_version = Some(DataVersion::read(&shared.state));
        let Some(watch) = shared.live.watches.get(&id) else { return false };
        let is_due =
            if may_fetch { watch.miss.is_some() } else { watch.data_version != data_version };
        if !is_due {
            return false;
        }
        let query = watch.query.clone();
        let dependencies =
            watch.dependencies.clone().filter(|_| !watch.has_rebased_token(&shared.state));
        drop(shared);
        let dependencies = dependencies.and_then(|it| self.revalidate_dependencies(&query, &it));
        if let Some(dependencies) = dependencies {
            if let Some(watch) = self.engine.lock().live.watches.get_mut(&id) {
                (watch.data_version, watch.dependencies) =
                    (data_version, Some(dependencies.into()));
            }
            return false;
        }
        let run = self.run_watched_query(&query, may_fetch);
        let run = run.map(|run| (compute_result_digest(&run.result), run));
        let mut shared = self.engine.lock();
        let (live, state) = shared.split_live_state();
        let Some(watch) = live.watches.get_mut(&id) else { return false };
        live.filter_revision += 1;
        (watch.data_version, watch.dependencies, watch.miss) = (data_version, None, None);
        watch.has_failed_fetch = run.is_err() && (may_fetch || watch.has_failed_fetch);
        match run {
            Ok((digest, WatchRun { result, dependencies })) => {
                watch.dependencies = dependencies.map(Arc::new);
                watch.set_result(digest, result, state);
            }
            Err(error) => {
                if may_fetch {
                    watch.set_error(error.clone(), state);
                }
                watch.miss = Some(error);
            }
        }
        true
    }
}

impl Registry {
    /// Returns whether the result of a watch is known only on top of the device's own writes.
    pub(super) fn has_watch_without_dependencies(&self) -> bool {
        self.watches.values().any(|watch| watch.dependencies.is_none())
    }

    /// Returns the filter that covers all streams. `snapshot` is the replica's.
    pub(super) fn build_filter(&self, snapshot: SnapshotId) -> ChangeFilter {
        let every_commit =
            ChangeFilter { since: snapshot, matches_every_commit: true, ..ChangeFilter::default() };
        if self.get_sync_policy() == SyncPolicy::EveryCommit
            || self.has_watch_without_dependencies()
        {
            return every_commit;
        }
        let mut filter = ChangeFilter { since: snapshot, ..ChangeFilter::default() };
        for dependencies in self.watches.values().flat_map(|watch| &watch.dependencies) {
            if dependencies.snapshot.lsn < filter.since.lsn {
                filter.since = dependencies.snapshot;
            }
            filter.pages.0 |= &dependencies.parts.pages.0;
            filter.fingerprints.extend(&dependencies.parts.fingerprints);
        }
        filter.fingerprints.retain(|(index, _)| !filter.pages.contains(*index));
        filter.fingerprints.sort_unstable();
        filter.fingerprints.dedup();
        // Page 0 changes most often, and comes first.
        let kept_count = filter.fingerprints.len().min(MAX_FILTER_FINGERPRINT_COUNT);
        let excess = PageSet::from_iter(filter.fingerprints.drain(kept_count..).map(|it| it.0));
        filter.pages.0 |= excess.0;
        if filter.check_size().is_ok() { filter } else { every_commit }
    }
}
