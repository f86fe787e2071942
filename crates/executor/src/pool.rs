//! Idle connections, reused for any snapshot of their volume that has the same schema pages.
//!
//! Reuse saves opening SQLite, parsing the schema and compiling statements. Invariant: an idle
//! connection keeps only what follows from its [`SchemaKey`], and no page of it is read again.
//! No connection moves to another volume, so state that SQLite keeps unnoticed cannot reach one.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError};

use lazypage_core::{PageIndex, PageSize, Result, VolumeId};
use lazypage_patched_sqlite::VolumeStateReset;
use lazypage_vfs::{PageSource, SchemaKey, SourceSnapshot};

use crate::{Connection, ConnectionOptions, Sandbox};

const DEFAULT_CAPACITY: usize = 64;

/// The source of a pooled connection, which is absent while the connection is idle.
pub struct AttachedSource<S> {
    page_size: PageSize,
    source: Option<S>,
}

impl<S> AttachedSource<S> {
    fn get_source_mut(&mut self) -> &mut S {
        self.source.as_mut().expect("a connection in use has a source")
    }
}

impl<S: PageSource> PageSource for AttachedSource<S> {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        self.get_source_mut().begin_read()
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        self.get_source_mut().read_page(index, page)
    }

    fn end_read(&mut self) {
        self.get_source_mut().end_read();
    }

    fn begin_write(&mut self) -> Result<()> {
        self.get_source_mut().begin_write()
    }
}

type PoolKey = (VolumeId, SchemaKey);
type IdleConnections<S> = VecDeque<(PoolKey, Connection<AttachedSource<S>>)>;

/// Sandboxed connections. The sandbox refuses all SQL that would leave state on one.
pub struct ConnectionPool<S: PageSource + 'static> {
    /// Least recently used first.
    idle: Mutex<IdleConnections<S>>,
    /// Beyond this many idle connections, the least recently used one is closed.
    capacity: usize,
}

impl<S: PageSource + 'static> Default for ConnectionPool<S> {
    fn default() -> Self {
        Self::new()
    }
}

impl<S: PageSource + 'static> ConnectionPool<S> {
    /// Creates an empty pool.
    pub const fn new() -> Self {
        Self::with_capacity(DEFAULT_CAPACITY)
    }

    /// Creates an empty pool that keeps at most `capacity` idle connections.
    pub const fn with_capacity(capacity: usize) -> Self {
        Self { idle: Mutex::new(VecDeque::new()), capacity }
    }

    /// Returns a connection that reads every page it needs from `source`, as a new one would.
    pub fn acquire_connection(
        &self,
        volume_id: VolumeId,
        mut source: S,
    ) -> Result<PooledConnection<'_, S>> {
        // The first transaction repeats a failed read, and reports its error.
        let key = SchemaKey::read_from(&mut source).ok().flatten().map(|key| (volume_id, key));
        let reused = {
            let mut idle = self.lock_idle();
            let position = idle.iter().rposition(|(other, _)| Some(*other) == key);
            position.and_then(|position| idle.remove(position))
        };
        let source = AttachedSource { page_size: source.get_page_size(), source: Some(source) };
        let connection = match reused {
            Some((_, mut connection)) => {
                connection.replace_source(source);
                connection
            }
            None => {
                let sandbox = Some(Sandbox::default());
                Connection::open(source, &ConnectionOptions { sandbox, ..Default::default() })?
            }
        };
        Ok(PooledConnection { pool: self, key, connection: Some(connection) })
    }

    /// Closes the least recently used idle connection. Returns false if there is none.
    pub fn close_oldest_connection(&self) -> bool {
        let oldest = self.lock_idle().pop_front();
        oldest.is_some()
    }

    /// Returns the number of idle connections.
    pub fn count_idle_connections(&self) -> usize {
        self.lock_idle().len()
    }

    fn lock_idle(&self) -> MutexGuard<'_, IdleConnections<S>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A connection that returns to its pool when it is dropped.
pub struct PooledConnection<'a, S: PageSource + 'static> {
    pool: &'a ConnectionPool<S>,
    key: Option<PoolKey>,
    /// Absent only during the drop.
    connection: Option<Connection<AttachedSource<S>>>,
}

impl<S: PageSource + 'static> PooledConnection<'_, S> {
    /// Returns the source. Do not change its snapshot during a transaction.
    pub fn get_source_mut(&mut self) -> &mut S {
        self.deref_mut().get_source_mut().get_source_mut()
    }

    /// Keeps the connection out of the pool, because its caches may be incomplete.
    pub fn prevent_reuse(&mut self) {
        self.key = None;
    }
}

impl<S: PageSource + 'static> Deref for PooledConnection<'_, S> {
    type Target = Connection<AttachedSource<S>>;

    fn deref(&self) -> &Self::Target {
        self.connection.as_ref().expect("the connection has not been dropped")
    }
}

impl<S: PageSource + 'static> DerefMut for PooledConnection<'_, S> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.connection.as_mut().expect("the connection has not been dropped")
    }
}

/// Returns whether SQLite's caches now follow from the schema's pages alone.
fn drop_volume_state<S: PageSource + 'static>(connection: &mut Connection<S>) -> bool {
    let reset = connection.session.handle.reset_volume_state();
    if reset == VolumeStateReset::SchemaUnloaded {
        connection.session.handle_unloaded_schema();
    }
    reset != VolumeStateReset::Failed
}

impl<S: PageSource + 'static> Drop for PooledConnection<'_, S> {
    fn drop(&mut self) {
        let Some((key, mut connection)) = self.key.zip(self.connection.take()) else { return };
        if std::thread::panicking() || !connection.is_reusable() {
            return;
        }
        connection.rollback_transaction();
        if connection.session.has_volume_state && !drop_volume_state(&mut connection) {
            return;
        }
        let page_size = connection.get_source().page_size;
        connection.replace_source(AttachedSource { page_size, source: None });
        let mut idle = self.pool.lock_idle();
        idle.push_back((key, connection));
        let evicted = (idle.len() > self.pool.capacity).then(|| idle.pop_front());
        // Closing a connection takes time, so it happens outside the lock.
        drop(idle);
        drop(evicted);
    }
}
