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
/// It also takes over after this multiple of its interval in which new points have not advanced the oldest
/// shard, since the fault may be local to the other process.
const STALL_INTERVAL_COUNT: u32 = 8;
const POLLS_PER_INTERVAL: u32 = 2;
const MAX_DOUBLING_COUNT: u32 = 10;

/// The state of one process between its refused points.
#[derive(Default)]
pub(crate) struct Standby {
    /// [`crate::RestorePoint::get_time_ms`] of the newest point at the last refusal.
    point_time_ms: Option<u64>,
    /// The consecutive takeovers with a point during which that time has not advanced. Each doubles the
    /// stall timeout, since the takeovers may be what prevents the progress.
    stall_doubling_count: u32,
    /// Likewise for the takeovers after no new point, and their timeout.
    doubling_count: u32,
    last_takeover: Option<Takeover>,
}

#[derive(Clone, Copy)]
struct Takeover {
    /// The sequence of the newest point at that time.
    sequence: u64,
    /// Whether the other process was still adding points.
    is_after_stall: bool,
}

impl Standby {
    /// Returns once no other process adds points of `cluster` after the point `sequence`, or once its points
    /// no longer advance. Without an interval it returns at once.
    pub async fn wait_for_takeover(
        &mut self,
        repository: &Repository,
        (cluster, mut sequence): (ClusterIdentity, u64),
        BackupOptions { interval, retention }: BackupOptions,
        progress: &BackupProgress,
    ) -> Result<()> {
        let Some(interval) = interval else { return Ok(()) };
        let mut deadline = None;
        // The highest `get_time_ms` of the points, and the instant of its first observation.
        let (mut point_time_ms, mut advance_time) = (0, Instant::now());
        loop {
            match repository.find_point(u64::MAX).await? {
                Some(point) if point.cluster != cluster => return Ok(()),
                Some(point) if point.sequence > sequence => {
                    let mut age = Duration::ZERO;
                    if deadline.is_none() {
                        tracing::info!("another process has added a restore point; standing by");
                        self.record_refusal(sequence, point.get_time_ms());
                        let age_ms = read_time_ms().saturating_sub(point.created_at_ms);
                        age = Duration::from_millis(age_ms).min(interval);
                        point_time_ms = point.get_time_ms();
                    } else if point.get_time_ms() > point_time_ms {
                        if advance_time.elapsed() < self.compute_stall_timeout(interval) / 4 {
                            self.stall_doubling_count = self.stall_doubling_count.saturating_sub(1);
                        }
                        (point_time_ms, advance_time) = (point.get_time_ms(), Instant::now());
                    }
                    let timeout = interval * (TIMEOUT_INTERVAL_COUNT << self.doubling_count);
                    (sequence, deadline) = (point.sequence, Some(Instant::now() + timeout - age));
                    progress.point_time_ms.store(point.get_time_ms(), Relaxed);
                }
                _ => {}
            }
            let Some(point_deadline) = deadline else { return Ok(()) };
            let deadline = point_deadline.min(advance_time + self.compute_stall_timeout(interval));
            if deadline <= Instant::now() {
                let is_after_stall = deadline < point_deadline;
                self.last_takeover = Some(Takeover { sequence, is_after_stall });
                return Ok(());
            }
            if retention.is_some() {
                repository.resolve_retention(retention).await?;
            }
            sleep_until(deadline.min(Instant::now() + interval / POLLS_PER_INTERVAL)).await;
        }
    }

    fn compute_stall_timeout(&self, interval: Duration) -> Duration {
        // It exceeds the timeout without a point, which adapts to the other process's rounds.
        let doubling_count = self.stall_doubling_count.max(self.doubling_count.saturating_sub(1));
        interval * (STALL_INTERVAL_COUNT << doubling_count)
    }

    /// `sequence` is that of the last point that this process has added or continued.
    fn record_refusal(&mut self, sequence: u64, point_time_ms: u64) {
        let takeover = self.last_takeover.take();
        if self.point_time_ms.replace(point_time_ms) != Some(point_time_ms) {
            (self.doubling_count, self.stall_doubling_count) = (0, 0);
        } else if let Some(takeover) = takeover {
            if !takeover.is_after_stall {
                self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
            }
            // A takeover without a point has not interrupted the other process.
            if sequence > takeover.sequence {
                self.stall_doubling_count = MAX_DOUBLING_COUNT.min(self.stall_doubling_count + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lazypage_core::Digest;
    use object_store::memory::InMemory;
    use tokio::time::sleep;

    use super::*;
    use crate::{RestorePoint, point::ShardEntry};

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

    /// Returns the number of intervals until a takeover, while another process adds `point_count` points.
    async fn measure_standby(
        standby: &mut Standby,
        repository: &Repository,
        point_count: u64,
        is_advancing: bool,
    ) -> u64 {
        let cluster = ClusterIdentity { cluster_id: Digest::default(), shard_count: 1 };
        let add_point = async || {
            let sequence = repository.list_points().await.unwrap().get_newest_sequence() + 1;
            let time_ms = if is_advancing { sequence } else { 0 };
            let point = RestorePoint {
                sequence,
                cluster,
                created_at_ms: read_time_ms(),
                shards: vec![ShardEntry { time_ms, ..ShardEntry::default() }],
                revocations: String::new(),
                is_discontinuous: false,
                id: 0,
            };
            assert_eq!(repository.add_point(&point, sequence - 1).await, Ok(true));
            sequence
        };
        let (own_point, start_time) = ((cluster, add_point().await), Instant::now());
        let add_points = async {
            for _ in 0..point_count {
                add_point().await;
                sleep(INTERVAL).await;
            }
            std::future::pending().await
        };
        let options = BackupOptions { interval: Some(INTERVAL), retention: None };
        let progress = BackupProgress::default();
        let wait = async {
            sleep(Duration::from_secs(1)).await;
            standby.wait_for_takeover(repository, own_point, options, &progress).await.unwrap();
        };
        tokio::select! { () = add_points => {}, () = wait => {} }
        start_time.elapsed().as_secs() / INTERVAL.as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn stall_timeout_doubles_and_delays_no_takeover_from_a_dead_process() {
        let (repository, mut standby) =
            (Repository::new(Arc::new(InMemory::new())), Standby::default());
        for (point_count, is_advancing, expected_interval_count) in
            [(99, false, 8), (99, false, 16), (99, false, 32), (3, false, 4), (40, true, 41)]
        {
            let actual =
                measure_standby(&mut standby, &repository, point_count, is_advancing).await;
            assert_eq!(actual, expected_interval_count, "{point_count} points");
        }
    }
}
