//! Keeps a replica in sync for its streams: it subscribes, syncs, uploads and retries.
//!
//! Its calls outlast a wait, and any local change interrupts one. So a watch shows the device's own
//! writes at once, also while the servers are unreachable.

use std::{
    task::{Context, Poll},
    time::Duration,
};

use futures::StreamExt;
use lazypage_core::{
    Error, ErrorKind, Result, SnapshotId,
    transport::{CallOptions, FrameStream},
    wire::{Frame, Operation},
};
use lazypage_replica::{Backoff, SyncId, SyncOutcome};

use super::{Event, SyncPolicy};
use crate::{
    Replica,
    data_version::DataVersion,
    engine::{Engine, Retry, Shared},
    replica::SyncStart,
};

/// The least time between the starts of two syncs.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// Any commit may affect a result that shows own writes. Most of those are confirmed within this time,
/// so only then does the replica follow every commit, and at most this often.
const UNFILTERED_SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that no commit affects syncs after one to two of these periods, to move its lease.
const LEASE_REFRESH_PERIOD: Duration = Duration::from_secs(300);
/// The delay after a failure that a repetition is unlikely to end, such as `PermissionDenied`.
const PERMANENT_FAILURE_DELAY: Duration = Duration::from_secs(3);
/// A browser gives each endpoint a third of it, which must exceed the interval of keep-alive frames.
const MIN_SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(20);

/// The state on which the follower's decisions depend. A change ends its wait.
#[derive(Clone, Copy, PartialEq)]
struct Inputs {
    data_version: DataVersion,
    revision: u64,
    is_offline: bool,
    has_undecided_write: bool,
    is_sync_arriving: bool,
    finished_sync_count: u64,
}

impl Inputs {
    fn read(shared: &Shared) -> Self {
        Self {
            data_version: DataVersion::read(&shared.state),
            revision: shared.live.revision,
            is_offline: shared.is_offline,
            has_undecided_write: shared.state.iterate_undecided_entries().next().is_some(),
            is_sync_arriving: shared.is_sync_arriving(),
            finished_sync_count: shared.get_finished_sync_count(),
        }
    }
}

struct RunningSync {
    id: SyncId,
    start: SyncStart,
    /// The count at its request. A higher one means that the replica has moved ahead of an upload.
    finished_sync_count: u64,
}

struct Subscription {
    stream: FrameStream,
    since: SnapshotId,
    filter_revision: u64,
    last_head: Option<SnapshotId>,
}

impl Subscription {
    /// Returns the result of the call, once it has ended.
    fn poll_end(&mut self, context: &mut Context) -> Option<Result<()>> {
        loop {
            match self.stream.poll_next_unpin(context) {
                Poll::Pending => return None,
                Poll::Ready(Some(Ok(Frame::Head(head)))) => self.last_head = Some(head),
                Poll::Ready(Some(Ok(_))) => {}
                Poll::Ready(end) => return Some(end.transpose().map(drop)),
            }
        }
    }
}

/// What has ended a wait.
enum Wakeup {
    Interrupted,
    SyncEnded(Result<SyncOutcome>),
    SubscriptionEnded(Result<()>),
}

/// The network calls of a replica's streams. The thread that has locked it drives them. All times are
/// monotonic.
#[derive(Default)]
pub(crate) struct Follower {
    sync: Option<RunningSync>,
    subscription: Option<Subscription>,
    /// Present while a sync or an upload is in progress.
    retry: Option<Retry>,
    /// The next sync is due at this time, and at once if it is zero.
    sync_due_time: Duration,
    earliest_sync_time: Duration,
    /// Whether only a match of the filter has made the next sync due.
    is_notified: bool,
    /// Since when a watch has lacked dependencies, and the replica has not synced.
    unfiltered_time: Option<Duration>,
    /// After a failure, no call starts before this time.
    resume_time: Duration,
    backoff: Backoff,
    /// The count when the watches were last updated. They fetch pages only right after a sync, which
    /// has shown that the servers are reachable.
    finished_sync_count: Option<u64>,
    /// The watches have reported a failure of the servers in place of their rows.
    has_failed_watches: bool,
}

