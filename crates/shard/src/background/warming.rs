//! Keeps the pages that the leader reads most in the caches of the other replicas.
//!
//! The leader samples its reads and logs the hottest pages. That command changes no state: each
//! follower reads those pages, so that it does not start cold if it becomes the leader.

use std::{
    collections::{BTreeMap, HashMap},
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use lazypage_core::{PageIndex, PageSet, Result, VolumeId, wire::WriteRef};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Shard, command::Operation};

/// One read in this many is counted. It is prime, so that it does not follow a script's pattern.
const SAMPLE_PERIOD: u32 = 17;
/// A page is hot with this many samples in an interval: about one read per second.
const MIN_SAMPLE_COUNT: u32 = 2;
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
const MAX_SAMPLED_PAGE_COUNT: usize = 16_384;
/// A node follows about twice as many shards as it leads, and their pages share its cache.
const MAX_HOT_PAGE_COUNT: usize = 1024;
const VOLUMES_IN_FLIGHT: usize = 4;

/// Pages by volume, ascending by id like the layers in an object.
pub(crate) type HotPages = Vec<(VolumeId, PageSet)>;

/// The reads of one replica since its last report.
#[derive(Default)]
pub(crate) struct ReadSamples {
    read_count: AtomicU32,
    sample_counts: Mutex<HashMap<(VolumeId, PageIndex), u32>>,
}

impl ReadSamples {
    pub fn record_read(&self, volume_id: VolumeId, index: PageIndex) {
        if self.read_count.fetch_add(1, Relaxed).is_multiple_of(SAMPLE_PERIOD) {
            let (mut counts, key) = (self.sample_counts.lock(), (volume_id, index));
            if counts.len() < MAX_SAMPLED_PAGE_COUNT || counts.contains_key(&key) {
                let count = counts.entry(key).or_default();
                *count = count.saturating_add(1);
            }
        }
    }

    fn take_hot_pages(&self) -> HotPages {
        let counts = std::mem::take(&mut *self.sample_counts.lock());
        let mut pages: Vec<_> = counts.into_iter().filter(|it| it.1 >= MIN_SAMPLE_COUNT).collect();
        pages.sort_unstable_by_key(|&(key, count)| (std::cmp::Reverse(count), key));
        let mut volumes = BTreeMap::<_, PageSet>::new();
        for ((volume_id, index), _) in pages.into_iter().take(MAX_HOT_PAGE_COUNT) {
            volumes.entry(volume_id).or_default().insert(index);
        }
        volumes.into_iter().collect()
    }
}

impl Shard {
    pub(super) async fn run_hot_page_loop(&self, term: u64) {
        loop {
            sleep(REPORT_INTERVAL).await;
            let pages = self.background.read_samples.take_hot_pages();
            if !pages.is_empty() && self.check_log_size().is_ok() {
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
