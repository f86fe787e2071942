//! Runs sandboxed scripts without opening SQLite, parsing a schema or compiling a statement for each.
//!
//! A script on rows runs on a *shared* connection, which serves all volumes of its [`SharedFormat`]
//! and keeps a catalog for each distinct schema. DDL, most pragmas and volumes with virtual tables can
//! leave other state in SQLite, so they get a *dedicated* connection, which never changes its volume.
//!
//! Invariant: a [`PooledConnection`] computes what a new connection would, and reads each page that
//! its scripts need from its own source.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use lazypage_core::script::Script;
use lazypage_core::{PageIndex, PageSize, Result, VolumeId};
use lazypage_patched_sqlite::allocator::count_refusals;
use lazypage_vfs::{ContentVersion, PageSource, PageStamp, SchemaKey, SourceSnapshot};

use crate::connection::SharedFormat;
use crate::{Connection, ConnectionOptions, Execution, RunOptions, Sandbox};

const DEFAULT_CAPACITY: usize = 64;
const MAX_SHARED_CONNECTION_COUNT: usize = 16;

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

    fn find_page_stamp(&mut self, index: PageIndex) -> Option<PageStamp> {
        self.get_source_mut().find_page_stamp(index)
    }

    fn end_read(&mut self) {
        self.get_source_mut().end_read();
    }

    fn begin_write(&mut self) -> Result<()> {
        self.get_source_mut().begin_write()
    }
}

type SandboxedConnection<S> = Connection<AttachedSource<S>>;

fn open_connection<S: PageSource>(page_size: PageSize) -> Result<Box<SandboxedConnection<S>>> {
    let options = ConnectionOptions { sandbox: Some(Sandbox::default()), ..Default::default() };
    Connection::open(AttachedSource { page_size, source: None }, &options).map(Box::new)
}

struct IdleConnection<S: PageSource + 'static, K> {
    key: K,
    /// The time of its last use, on the pool's logical clock.
    last_run_id: u64,
    connection: Box<SandboxedConnection<S>>,
}

struct PoolState<S: PageSource + 'static> {
    /// Least recently used first.
    dedicated: VecDeque<IdleConnection<S, (VolumeId, SchemaKey)>>,
    /// Least recently used first.
    shared: VecDeque<IdleConnection<S, SharedFormat>>,
    last_run_id: u64,
    loading_step_count: u64,
}

impl<S: PageSource + 'static> PoolState<S> {
    fn create_run_id(&mut self) -> u64 {
        self.last_run_id += 1;
        self.last_run_id
    }

    fn count_schemas(&self) -> usize {
        let counts = self.shared.iter().map(|idle| idle.connection.get_catalogs().count_catalogs());
        self.dedicated.len() + counts.sum::<usize>()
    }

    /// Drops the least recently used dedicated connection, catalog, or shared connection that has none.
    fn evict_oldest(&mut self) -> bool {
        let oldest_shared = (self.shared.iter().enumerate())
            .map(|(index, idle)| {
                let run_id = idle.connection.get_catalogs().find_oldest_run_id();
                (run_id.unwrap_or(idle.last_run_id), index)
            })
            .min()
            .filter(|(run_id, _)| {
                self.dedicated.front().is_none_or(|idle| idle.last_run_id > *run_id)
            });
        let Some((_, index)) = oldest_shared else { return self.dedicated.pop_front().is_some() };
        match self.shared[index].connection.get_catalogs().count_catalogs() {
            0 => _ = self.shared.remove(index),
            _ => self.shared[index].connection.evict_catalog(),
        }
        true
    }

    fn limit_size(&mut self, capacity: usize) {
        if self.shared.len() > MAX_SHARED_CONNECTION_COUNT {
            self.shared.pop_front();
        }
        while self.count_schemas() > capacity && self.evict_oldest() {}
    }
}