impl Follower {
    /// Ends the calls if no stream needs them. A thread that is driving them does so when it returns.
    pub(super) fn stop_if_unused(engine: &Engine) {
        let mut shared = engine.lock();
        if !shared.live.uses_network()
            && let Some(mut follower) = engine.follower.try_lock()
        {
            follower.stop_calls(&mut shared);
        }
    }

    fn stop_calls(&mut self, shared: &mut Shared) {
        self.cancel_sync(shared);
        *self = Self { has_failed_watches: self.has_failed_watches, ..Self::default() };
    }

    fn cancel_sync(&mut self, shared: &mut Shared) -> Option<SyncStart> {
        let sync = self.sync.take()?;
        shared.remove_sync_request(sync.id);
        Some(sync.start)
    }

    /// Works until the stream `stream_id` is ready or `deadline` has passed, and for at least one step.
    pub(super) fn run_until_ready(
        &mut self,
        replica: &Replica,
        stream_id: u64,
        deadline: Duration,
    ) {
        let engine = &*replica.engine;
        loop {
            let inputs = Inputs::read(&engine.lock_current());
            let previous_count = self.finished_sync_count.replace(inputs.finished_sync_count);
            replica
                .update_watches(previous_count.is_some_and(|it| it < inputs.finished_sync_count));
            let wake_time = self.start_due_calls(replica, inputs).min(deadline);
            let is_over = engine.lock().is_stream_ready(stream_id) || engine.get_time() >= deadline;
            let wake_time = if is_over { Duration::ZERO } else { wake_time };
            match self.wait_for_wakeup(engine, stream_id, inputs, wake_time) {
                Ok(Wakeup::Interrupted) => {}
                Ok(Wakeup::SyncEnded(result)) => self.finish_sync(replica, result),
                Ok(Wakeup::SubscriptionEnded(result)) => self.finish_subscription(engine, result),
                Err(error) => self.record_failure(engine, error),
            }
            if is_over {
                return;
            }
        }
    }

    /// Returns the time at which a further call becomes due.
    fn start_due_calls(&mut self, replica: &Replica, inputs: Inputs) -> Duration {
        let (engine, now) = (&*replica.engine, replica.engine.get_time());
        let mut shared = engine.lock();
        if inputs.is_offline || !shared.live.uses_network() {
            self.stop_calls(&mut shared);
            drop(shared);
            report_to_watches(engine, |miss| miss.cloned());
            return Duration::MAX;
        }
        if now < self.resume_time {
            return self.resume_time;
        }
        let follows_commits = shared.live.follows_commits();
        let has_miss = shared.live.watches.values().any(|watch| watch.miss.is_some());
        let has_unsynced_commit = shared.state.get_live_entry_count() > 0
            && !(inputs.has_undecided_write || inputs.is_sync_arriving);
        if std::mem::take(&mut shared.live.needs_sync) {
            (self.sync_due_time, self.is_notified) = (Duration::ZERO, false);
        }
        self.is_notified &= !has_miss && shared.live.get_sync_policy() < SyncPolicy::EveryCommit;
        let sync_time = match &self.sync {
            Some(sync) if sync.finished_sync_count == inputs.finished_sync_count => Duration::MAX,
            None if has_miss || has_unsynced_commit => Duration::ZERO,
            _ if follows_commits => self.sync_due_time,
            _ => Duration::MAX,
        };
        drop(shared);
        let mut wake_time = sync_time.max(self.earliest_sync_time);
        if wake_time <= now {
            wake_time = Duration::MAX;
            if let Err(error) = self.start_sync(replica, now) {
                self.record_failure(engine, error);
                return self.resume_time;
            }
        }
        if self.sync.is_none() && !inputs.has_undecided_write {
            self.retry = None;
        } else if self.retry.is_none() {
            self.retry = Some(Retry::new(engine));
        }
        let is_moving = |sync: &RunningSync| sync.finished_sync_count >= inputs.finished_sync_count;
        if !follows_commits {
            self.subscription = None;
        } else if sync_time > now && !self.sync.as_ref().is_some_and(is_moving) {
            wake_time = wake_time.min(self.renew_subscription(engine, now));
        }
        wake_time
    }

