//! Drives the device while a call waits for a write or a sync.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Error, PageSet, Result, error, wire::SnapshotInfo};
use lazypage_replica::{SyncId, Task, describe_offline};

use super::{Engine, Retry, Shared};
use crate::{reader::PageReader, view::View};

enum Event<T> {
    Done(T),
    Progress,
    Failure(Error),
    Offline,
    Task(Task),
    /// The delay after a failure ends at this time.
    Backoff(Option<Duration>),
}

impl Engine {
    /// Sends what can be sent without blocking.
    pub fn start_uploads(&self) {
        if self.lock_current().start_calls(&self.client) {
            // Whoever waits next must poll the new streams.
            self.signal.notify_waiters();
        }
    }

    /// Uploads the outbox and runs the requested syncs, until `check` returns a value. A timeout
    /// cancels the uploads, and the sync `sync_id`.
    pub fn upload_until<T>(
        &self,
        retry: &mut Retry,
        sync_id: Option<SyncId>,
        check: impl FnMut(&mut Shared) -> Option<T>,
    ) -> Result<T> {
        self.upload_with_wake_time(retry, sync_id, Duration::MAX, check)
    }

    /// Like [`Self::upload_until`], for a `check` that returns a value at `wake_time` at the latest.
    pub fn upload_with_wake_time<T>(
        &self,
        retry: &mut Retry,
        sync_id: Option<SyncId>,
        wake_time: Duration,
        mut check: impl FnMut(&mut Shared) -> Option<T>,
    ) -> Result<T> {
        let get_failure_count = |shared: &Shared| shared.get_failure().map(|failure| failure.0);
        let (mut failure_count, mut progress_count) = {
            let shared = self.lock();
            (get_failure_count(&shared), shared.get_progress_count())
        };
        let mut resume_time = None::<Duration>;
        loop {
            let deadline =
                resume_time.unwrap_or(wake_time).min(wake_time).min(retry.get_deadline());
            let event = self.wait_until(deadline, |shared, _| {
                if let Some(value) = check(shared) {
                    return Some(Event::Done(value));
                }
                if shared.is_offline {
                    return Some(Event::Offline);
                }
                let count = shared.get_progress_count();
                if std::mem::replace(&mut progress_count, count) != count {
                    return Some(Event::Progress);
                }
                let count = get_failure_count(shared);
                if std::mem::replace(&mut failure_count, count) != count {
                    return shared.get_failure().map(|(_, error)| Event::Failure(error.clone()));
                }
                if shared.start_calls(&self.client) {
                    self.signal.notify_waiters();
                }
                if shared.get_resume_time() != resume_time {
                    return Some(Event::Backoff(shared.get_resume_time()));
                }
                shared.poll_task().map(Event::Task)
            });
            match event {
                Some(Event::Done(value)) => return Ok(value),
                Some(Event::Progress) => retry.record_progress(self),
                Some(Event::Failure(error)) if error.kind.is_transient() => retry.set_error(error),
                Some(Event::Failure(error)) => retry.recover_from(self, error)?,
                Some(Event::Offline) => return Err(describe_offline()),
                Some(Event::Task(task)) => self.run_task(task),
                Some(Event::Backoff(time)) => resume_time = time,
                None if self.get_time() < retry.get_deadline() => {}
                None => {
                    let error = retry.describe_timeout();
                    if retry.get_timeout() >= self.client.timeout {
                        self.update(|shared| shared.abort_stalled_calls(sync_id, &error));
                    }
                    return Err(error);
                }
            }
        }
    }

    fn run_task(&self, task: Task) {
        let engine = self.weak_self.upgrade().expect("the caller has a handle on the engine");
        match task {
            Task::RecordWrites => {
                let reset_count = self.lock().state.get_reset_count();
                self.lock().state.get_cache().set_recording(true);
                #[cfg(feature = "sql")]
                let result = engine.record_outbox();
                #[cfg(not(feature = "sql"))]
                let result = Ok(());
                self.update(|shared| {
                    // A failure on the previous volume must not fail the syncs that follow the reset.
                    let result = result.map_err(|error| match shared.state.get_reset_count() {
                        count if count == reset_count => error,
                        _ => error!(Unavailable, "the replica was reset during a recording"),
                    });
                    let cache = shared.state.get_cache();
                    cache.set_recording(false);
                    if result.is_ok() {
                        cache.end_extension();
                    }
                    // On a partial view, the next writes would lack their recordings too.
                    shared.cached_view.take_if(|view| result.is_ok() && view.progress.is_partial);
                    shared.handle_writes_recorded(result)
                });
            }
            Task::TracePins { snapshot, pages } => {
                let result = engine.refresh_pins(snapshot, pages);
                self.update(|shared| shared.handle_pins_traced(result));
            }
        }
    }

    /// Fetches `pages` of `snapshot`, and then whatever else the pinned queries read there.
    fn refresh_pins(
        self: &Arc<Self>,
        snapshot: SnapshotInfo,
        pages: PageSet,
    ) -> Result<Vec<(String, Error)>> {
        let view = View::create_at(&mut self.lock(), snapshot);
        PageReader::new(self.clone(), view, true).fetch_pages(pages, |_| true)?;
        #[cfg(feature = "sql")]
        return self.trace_pins_at(snapshot);
        #[cfg(not(feature = "sql"))]
        Ok(Vec::new())
    }
}