/// Sandboxed connections, for one thread at a time.
pub struct ConnectionPool<S: PageSource + 'static> {
    state: Mutex<PoolState<S>>,
    /// The limit on [`Self::count_idle_connections`].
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

    /// Creates an empty pool that keeps at most `capacity` catalogs and idle dedicated connections.
    pub const fn with_capacity(capacity: usize) -> Self {
        let state = PoolState {
            dedicated: VecDeque::new(),
            shared: VecDeque::new(),
            last_run_id: 0,
            loading_step_count: 0,
        };
        Self { state: Mutex::new(state), capacity }
    }

    /// Returns a connection on `source`. It holds nothing of the pool until it needs a dedicated one.
    pub fn acquire_connection(
        &self,
        volume_id: VolumeId,
        source: S,
    ) -> Result<PooledConnection<'_, S>> {
        Ok(PooledConnection {
            pool: self,
            volume_id,
            source: Some(source),
            dedicated: None,
            schema_key: None,
            last_run_id: None,
            confirmed_version: None,
        })
    }

    /// Drops the least recently used catalog or idle connection. Returns false if there is none.
    pub fn close_oldest_connection(&self) -> bool {
        self.lock_state().evict_oldest()
    }

    /// Returns the number of catalogs and idle dedicated connections.
    pub fn count_idle_connections(&self) -> usize {
        self.lock_state().count_schemas()
    }

    /// Returns a number that grows with each table that the pool loads and keeps. If it has grown
    /// during an interrupted script, a repetition continues that work.
    pub fn count_loading_steps(&self) -> u64 {
        self.lock_state().loading_step_count
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState<S>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Runs scripts on one source. SQLite keeps its pages while no other script of the pool intervenes.
pub struct PooledConnection<'a, S: PageSource + 'static> {
    pool: &'a ConnectionPool<S>,
    volume_id: VolumeId,
    /// Absent once `dedicated` has it.
    source: Option<S>,
    dedicated: Option<Box<SandboxedConnection<S>>>,
    /// Set if `dedicated` may return to the pool.
    schema_key: Option<SchemaKey>,
    /// Of its last script on a shared connection.
    last_run_id: Option<u64>,
    /// The version that the changes of that script have become.
    confirmed_version: Option<ContentVersion>,
}

fn read_first_page(source: &mut impl PageSource) -> Result<Vec<u8>> {
    let page_count = source.begin_read()?.page_count;
    let mut page = vec![0; source.get_page_size().as_usize()];
    let result = if page_count > 0 { source.read_page(0, &mut page) } else { Ok(()) };
    source.end_read();
    result.map(|()| page)
}

impl<S: PageSource + 'static> PooledConnection<'_, S> {
    /// Returns the source.
    pub fn get_source_mut(&mut self) -> &mut S {
        match (&mut self.dedicated, &mut self.source) {
            (Some(connection), _) => connection.get_source_mut().get_source_mut(),
            (None, source) => source.as_mut().expect("no connection has the source"),
        }
    }

    /// See [`Connection::run_script`].
    pub fn run_script(&mut self, script: &Script, options: &RunOptions) -> Result<Execution> {
        match self.run_on_shared_connection(script, options)? {
            Some(execution) => Ok(execution),
            None => self.open_dedicated_connection()?.run_script(script, options),
        }
    }

    /// See [`Connection::confirm_changes`].
    pub fn confirm_changes(&mut self, version: ContentVersion) {
        match &mut self.dedicated {
            Some(connection) => connection.confirm_changes(version),
            None => self.confirmed_version = Some(version),
        }
    }

    /// Keeps a dedicated connection out of the pool, because its caches may be incomplete. A shared
    /// connection detects that by itself.
    pub fn prevent_reuse(&mut self) {
        self.schema_key = None;
    }

    /// Returns a connection that serves only this volume. All later scripts run on it.
    pub fn open_dedicated_connection(&mut self) -> Result<&mut Connection<AttachedSource<S>>> {
        if let Some(source) = &mut self.source {
            // The first transaction repeats a failed read, and reports its error.
            self.schema_key = SchemaKey::read_from(source).ok().flatten();
            let key = self.schema_key.map(|key| (self.volume_id, key));
            let mut state = self.pool.lock_state();
            let index = state.dedicated.iter().rposition(|idle| Some(idle.key) == key);
            let page_size = source.get_page_size();
            let mut connection = match index.and_then(|index| state.dedicated.remove(index)) {
                Some(idle) => idle.connection,
                None => open_connection(page_size)?,
            };
            connection.replace_source(AttachedSource { page_size, source: self.source.take() });
            self.dedicated = Some(connection);
        }
        Ok(self.dedicated.as_mut().expect("it has taken the source"))
    }

    /// Returns `None` if the script needs a dedicated connection. It then has had no effect.
    fn run_on_shared_connection(
        &mut self,
        script: &Script,
        options: &RunOptions,
    ) -> Result<Option<Execution>> {
        let (last_run_id, confirmed_version) =
            (self.last_run_id.take(), self.confirmed_version.take());
        let Some(source) = &mut self.source else { return Ok(None) };
        let Some(format) = SharedFormat::new(&read_first_page(source)?, script.settings) else {
            return Ok(None);
        };
        let (page_size, mut state) = (source.get_page_size(), self.pool.lock_state());
        let index = state.shared.iter().rposition(|idle| idle.key == format);
        let (idle, run_id) =
            (index.and_then(|index| state.shared.remove(index)), state.create_run_id());
        drop(state);
        let keeps_pages = idle.as_ref().is_some_and(|idle| Some(idle.last_run_id) == last_run_id);
        let mut connection = match idle {
            Some(idle) => idle.connection,
            None => {
                let mut connection = open_connection(page_size)?;
                connection.share_schema(format, script.settings)?;
                connection
            }
        };
        let source = AttachedSource { page_size, source: self.source.take() };
        if keeps_pages {
            *connection.get_source_mut() = source;
            confirmed_version.inspect(|version| connection.confirm_changes(*version));
        } else {
            connection.replace_source(source);
        }
        connection.begin_shared_run(self.volume_id, run_id);
        let refusal_count = count_refusals();
        let step_count = connection.get_catalogs().count_loading_steps();
        let result = connection.run_script(script, options);
        (self.source, self.last_run_id) = (connection.get_source_mut().source.take(), Some(run_id));
        let is_refused = connection.take_refusal();
        if connection.is_shareable() && count_refusals() == refusal_count {
            let mut state = self.pool.lock_state();
            state.loading_step_count +=
                connection.get_catalogs().count_loading_steps() - step_count;
            state.shared.push_back(IdleConnection { key: format, last_run_id: run_id, connection });
            state.limit_size(self.pool.capacity);
        }
        if is_refused { Ok(None) } else { result.map(Some) }
    }
}

impl<S: PageSource + 'static> Drop for PooledConnection<'_, S> {
    fn drop(&mut self) {
        let Some((key, mut connection)) = self.schema_key.zip(self.dedicated.take()) else {
            return;
        };
        if std::thread::panicking() || !connection.is_reusable() {
            return;
        }
        connection.rollback_transaction();
        let session = &mut connection.session;
        if session.has_virtual_tables && !session.handle.reset_virtual_tables() {
            return;
        }
        let page_size = connection.get_source().page_size;
        connection.replace_source(AttachedSource { page_size, source: None });
        let mut state = self.pool.lock_state();
        let (key, last_run_id) = ((self.volume_id, key), state.create_run_id());
        state.dedicated.push_back(IdleConnection { key, last_run_id, connection });
        state.limit_size(self.pool.capacity);
    }
}