    fn start_sync(&mut self, replica: &Replica, now: Duration) -> Result<()> {
        let engine = &*replica.engine;
        let earlier_start = self.cancel_sync(&mut engine.lock());
        let start = earlier_start.map_or_else(|| replica.begin_sync(), Ok)?;
        let mut shared = engine.lock();
        let id = match std::mem::take(&mut self.is_notified) {
            true => shared.request_sync_without_scripts(),
            false => shared.request_sync(Vec::new(), None),
        };
        let finished_sync_count = shared.get_finished_sync_count();
        self.sync = Some(RunningSync { id, start, finished_sync_count });
        let jitter = LEASE_REFRESH_PERIOD * (engine.client.generate_random_number() % 256) as u32;
        self.sync_due_time = now + LEASE_REFRESH_PERIOD + jitter / 256;
        (self.earliest_sync_time, self.unfiltered_time) = (now + MIN_SYNC_INTERVAL, None);
        Ok(())
    }

    /// Subscribes, unless the running call covers all watches. Returns the time at which to try again.
    fn renew_subscription(&mut self, engine: &Engine, now: Duration) -> Duration {
        let shared = engine.lock();
        let filter_revision = shared.live.filter_revision;
        let is_current = |running: &Subscription| running.filter_revision == filter_revision;
        let snapshot = shared.state.get_snapshot();
        let Some(snapshot) =
            snapshot.filter(|_| !self.subscription.as_ref().is_some_and(is_current))
        else {
            return Duration::MAX;
        };
        if shared.state.get_live_entry_count() > 0 && shared.live.has_watch_without_dependencies() {
            let start_time = *self.unfiltered_time.get_or_insert(now) + UNFILTERED_SYNC_INTERVAL;
            if now < start_time {
                return start_time;
            }
        } else {
            self.unfiltered_time = None;
        }
        let (filter, volume) =
            (shared.live.build_filter(snapshot.id), shared.state.get_volume_ref());
        drop(shared);
        let (client, since) = (&engine.client, filter.since);
        let timeout = client.timeout.max(MIN_SUBSCRIPTION_TIMEOUT);
        let options = CallOptions { is_bulk: true, ..CallOptions::new(timeout) };
        let stream = client.start_call_with(volume, Operation::WaitForChange(filter), options);
        self.subscription = Some(Subscription { stream, since, filter_revision, last_head: None });
        Duration::MAX
    }

    fn wait_for_wakeup(
        &mut self,
        engine: &Engine,
        stream_id: u64,
        inputs: Inputs,
        wake_time: Duration,
    ) -> Result<Wakeup> {
        let (sync_id, waker) = (self.sync.as_ref().map(|sync| sync.id), engine.create_waker());
        // Even a wait that is already over lets the device start its calls and tasks.
        let mut may_expire = self.retry.is_none();
        let subscription = &mut self.subscription;
        let mut check = |shared: &mut Shared| {
            if let Some(result) = sync_id.and_then(|id| shared.get_sync_result(id)) {
                return Some(Wakeup::SyncEnded(result.clone()));
            }
            let context = &mut Context::from_waker(&waker);
            if let Some(result) = subscription.as_mut().and_then(|it| it.poll_end(context)) {
                return Some(Wakeup::SubscriptionEnded(result));
            }
            let is_expired = std::mem::replace(&mut may_expire, true)
                && (engine.get_time() >= wake_time || shared.is_stream_ready(stream_id));
            (is_expired || Inputs::read(shared) != inputs).then_some(Wakeup::Interrupted)
        };
        match &mut self.retry {
            Some(retry) => engine.upload_with_wake_time(retry, sync_id, wake_time, check),
            None => {
                let wakeup = engine.wait_until(wake_time, |shared, _| check(shared));
                Ok(wakeup.unwrap_or(Wakeup::Interrupted))
            }
        }
    }

