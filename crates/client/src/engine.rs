//! The blocking driver of a [`Device`]: it connects that to the network, without a thread of its own.
//!
//! Calls belong to the replica, not to the thread that started them. Every thread that waits, for
//! anything, polls all of them. So a write can return at its acknowledgement, and the pages that
//! follow it in the same reply are applied by the next call.
//!
//! Invariant: no thread blocks on the network, or runs SQL, while it holds the lock.

mod calls;
mod exclusive;
mod renewal;
mod reservation;
mod retry;
mod seen_moves;
mod signal;
mod sync;
mod trailing;
mod upload;
mod watcher;
mod writer;

use std::{
    collections::HashMap,
    ops::{Deref, DerefMut},
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::StreamExt;
use lazypage_core::{
    RecentIds, Result, TransactionId,
    locks::{Condvar, Mutex, MutexGuard},
    transport::FrameStream,
    wire::{Frame, Operation},
};
pub(crate) use lazypage_replica::Ticket;
use lazypage_replica::{CallId, Device, DeviceStore, ReplicaState, describe_offline};

pub(crate) use self::{
    renewal::RenewedReservation, retry::Retry, seen_moves::SeenMoveCount, watcher::Watcher,
    writer::WriterGuard,
};
use self::{signal::Signal, writer::WriterLock};
use crate::{Client, ReplicaOptions, staleness::Timestamp, view::View};

pub(crate) struct Engine {
    pub client: Client,
    pub options: ReplicaOptions,
    #[cfg(feature = "sql")]
    pub connections: crate::sql::ConnectionPool,
    /// It is held during waits, so it is only ever taken with `try_lock`.
    #[cfg(feature = "sql")]
    pub follower: Mutex<crate::live::Follower>,
    shared: Mutex<Shared>,
    signal: Arc<Signal>,
    /// Notified when a thread's exclusive use of `shared` ends.
    exclusive_use_end: Condvar,
    weak_self: Weak<Engine>,
    /// Declared last, so that its lock outlives the files.
    pub store: Arc<dyn DeviceStore>,
}

/// The state behind the engine's lock.
pub(crate) struct Shared {
    device: Device,
    /// The snapshot with the live entries applied, so that they are not replayed for every read.
    pub cached_view: Option<View>,
    pub seen_move_count: SeenMoveCount,
    #[cfg(feature = "sql")]
    pub seen_view: Option<crate::sql::SeenView>,
    /// The latest writes with [`WriteOptions::hides_retry`](crate::WriteOptions::hides_retry).
    pub hidden_attempt_ids: RecentIds<TransactionId, 256>,
    /// The queued writes that a call has sent and waited for, each with the id of its connection.
    pub online_writers: HashMap<TransactionId, u64>,
    /// When the last successful sync with a report was requested.
    pub last_sync_start: Option<Timestamp>,
    #[cfg(feature = "sql")]
    pub live: crate::live::Registry,
    /// The replies to the device's calls.
    streams: Vec<(CallId, FrameStream)>,
    watchers: HashMap<TransactionId, Weak<Watcher>>,
    writer_lock: WriterLock,
    /// Kept until a write uses it, so that a call that timed out does not lose its position.
    ticket_number: Option<u64>,
    /// The last strict retry could not have committed without a reservation.
    is_contended: bool,
    exclusive_use: exclusive::ExclusiveUse,
}

impl Deref for Shared {
    type Target = Device;

    fn deref(&self) -> &Device {
        &self.device
    }
}

impl DerefMut for Shared {
    fn deref_mut(&mut self) -> &mut Device {
        &mut self.device
    }
}

#[cfg(feature = "sql")]
impl Shared {
    /// Borrows the live queries and the replica together.
    pub fn split_live_state(&mut self) -> (&mut crate::live::Registry, &ReplicaState) {
        (&mut self.live, &self.device.state)
    }
}

impl Engine {
    pub fn open(
        client: Client,
        volume: &str,
        store: Arc<dyn DeviceStore>,
        options: ReplicaOptions,
    ) -> Result<Arc<Self>> {
        let mut state = ReplicaState::open(&*store, volume, options.cache_bytes)?;
        #[cfg(feature = "sql")]
        state.complete_time_zones(lazypage_executor::read_system_transitions)?;
        client.transport.import_hints(state.get_cache().get_connection_hints());
        let shared = Shared {
            device: Device::new(state),
            cached_view: None,
            seen_move_count: Some(0),
            #[cfg(feature = "sql")]
            seen_view: None,
            hidden_attempt_ids: RecentIds::default(),
            online_writers: HashMap::new(),
            last_sync_start: None,
            #[cfg(feature = "sql")]
            live: Default::default(),
            streams: Vec::new(),
            watchers: HashMap::new(),
            writer_lock: WriterLock::default(),
            ticket_number: None,
            is_contended: false,
            exclusive_use: Default::default(),
        };
        Ok(Arc::new_cyclic(|weak_self| Self {
            signal: Arc::new(Signal::new(client.platform.clone())),
            client,
            options,
            #[cfg(feature = "sql")]
            connections: Default::default(),
            #[cfg(feature = "sql")]
            follower: Default::default(),
            shared: Mutex::new(shared),
            exclusive_use_end: Condvar::new(),
            weak_self: weak_self.clone(),
            store,
        }))
    }

    /// Locks the state for a change that no other thread waits for.
    pub fn lock(&self) -> MutexGuard<'_, Shared> {
        let mut shared = self.shared.lock();
        self.wait_for_exclusive_use(&mut shared);
        shared
    }

    /// Locks the state, after applying the frames that have arrived.
    pub fn lock_current(&self) -> MutexGuard<'_, Shared> {
        let mut shared = self.lock();
        if !shared.streams.is_empty() {
            let waker = self.create_waker();
            if shared.poll_calls(&mut Context::from_waker(&waker), &self.client) {
                self.signal.notify_waiters();
            }
        }
        shared
    }

    /// Changes the state, and wakes all waiting threads.
    pub fn update<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.lock();
        let result = change(&mut shared);
        shared.apply_device_changes();
        self.signal.notify_waiters();
        result
    }

    /// Polls the calls until `check` returns a value, or returns `None` at `deadline`.
    pub fn wait_until<T>(
        &self,
        deadline: Duration,
        mut check: impl FnMut(&mut Shared, &mut Context) -> Option<T>,
    ) -> Option<T> {
        let waker = self.create_waker();
        loop {
            let generation = self.signal.get_generation();
            if let Some(value) = check(&mut self.lock_current(), &mut Context::from_waker(&waker)) {
                return Some(value);
            }
            let remaining = deadline.checked_sub(self.get_time())?;
            self.signal.wait_for_change(generation, remaining);
        }
    }

    /// Returns a waker that wakes all waiting threads.
    pub fn create_waker(&self) -> Waker {
        Waker::from(self.signal.clone())
    }

    pub fn get_time(&self) -> Duration {
        self.client.platform.get_monotonic_time()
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
        loop {
            let deadline = retry.get_deadline();
            match self.receive_frame_until(stream, deadline) {
                Some(frame) => return frame,
                None if deadline < retry.get_deadline() => {}
                None => return Err(retry.describe_timeout()),
            }
        }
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

    /// Stores what lets the first request of a later process skip the wait for a handshake.
    pub fn save_connection_hints(&self) {
        let hints = self.client.transport.export_hints();
        self.lock().state.get_cache().save_connection_hints(hints);
    }

    pub fn set_offline(&self, is_offline: bool) {
        if is_offline {
            self.wait_for_trailing_pages();
            self.save_connection_hints();
        }
        drop(self.lock_current());
        self.update(|shared| {
            shared.set_offline(is_offline);
            shared.online_writers.retain(|_, _| !is_offline);
        });
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.wait_for_trailing_pages();
        self.save_connection_hints();
        let mut context = Context::from_waker(Waker::noop());
        while self.lock().poll_calls(&mut context, &self.client) {}
    }
}
