//! Connects a [`ReplicaState`] to the network, without a thread of its own.
//!
//! Exchanges belong to the replica, not to the call that started them. Every thread that waits,
//! for anything, polls all of them. So a write can return at its acknowledgement, and the pages
//! that follow it in the same reply are applied by the next call.
//!
//! Invariant: no thread blocks on the network, or runs SQL, while it holds the lock.

mod exchange;
mod reservation;
mod retry;
mod signal;
mod sync;
mod upload;
mod watcher;

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::StreamExt;
use lazypage_core::{
    Error, Result, TransactionId, error,
    transport::FrameStream,
    wire::{Frame, Operation},
};
use lazypage_replica::{DeviceStore, ReplicaState};
use parking_lot::{Mutex, MutexGuard};

use self::{exchange::ExchangeCall, signal::Signal};
pub(crate) use self::{
    exchange::is_rejection, reservation::Ticket, retry::Retry, sync::PendingSync, watcher::Watcher,
};
use crate::{Client, ReplicaOptions, view::View};

pub(crate) struct Engine {
    pub client: Client,
    pub options: ReplicaOptions,
    #[cfg(feature = "sql")]
    pub connections: crate::sql::ConnectionPool,
    shared: Mutex<Shared>,
    signal: Arc<Signal>,
    /// Declared last, so that its lock outlives the files.
    pub store: Arc<dyn DeviceStore>,
}

/// The state behind the engine's lock.
pub(crate) struct Shared {
    pub state: ReplicaState,
    pub is_offline: bool,
    /// The snapshot with the live entries applied, so that they are not replayed for every read.
    pub cached_view: Option<View>,
    /// Whether anything has been read since the last sync began.
    pub has_read_since_sync: bool,
    /// A write has been sent, and neither a read nor a sync has followed it.
    is_write_unread: bool,
    /// Whether a read came first the last time. If not, a sync with a script write is wasted.
    expects_read_after_write: bool,
    pub fetched_page_count: u64,
    exchanges: Vec<ExchangeCall>,
    watchers: HashMap<TransactionId, Weak<Watcher>>,
    in_flight: HashSet<TransactionId>,
    staged_id: Option<TransactionId>,
    /// Nothing has changed since a thread found nothing to send.
    is_upload_idle: bool,
    /// A thread is recording or staging for the head of the outbox.
    is_preparing: bool,
    /// A thread holds the [`WriterGuard`].
    is_writing: bool,
    /// The latest failure of an upload, and the number of them.
    upload_failure: Option<(u64, Error)>,
    /// Counts outcomes, staged chunks and pages of syncs, each of which restarts timeouts.
    progress_count: u64,
    /// The last exchange failed, so a read does not wait for another.
    is_unreachable: bool,
    /// Kept until a write uses it, so that a call that timed out does not lose its position.
    ticket_number: Option<u64>,
    /// The last strict retry could not have committed without a reservation.
    is_contended: bool,
    granted_duration: Duration,
}

/// Orders local writes: each is built on the view that the previous one left.
pub(crate) struct WriterGuard(Arc<Engine>);

impl Drop for WriterGuard {
    fn drop(&mut self) {
        self.0.update(|shared| {
            shared.is_writing = false;
            shared.state.reclaim_spill_file();
        });
    }
}

fn describe_offline() -> Error {
    error!(Unavailable, "the replica is offline")
}

impl Engine {
    pub fn open(
        client: Client,
        volume: &str,
        store: Arc<dyn DeviceStore>,
        options: ReplicaOptions,
    ) -> Result<Self> {
        let shared = Shared {
            state: ReplicaState::open(&*store, volume, options.cache_bytes)?,
            is_offline: false,
            cached_view: None,
            has_read_since_sync: true,
            is_write_unread: false,
            expects_read_after_write: true,
            fetched_page_count: 0,
            exchanges: Vec::new(),
            watchers: HashMap::new(),
            in_flight: HashSet::new(),
            staged_id: None,
            is_upload_idle: false,
            is_preparing: false,
            is_writing: false,
            upload_failure: None,
            progress_count: 0,
            is_unreachable: false,
            ticket_number: None,
            is_contended: false,
            granted_duration: Duration::ZERO,
        };
        Ok(Self {
            client,
            options,
            #[cfg(feature = "sql")]
            connections: Default::default(),
            shared: Mutex::new(shared),
            signal: Arc::default(),
            store,
        })
    }

