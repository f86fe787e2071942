//! What every step of a request needs.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, Either};
use lazypage_core::{Access, Digest, Lsn, OutcomeRecord, Result, VolumeId, wire::Frame};
use lazypage_layers::{take_read_progress, track_read_progress};
use lazypage_shard::Shard;
use lazypage_transport::{server::FrameSink, token::Claims};
use tokio::time::Instant;

use crate::{admission::ScheduledRequest, detachment::Detachment, memory::Reservation, node::Node};

/// Well below the time after which a device hedges an unanswered request.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A request that this node serves.
pub struct Context<'a> {
    pub node: &'a Node,
    pub shard: &'a Shard,
    pub claims: &'a Claims,
    pub sink: &'a FrameSink,
    pub memory: &'a Arc<Reservation>,
    pub state: &'a RequestState,
}

/// What the steps of a request report to the code that serves its call.
#[derive(Default)]
pub struct RequestState {
    pub detachment: Detachment,
    /// Whether a long recording has finished a script since the last progress frame.
    pub has_recording_progress: AtomicBool,
}

impl Context<'_> {
    /// Returns whether the call is cancelled, and the request is not detached from it.
    pub fn must_stop(&self) -> bool {
        self.sink.is_cancelled() && !self.state.detachment.try_detach(&self.node.detached_writes)
    }

    /// Returns whether the token may read the snapshots and results that were not given to its device.
    pub fn may_read_history(&self) -> bool {
        self.claims.access >= Access::Write
    }

    /// Fails with `SnapshotExpired` if the snapshot `lsn` is from before the device's first sync.
    pub async fn check_may_read(&self, volume_id: VolumeId, lsn: Lsn) -> Result<()> {
        if self.may_read_history() {
            return Ok(());
        }
        self.shard.check_device_may_read(volume_id, &self.claims.device, lsn).await
    }

    /// Removes the rows from another device's record, unless the token may read them. `digest` is
    /// that of the write which the request has, if it has one.
    pub fn redact_record(&self, record: OutcomeRecord, digest: Option<Digest>) -> OutcomeRecord {
        if self.may_read_history() || record.device == self.claims.device {
            return record;
        }
        lazypage_sequencer::rules::remove_rows(record, digest)
    }

    /// Waits for `event`. After each interval in which `is_advancing`, it tells
    /// the device that no other node would answer sooner.
    pub fn wait_with_progress<T>(
        &self,
        event: impl Future<Output = T>,
        mut is_advancing: impl FnMut() -> bool,
    ) -> impl Future<Output = T> {
        self.wait_with_frames(event, move || is_advancing().then_some(Frame::Progress))
    }

    /// Runs `operation`, with the permits of `scheduled`. While its reads from object storage or
    /// the scripts of its recording complete, the device does not time out. While it waits for a permit,
    /// the device sends no hedge.
    pub async fn run_with_progress<T>(
        &self,
        mut operation: BoxFuture<'_, T>,
        scheduled: Option<ScheduledRequest<'_>>,
    ) -> T {
        let create_frame = || match take_read_progress()
            | self.state.has_recording_progress.swap(false, Relaxed)
        {
            true => Some(Frame::StorageProgress),
            false => scheduled.as_ref()?.is_queued().then_some(Frame::Progress),
        };
        let operation = match &scheduled {
            Some(scheduled) => {
                let mut arrival_time = Some(Instant::now());
                Either::Left(scheduled.run_work(std::future::poll_fn(move |context| {
                    if let Some(time) = arrival_time.take() {
                        self.node.offloader.record_start(time);
                    }
                    operation.as_mut().poll(context)
                })))
            }
            None => Either::Right(operation),
        };
        track_read_progress(self.wait_with_frames(operation, create_frame)).await
    }

    /// Waits for `event`, and sends the result of `create_frame` after each interval.
    fn wait_with_frames<T>(
        &self,
        event: impl Future<Output = T>,
        mut create_frame: impl FnMut() -> Option<Frame>,
    ) -> impl Future<Output = T> {
        crate::race::race_futures(event, async move {
            loop {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
                // A device that does not read must not stall `event`, which may hold a worker.
                create_frame().and_then(|frame| {
                    futures::FutureExt::now_or_never(self.sink.send_frame(&frame))
                });
            }
        })
    }
}
