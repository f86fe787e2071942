//! Live queries and events. Whichever thread waits for them also keeps the replica in sync.
//!
//! `registry` has the streams and their watches, `evaluation` reruns a watch, and `follower` makes
//! the network calls. `docs/internals/live-queries.md` explains why no change is missed.

#[cfg(feature = "native")]
#[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
mod driver;
mod evaluation;
mod follower;
mod registry;

use std::{sync::Arc, time::Duration};

use lazypage_core::{
    Error, Outcome, Result, TransactionId,
    script::{Script, Value},
};

#[cfg(feature = "native")]
pub use self::driver::Driver;
pub(crate) use self::{follower::Follower, registry::Registry};
use crate::{QueryResult, ReadOptions, Replica, SyncReport, parse_script};

/// Identifies a watch of one replica.
pub type WatchId = u64;

/// What an [`EventStream`] reports.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Event {
    /// The first result of a watch, or one that differs from the previous. After an error the watch
    /// continues, and reports its rows once it has recovered.
    Rows {
        /// The result of [`EventStream::add_watch`].
        watch_id: WatchId,
        /// The newest result. Those since the previous event are skipped.
        result: Result<QueryResult>,
    },
    /// An automatic sync has finished. Its refusals count as reported only after
    /// [`Replica::mark_refusals_reported`].
    Synced(SyncReport),
    /// An automatic sync, upload or subscription has failed. It is repeated after a delay.
    SyncFailed(Error),
    /// A read may return other rows, because of a sync or of a change of the outbox.
    DataChanged,
    /// A write has received its outcome, through any call.
    WriteDecided {
        /// The write.
        transaction_id: TransactionId,
        /// Its outcome.
        outcome: Outcome,
    },
    /// One of these counts of [`ReplicaStatus`](crate::ReplicaStatus) has changed.
    OutboxChanged {
        /// Writes without an outcome.
        queued_write_count: usize,
        /// Writes that are refused, blocked or unknown.
        refused_write_count: usize,
    },
}

/// When an [`EventStream`] uses the network. Each value includes the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncPolicy {
    /// While it has a watch, it uploads the outbox, and syncs when a commit may affect a watch.
    #[default]
    Watches,
    /// It uploads the outbox also without a watch.
    Outbox,
    /// It syncs after every commit.
    EveryCommit,
}

struct StreamHandle {
    replica: Replica,
    id: u64,
}

impl StreamHandle {
    fn close(&self) {
        let engine = &self.replica.engine;
        engine.update(|shared| shared.remove_stream(self.id));
        Follower::stop_if_unused(engine);
    }
}

impl Drop for StreamHandle {
    fn drop(&mut self) {
        self.close();
    }
}

/// The events of one replica, and a set of watches. Clones share it, and the last one closes it.
#[derive(Clone)]
pub struct EventStream(Arc<StreamHandle>);

/// One live query. Dropping it ends it.
#[derive(Clone)]
pub struct Watch(EventStream);

impl Replica {
    /// Opens a stream of the events from now on. A replica's streams share one subscription.
    pub fn open_event_stream(&self) -> EventStream {
        self.open_stream(false)
    }

    fn open_stream(&self, reports_only_rows: bool) -> EventStream {
        let id = self.engine.lock_current().add_stream(reports_only_rows);
        EventStream(Arc::new(StreamHandle { replica: self.clone(), id }))
    }

    /// Watches the read-only `sql`, without using the network. The query is pinned until the watch ends.
    pub fn watch(&self, sql: &str, parameters: &[Value]) -> Result<Watch> {
        self.watch_script(&parse_script(sql, parameters), ReadOptions::default())
    }

    /// Like [`Self::watch`], for statements with named parameters and `bind` names.
    pub fn watch_script(&self, script: &Script, options: ReadOptions) -> Result<Watch> {
        let stream = self.open_stream(true);
        stream.add_watch(self, script, options)?;
        Ok(Watch(stream))
    }
}

impl EventStream {
    /// Adds a watch of the read-only `script`, without using the network. `handle` is a handle of the
    /// stream's replica, whose settings the script gets.
    pub fn add_watch(
        &self,
        handle: &Replica,
        script: &Script,
        options: ReadOptions,
    ) -> Result<WatchId> {
        let (query, pin) = self.0.replica.prepare_watch(handle, script, options)?;
        self.0.replica.engine.update(|shared| shared.add_watch(self.0.id, query, pin))
    }

    /// Ends the watch `id` of this stream, if it exists. No later call returns an event of it.
    pub fn remove_watch(&self, id: WatchId) {
        let engine = &self.0.replica.engine;
        engine.update(|shared| shared.remove_watch(self.0.id, id));
        Follower::stop_if_unused(engine);
    }

    /// Sets when the stream uses the network.
    pub fn set_sync_policy(&self, policy: SyncPolicy) {
        let engine = &self.0.replica.engine;
        engine.update(|shared| shared.live.set_sync_policy(self.0.id, policy));
        Follower::stop_if_unused(engine);
    }

    /// Returns the next events. There are none after `timeout`, or once the stream is closed.
    ///
    /// While it waits, it uploads, syncs and reruns watches for all streams of the replica. A query that
    /// has begun can take longer than `timeout`.
    pub fn wait_for_events(&self, timeout: Duration) -> Vec<Event> {
        let engine = &self.0.replica.engine;
        let deadline = engine.get_time().saturating_add(timeout);
        loop {
            self.wait_until_ready(deadline);
            // Another thread may have taken the events, or a change may have been undone.
            let events = engine.lock().take_events(self.0.id);
            if !events.is_empty() || self.is_closed() || engine.get_time() >= deadline {
                return events;
            }
        }
    }

    fn wait_until_ready(&self, deadline: Duration) {
        let StreamHandle { replica, id } = &*self.0;
        let engine = &replica.engine;
        let follower = engine.wait_until(deadline, |shared, _| match engine.follower.try_lock() {
            None => shared.is_stream_ready(*id).then_some(None),
            follower => Some(follower),
        });
        if let Some(mut follower) = follower.flatten() {
            follower.run_until_ready(replica, *id, deadline);
            drop(follower);
            Follower::stop_if_unused(engine);
            // Another waiting thread takes over.
            engine.update(|_| ());
        }
    }

    /// Ends the stream and its watches, and wakes the threads that wait for it.
    pub fn close(&self) {
        self.0.close();
    }

    /// Returns whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        !self.0.replica.engine.lock().live.has_stream(self.0.id)
    }
}

impl Watch {
    /// Returns the first result, and after that each result that differs from the previous one. Returns
    /// `None` after `timeout`, or once the watch is closed. An error does not end the watch.
    ///
    /// While it waits, it keeps the replica in sync, as [`EventStream::wait_for_events`] does.
    pub fn wait_for_rows(&self, timeout: Duration) -> Result<Option<QueryResult>> {
        match self.0.wait_for_events(timeout).pop() {
            Some(Event::Rows { result, .. }) => result.map(Some),
            _ => Ok(None),
        }
    }

    /// Ends the watch, and wakes the threads that wait for it.
    pub fn close(&self) {
        self.0.close();
    }

    /// Returns whether [`Self::close`] has been called.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}