    /// Locks the state for a change that no other thread waits for.
    pub fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock()
    }

    /// Locks the state, after applying the frames that have arrived.
    pub fn lock_current(&self) -> MutexGuard<'_, Shared> {
        let mut shared = self.lock();
        if !shared.exchanges.is_empty() {
            let waker = Waker::from(self.signal.clone());
            if shared.poll_exchanges(&mut Context::from_waker(&waker)) {
                self.signal.notify_waiters();
            }
        }
        shared
    }

    /// Changes the state, and wakes all waiting threads.
    pub fn update<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.lock();
        let result = change(&mut shared);
        shared.is_upload_idle = false;
        shared.deliver_outcomes();
        self.signal.notify_waiters();
        result
    }

    /// Polls the exchanges until `check` returns a value, or returns `None` at `deadline`.
    pub fn wait_until<T>(
        &self,
        deadline: Duration,
        mut check: impl FnMut(&mut Shared, &mut Context) -> Option<T>,
    ) -> Option<T> {
        let waker = Waker::from(self.signal.clone());
        loop {
            let generation = self.signal.get_generation();
            if let Some(value) = check(&mut self.lock_current(), &mut Context::from_waker(&waker)) {
                return Some(value);
            }
            let remaining = deadline.checked_sub(self.get_time())?;
            self.signal.wait_for_change(generation, remaining, &*self.client.transport);
        }
    }

    pub fn get_time(&self) -> Duration {
        self.client.platform.get_monotonic_time()
    }

    pub fn acquire_writer(self: &Arc<Self>) -> Result<WriterGuard> {
        let deadline = self.get_time().saturating_add(self.client.timeout);
        let acquire = |shared: &mut Shared, _: &mut Context| {
            (!std::mem::replace(&mut shared.is_writing, true)).then(|| WriterGuard(self.clone()))
        };
        self.wait_until(deadline, acquire)
            .ok_or_else(|| error!(Unavailable, "another write transaction is open on this replica"))
    }

    /// Starts a call that belongs to the caller.
    pub fn start_call(&self, operation: Operation, is_bulk: bool) -> Result<FrameStream> {
        let shared = self.lock();
        if shared.is_offline {
            return Err(describe_offline());
        }
        let volume = shared.state.get_volume_ref();
        drop(shared);
        Ok(self.client.start_call(volume, operation, is_bulk))
    }

    /// Returns the next frame of `stream`, or `None` at its end.
    pub fn receive_frame(&self, stream: &mut FrameStream, retry: &Retry) -> Result<Option<Frame>> {
        let frame = self.receive_frame_until(stream, retry.get_deadline());
        frame.unwrap_or_else(|| Err(retry.describe_timeout()))
    }

    /// Like [`Self::receive_frame`], but the outer result is `None` at `deadline`.
    pub fn receive_frame_until(
        &self,
        stream: &mut FrameStream,
        deadline: Duration,
    ) -> Option<Result<Option<Frame>>> {
        self.wait_until(deadline, |shared, context| match stream.poll_next_unpin(context) {
            Poll::Ready(frame) => Some(frame.transpose()),
            Poll::Pending => shared.is_offline.then(|| Err(describe_offline())),
        })
    }

    /// Returns the whole reply to `operation`, retrying transient failures.
    pub fn collect_reply(&self, operation: &Operation, is_bulk: bool) -> Result<Vec<Frame>> {
        let mut retry = Retry::new(self);
        loop {
            let result = self.start_call(operation.clone(), is_bulk).and_then(|mut stream| {
                std::iter::from_fn(|| self.receive_frame(&mut stream, &retry).transpose()).collect()
            });
            match result {
                Err(error) => retry.recover_from(self, error)?,
                frames => return frames,
            }
        }
    }

    pub fn set_offline(&self, is_offline: bool) {
        drop(self.lock_current());
        self.update(|shared| {
            shared.is_offline = is_offline;
            shared.is_unreachable = false;
            if is_offline {
                shared.abort_exchanges(&describe_offline());
                shared.state.get_cache().save_working_set();
            }
        });
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        while self.lock().poll_exchanges(&mut Context::from_waker(Waker::noop())) {}
    }
}
