//! Lets one of several continuous backups add the points, while the others wait.
//!
//! A process whose point is refused loses its captures. If two took turns, neither would store a shard
//! whose copy lasts longer than one turn.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use lazypage_core::{Result, wire::ClusterIdentity};
use tokio::time::{Instant, sleep_until};

use crate::{BackupOptions, BackupProgress, Repository, read_time_ms};

/// A process takes over after this multiple of its interval without a new point. The points of a healthy
/// process are at most 1.5 intervals apart.
const TIMEOUT_INTERVAL_COUNT: u32 = 2;
const POLLS_PER_INTERVAL: u32 = 2;
const MAX_DOUBLING_COUNT: u32 = 10;

/// The state of one process between its refused points.
#[derive(Default)]
pub(crate) struct Standby {
    /// [`crate::RestorePoint::get_time_ms`] of the newest point at the last refusal.
    point_time_ms: Option<u64>,
    /// The consecutive refusals between which that time has not advanced. Each doubles the timeout, since
    /// the takeovers may be what prevents the progress.
    doubling_count: u32,
}

impl Standby {
    /// Returns once no other process adds points of `cluster` after the point `sequence`. Without an
    /// interval it returns at once.
    pub async fn wait_for_takeover(
        &mut self,
        repository: &Repository,
        (cluster, mut sequence): (ClusterIdentity, u64),
        BackupOptions { interval, retention }: BackupOptions,
        progress: &BackupProgress,
    ) -> Result<()> {
        let Some(interval) = interval else { return Ok(()) };
        let mut deadline = None;
        loop {
            match repository.find_point(u64::MAX).await? {
                Some(point) if point.cluster != cluster => return Ok(()),
                Some(point) if point.sequence > sequence => {
                    let mut age = Duration::ZERO;
                    if deadline.is_none() {
                        tracing::info!("another process has added a restore point; standing by");
                        self.record_refusal(point.get_time_ms());
                        let age_ms = read_time_ms().saturating_sub(point.created_at_ms);
                        age = Duration::from_millis(age_ms).min(interval);
                    }
                    let timeout = interval * (TIMEOUT_INTERVAL_COUNT << self.doubling_count);
                    (sequence, deadline) = (point.sequence, Some(Instant::now() + timeout - age));
                    progress.point_time_ms.store(point.get_time_ms(), Relaxed);
                }
                _ => {}
            }
            let Some(deadline) = deadline.filter(|deadline| *deadline > Instant::now()) else {
                return Ok(());
            };
            if retention.is_some() {
                repository.resolve_retention(retention).await?;
            }
            sleep_until(deadline.min(Instant::now() + interval / POLLS_PER_INTERVAL)).await;
        }
    }

    fn record_refusal(&mut self, point_time_ms: u64) {
        let has_advanced = self.point_time_ms.replace(point_time_ms) != Some(point_time_ms);
        self.doubling_count =
            if has_advanced { 0 } else { MAX_DOUBLING_COUNT.min(self.doubling_count + 1) };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lazypage_core::Digest;
    use object_store::memory::InMemory;
    use tokio::time::sleep;

    use super::*;
    use crate::RestorePoint;

    const INTERVAL: Duration = Duration::from_secs(20);

    #[tokio::test(start_paused = true)]
    async fn takeover_follows_the_last_point_and_is_delayed_while_the_lag_grows() {
        let (repository, mut standby) =
            (Repository::new(Arc::new(InMemory::new())), Standby::default());
        let cluster = ClusterIdentity { cluster_id: Digest::default(), shard_count: 0 };
        let options = BackupOptions { interval: Some(INTERVAL), retention: None };
        let progress = BackupProgress::default();
        for (previous_sequence, expected_timeout) in [(0, 2 * INTERVAL), (5, 4 * INTERVAL)] {
            let add_points = async {
                for sequence in previous_sequence + 1..=previous_sequence + 5 {
                    let point = RestorePoint {
                        sequence,
                        cluster,
                        created_at_ms: read_time_ms(),
                        shards: Vec::new(),
                        revocations: String::new(),
                        is_discontinuous: false,
                        id: 0,
                    };
                    assert_eq!(repository.add_point(&point, sequence - 1).await, Ok(true));
                    sleep(INTERVAL).await;
                }
                Instant::now() - INTERVAL
            };
            let wait = async {
                sleep(Duration::from_secs(1)).await;
                let own_point = (cluster, previous_sequence);
                standby
                    .wait_for_takeover(&repository, own_point, options, &progress)
                    .await
                    .unwrap();
                Instant::now()
            };
            let (last_point_time, takeover_time) = tokio::join!(add_points, wait);
            let delay = takeover_time - last_point_time;
            assert!((expected_timeout..expected_timeout + INTERVAL).contains(&delay), "{delay:?}");
        }
    }
}
