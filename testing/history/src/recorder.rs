//! Records calls at the transport, and what replicas tell their applications.

use std::{
    hash::{BuildHasher, RandomState},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::StreamExt;
use lazypage_core::{
    Lsn, PageIndex, TransactionId,
    transport::{CallOptions, FrameStream, Interceptor, Transport},
    wire::{Envelope, Request, SnapshotInfo},
};
use parking_lot::Mutex;

use crate::{
    event::{CallId, Event, EventBody, Fingerprint, ReplicaEvent, Reply, Timestamp},
    file::HistoryWriter,
    translate::{translate_error, translate_frame, translate_request},
};

/// The type of the client's `ReplicaOptions::page_observer`.
type PageObserver = Arc<dyn Fn(&SnapshotInfo, PageIndex, &[u8]) + Send + Sync>;

/// Returns the time on a clock that all processes of the machine share.
pub fn read_clock() -> Timestamp {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`, and the call only writes it.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC_RAW, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

struct Output {
    writer: Mutex<HistoryWriter>,
    /// Random; makes call ids unique among processes.
    recorder_id: u64,
    call_count: AtomicU64,
}

/// Writes one process's part of a history. Clones share it. The default records nothing.
#[derive(Clone, Default)]
pub struct Recorder(Option<Arc<Output>>);

impl Recorder {
    /// Creates a new file in `directory`. With `None`, all methods do nothing.
    pub fn open(directory: Option<&Path>) -> Result<Self> {
        let Some(directory) = directory else { return Ok(Self(None)) };
        let writer = HistoryWriter::create_file(directory)
            .with_context(|| format!("cannot create a history in {}", directory.display()))?;
        let recorder_id = RandomState::new().hash_one(std::process::id());
        let output = Output { writer: writer.into(), recorder_id, call_count: AtomicU64::new(0) };
        Ok(Self(Some(Arc::new(output))))
    }

    /// Returns whether events are recorded.
    pub fn is_enabled(&self) -> bool {
        self.0.is_some()
    }

    /// Returns a transport that records each request and reply of `inner`.
    pub fn wrap_transport(&self, inner: Arc<dyn Transport>) -> Arc<dyn Transport> {
        match self.0 {
            Some(_) => Arc::new(RecordingTransport { inner, recorder: self.clone() }),
            None => inner,
        }
    }

    /// Returns the recorder of a replica. `replica_name` stays the same across restarts, and a
    /// clone has its own.
    pub fn create_replica_recorder(&self, volume: &str, replica_name: &str) -> ReplicaRecorder {
        ReplicaRecorder { recorder: self.clone(), volume: volume.into(), name: replica_name.into() }
    }

    /// States that a lease may expire after `duration`. The default is 45 days.
    pub fn record_min_lease_duration(&self, duration: Duration) {
        let duration_ns = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        self.record_event("", EventBody::MinLeaseDuration(duration_ns));
    }

    /// Writes the buffered events. Fails if any event could not be written.
    pub fn flush(&self) -> Result<()> {
        self.0.as_ref().map_or(Ok(()), |output| output.writer.lock().flush_buffer())
    }

    fn record_event(&self, volume: &str, body: EventBody) {
        let Some(output) = &self.0 else { return };
        let event = Event { volume: volume.into(), time: read_clock(), body };
        let encoded = postcard::to_stdvec(&event).expect("serializing to a vector cannot fail");
        output.writer.lock().append_bytes(&encoded);
    }

    fn allocate_call_id(&self) -> CallId {
        self.0.as_ref().map_or(0, |output| {
            u128::from(output.call_count.fetch_add(1, Relaxed)) << 64
                | u128::from(output.recorder_id)
        })
    }
}

/// Records what one replica tells its application.
#[derive(Clone)]
pub struct ReplicaRecorder {
    recorder: Recorder,
    volume: String,
    name: String,
}

impl ReplicaRecorder {
    /// Returns whether events are recorded.
    pub fn is_enabled(&self) -> bool {
        self.recorder.is_enabled()
    }

    /// Returns the value for the client's `ReplicaOptions::page_observer`.
    pub fn create_page_observer(&self) -> Option<PageObserver> {
        let Self { recorder, volume, .. } = self.clone();
        self.is_enabled().then(|| -> PageObserver {
            Arc::new(move |snapshot, index, page| {
                let fingerprint = Fingerprint::from_bytes(index, page);
                recorder.record_event(&volume, EventBody::PageRead(*snapshot, index, fingerprint));
            })
        })
    }

    /// Records that a sync returned `snapshot`. `start` is [`read_clock`] before the call.
    pub fn record_sync(&self, start: Timestamp, snapshot: &SnapshotInfo) {
        self.record_event(ReplicaEvent::Synced(start, *snapshot));
        self.record_snapshot(start, Some(*snapshot));
    }

    /// Records the replica's current snapshot. `start` is [`read_clock`] before it was read.
    pub fn record_snapshot(&self, start: Timestamp, snapshot: Option<SnapshotInfo>) {
        self.record_event(ReplicaEvent::Positioned(start, snapshot.map(|it| it.id.lsn)));
    }

    /// Records that the write `id` is durable in the outbox.
    pub fn record_queued(&self, id: TransactionId) {
        self.record_event(ReplicaEvent::Queued(id));
    }

    /// Records that the write `id` was reported as successful, and the snapshot that it made.
    pub fn record_applied(&self, id: TransactionId, lsn: Option<Lsn>) {
        self.record_event(ReplicaEvent::Applied(id, lsn));
    }

    /// Records that the write `id` was reported as not applied.
    pub fn record_refused(&self, id: TransactionId) {
        self.record_event(ReplicaEvent::Refused(id));
    }

    /// Records that the refused write `id` was queued again under the same id.
    pub fn record_retried(&self, id: TransactionId) {
        self.record_event(ReplicaEvent::Retried(id));
    }

    /// Records the writes that remain in the outbox at the end.
    pub fn record_outbox(&self, ids: impl IntoIterator<Item = TransactionId>) {
        self.record_event(ReplicaEvent::Outbox(ids.into_iter().collect()));
    }

    /// Records that the replica is replaced by an older copy, which lacks later writes.
    pub fn record_restore(&self) {
        self.record_event(ReplicaEvent::Restored);
    }

    fn record_event(&self, event: ReplicaEvent) {
        if self.is_enabled() {
            self.recorder.record_event(&self.volume, EventBody::Replica(self.name.clone(), event));
        }
    }
}

struct RecordingTransport {
    inner: Arc<dyn Transport>,
    recorder: Recorder,
}

impl Interceptor for RecordingTransport {
    fn get_inner(&self) -> &dyn Transport {
        &*self.inner
    }

    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let Request::Volume { volume, operation } = &envelope.request else {
            return self.inner.start_call(envelope, options);
        };
        let (recorder, volume) = (self.recorder.clone(), volume.name.clone());
        let (call_id, request) = (recorder.allocate_call_id(), translate_request(operation));
        let mut is_unanswered_lookup = request.lookup_id.is_some();
        recorder.record_event(&volume, EventBody::Request(call_id, Box::new(request)));
        let mut frames = self.inner.start_call(envelope, options);
        futures::stream::poll_fn(move |context| {
            let item = std::task::ready!(frames.poll_next_unpin(context));
            let was_unanswered_lookup = std::mem::take(&mut is_unanswered_lookup);
            let reply = match &item {
                Some(Ok(frame)) => translate_frame(frame),
                Some(Err(error)) => Some(translate_error(error)),
                None => was_unanswered_lookup.then_some(Reply::NoOutcome),
            };
            if let Some(reply) = reply {
                recorder.record_event(&volume, EventBody::Reply(call_id, reply));
            }
            Poll::Ready(item)
        })
        .boxed()
    }
}
