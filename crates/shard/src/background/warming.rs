//! Keeps the pages that the leader reads most in the caches of the other replicas.
//!
//! The leader counts its reads and logs the hottest pages. That command changes no state: each
//! follower reads those pages, so that it does not start cold if it becomes the leader.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
use lazypage_consensus::DiskPressure;
use lazypage_core::{PageSet, Result, VolumeId, wire::WriteRef};
use tokio::time::sleep;

use crate::{Shard, command::Operation};

/// A page is hot with this many reads in an interval: about one per second.
const MIN_READ_COUNT: u16 = 30;
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// A node follows about twice as many shards as it leads, and their pages share its cache.
const MAX_HOT_PAGE_COUNT: usize = 1024;
const VOLUMES_IN_FLIGHT: usize = 4;

/// Pages by volume, ascending by id like the layers in an object.
pub(crate) type HotPages = Vec<(VolumeId, PageSet)>;

impl Shard {
    /// Returns the pages that this replica has read most since the last call.
    fn take_hot_pages(&self) -> HotPages {
        let tables: Vec<_> = (self.lock_state().iter_volumes())
            .filter_map(|it| Some((it.head.snapshot.volume_id, it.page_table.get()?.clone())))
            .collect();
        let mut pages = Vec::new();
        for (volume_id, table) in tables {
            let counts = table.take_read_counts(MIN_READ_COUNT).into_iter();
            pages.extend(counts.map(|(index, count)| (Reverse(count), volume_id, index)));
        }
        pages.sort_unstable();
        let mut volumes = BTreeMap::<_, PageSet>::new();
        for (_, volume_id, index) in pages.into_iter().take(MAX_HOT_PAGE_COUNT) {
            volumes.entry(volume_id).or_default().insert(index);
        }
        volumes.into_iter().collect()
    }

    pub(super) async fn run_hot_page_loop(&self, term: u64) {
        loop {
            sleep(REPORT_INTERVAL).await;
            let pages = self.take_hot_pages();
            if !pages.is_empty()
                && self.check_log_size().is_ok()
                && self.check_disk_pressure(DiskPressure::None).is_ok()
            {
                // The next report replaces a lost one.
                _ = self.propose_in_term(term, Operation::ReportHotPages(pages)).await;
            }
        }
    }

    /// Runs on every replica. A report that arrives during a round replaces any earlier one.
    pub(super) async fn run_warming_loop(&self) {
        let mut reports = self.group.get_state_machine().hot_pages.subscribe();
        while reports.changed().await.is_ok() {
            let pages = reports.borrow_and_update().clone();
            if !self.get_status().is_serving {
                let warm_volume =
                    |(id, pages)| async move { _ = self.warm_volume(id, pages).await };
                stream::iter(pages).for_each_concurrent(VOLUMES_IN_FLIGHT, warm_volume).await;
            }
        }
    }

    /// Loads `pages`, and the filters that the outcome lookup of a recently created write needs.
    async fn warm_volume(&self, volume_id: VolumeId, pages: PageSet) -> Result<()> {
        let head = self.open_head(volume_id)?;
        head.read_raw_pages(&pages.range(..head.get_info().page_count).collect::<Vec<_>>()).await?;
        let created_lsn =
            Some(self.lock_state().get_volume(volume_id)?.retention.get_snapshot_floor());
        self.find_outcome(volume_id, WriteRef { created_lsn, ..WriteRef::default() })
            .await
            .map(drop)
    }
}