    fn finish_sync(&mut self, replica: &Replica, result: Result<SyncOutcome>) {
        let engine = &*replica.engine;
        let Some(start) = self.cancel_sync(&mut engine.lock()) else { return };
        if start.is_obsolete(engine, &result) {
            self.sync_due_time = Duration::ZERO;
            return;
        }
        let result = match (result, &mut self.retry) {
            (Err(error), Some(retry)) if error.kind == ErrorKind::TokenExpired => {
                self.sync_due_time = Duration::ZERO;
                let Err(error) = retry.recover_from(engine, error) else { return };
                Err(error)
            }
            (result, _) => result,
        };
        let mut report = match replica.complete_sync(start, result) {
            Ok((report, _)) => report,
            Err(error) => return self.record_failure(engine, error),
        };
        engine.save_connection_hints();
        report.refused = replica.list_failed_writes();
        self.retry = None;
        let has_failed_watches = std::mem::take(&mut self.has_failed_watches);
        engine.update(|shared| {
            // A watch that lacks pages after one sync must not cause ten more each second.
            if shared.live.watches.values().any(|watch| watch.has_failed_fetch) {
                self.earliest_sync_time = engine.get_time() + UNFILTERED_SYNC_INTERVAL;
            }
            for watch in shared.live.watches.values_mut().filter(|_| has_failed_watches) {
                (watch.data_version, watch.dependencies) = (None, None);
            }
            shared.live.publish_event(|| Event::Synced(report.clone()));
        });
    }

    fn finish_subscription(&mut self, engine: &Engine, result: Result<()>) {
        let Some(Subscription { since, last_head, .. }) = self.subscription.take() else { return };
        if last_head.is_some() {
            self.backoff = Backoff::default();
        }
        match (result, last_head) {
            (Ok(()), head) => {
                // A sync since the subscription may have reached that head already.
                let own = engine.lock().state.get_snapshot().map(|snapshot| snapshot.id);
                if !own.zip(head).is_some_and(|(own, head)| own != since && own.lsn >= head.lsn) {
                    self.is_notified |= !self.sync_due_time.is_zero();
                    self.sync_due_time = Duration::ZERO;
                }
            }
            // The next subscription covers the commits in between.
            (Err(error), Some(_)) if error.kind.is_transient() => self.delay_calls(engine, &error),
            (Err(error), None) if error.kind.is_transient() => self.record_failure(engine, error),
            // The sync refreshes the token, or reports the error.
            (Err(error), _) => {
                self.delay_calls(engine, &error);
                self.sync_due_time = Duration::ZERO;
            }
        }
    }

    fn delay_calls(&mut self, engine: &Engine, error: &Error) {
        let delay = self.backoff.choose_delay(error, engine.client.generate_random_number());
        self.resume_time = engine.get_time() + delay;
    }

    /// Reports `error`, and schedules a sync, whose success then shows the recovery.
    fn record_failure(&mut self, engine: &Engine, error: Error) {
        self.cancel_sync(&mut engine.lock());
        (self.retry, self.sync_due_time) = (None, Duration::ZERO);
        if engine.lock().is_offline {
            return;
        }
        self.delay_calls(engine, &error);
        let is_transient = error.kind.is_transient();
        if !is_transient && error.kind != ErrorKind::VolumeRecreated {
            self.resume_time += PERMANENT_FAILURE_DELAY;
        }
        self.has_failed_watches |= !is_transient;
        report_to_watches(engine, |miss| (miss.is_some() || !is_transient).then(|| error.clone()));
        engine.update(|shared| shared.live.publish_event(|| Event::SyncFailed(error.clone())));
    }
}

/// Gives each watch the error that `select_error` returns for its miss.
fn report_to_watches(engine: &Engine, select_error: impl Fn(Option<&Error>) -> Option<Error>) {
    let mut shared = engine.lock();
    let (live, state) = shared.split_live_state();
    let mut has_new_error = false;
    for watch in live.watches.values_mut() {
        if let Some(error) = select_error(watch.miss.as_ref()) {
            has_new_error |= watch.set_error(error, state);
        }
    }
    drop(shared);
    if has_new_error {
        engine.update(|_| ());
    }
}
