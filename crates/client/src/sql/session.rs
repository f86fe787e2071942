//! A pooled SQLite connection, attached to one view for the length of a transaction.

use std::sync::Arc;

use lazypage_core::{
    PageIndex, PageSize, Result, error,
    script::{RowidUsage, Script, Value},
};
use lazypage_replica::{MAX_LEARNED_PAGE_COUNT, Overlay};
use lazypage_script::{
    Connection, ConnectionOptions, DirtyPages, Execution, PageSource, RunOptions, SourceSnapshot,
    UserDefinitions,
};
use parking_lot::Mutex;

use crate::{Replica, engine::Engine, reader::PageReader, view::View};

const MAX_IDLE_CONNECTION_COUNT: usize = 4;
/// A longer parameter of a write is new content, which does not say what pages it needs.
const MAX_LEARNED_PARAMETER_BYTES: usize = 40;

pub(super) struct Source {
    page_size: PageSize,
    /// The functions and collations that the connection has.
    definitions: Option<Arc<UserDefinitions>>,
    /// Absent while the connection is idle.
    reader: Option<PageReader>,
}

impl Source {
    fn get_reader(&mut self) -> Result<&mut PageReader> {
        self.reader.as_mut().ok_or_else(|| error!(Internal, "an idle connection read a page"))
    }
}

impl PageSource for Source {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        let view = &self.get_reader()?.view;
        Ok(SourceSnapshot { page_count: view.overlay.get_page_count(), version: view.version })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        self.get_reader()?.read_page(index, page)
    }
}

/// Idle connections, which keep their parsed schema, statements and page cache.
#[derive(Default)]
pub(crate) struct ConnectionPool(Mutex<Vec<Connection<Source>>>);

impl ConnectionPool {
    pub fn close_idle(&self) {
        let idle = std::mem::take(&mut *self.0.lock());
        drop(idle);
    }
}

pub(super) struct Session {
    /// Present until the session is dropped.
    connection: Option<Connection<Source>>,
}

impl Session {
    /// Opens a session that has only SQLite's own functions and collations, as the server does.
    pub fn open(engine: &Arc<Engine>, view: View, may_fetch: bool) -> Result<Self> {
        Self::attach_reader(PageReader::new(engine.clone(), view, may_fetch), None)
    }

    /// Moves the session to a connection that has the functions and collations of `replica`.
    pub fn add_definitions(mut self, replica: &Replica) -> Result<Self> {
        let Some(definitions) = &replica.settings.definitions else { return Ok(self) };
        let reader = self.release_connection().expect("a session has a reader");
        Self::attach_reader(reader, Some(definitions))
    }

    fn attach_reader(
        reader: PageReader,
        definitions: Option<&Arc<UserDefinitions>>,
    ) -> Result<Self> {
        let page_size = reader.view.snapshot.page_size;
        let is_suitable = |connection: &Connection<Source>| {
            let source = connection.get_source();
            source.page_size == page_size
                && source.definitions.as_ref().map(Arc::as_ptr) == definitions.map(Arc::as_ptr)
        };
        let mut idle = reader.engine.connections.0.lock();
        let reused = idle.iter().rposition(is_suitable).map(|index| idle.remove(index));
        drop(idle);
        let mut connection = match reused {
            Some(connection) => connection,
            None => {
                let temporary_directory = reader.engine.store.get_temporary_directory();
                let options = ConnectionOptions { temporary_directory, ..Default::default() };
                let source = Source { page_size, definitions: definitions.cloned(), reader: None };
                let mut connection = Connection::open(source, &options)?;
                definitions.into_iter().try_for_each(|it| connection.install_definitions(it))?;
                connection
            }
        };
        connection.get_source_mut().reader = Some(reader);
        Ok(Self { connection: Some(connection) })
    }

    /// Rolls back, returns the connection to the pool, and returns its reader.
    fn release_connection(&mut self) -> Option<PageReader> {
        let mut connection = self.connection.take()?;
        connection.rollback_transaction();
        let reader = connection.get_source_mut().reader.take()?;
        let mut idle = reader.engine.connections.0.lock();
        idle.push(connection);
        let evicted = (idle.len() > MAX_IDLE_CONNECTION_COUNT).then(|| idle.remove(0));
        // Closing a connection drops the application's functions, so it happens outside the lock.
        drop(idle);
        drop(evicted);
        Some(reader)
    }

    pub fn get_connection(&mut self) -> &mut Connection<Source> {
        self.connection.as_mut().expect("a session has a connection")
    }

    pub fn get_reader(&mut self) -> &mut PageReader {
        self.get_connection().get_source_mut().get_reader().expect("a session has a reader")
    }

    /// Adds the rowids of the view's unconfirmed writes to `options`.
    pub fn complete_options(&mut self, options: RunOptions) -> RunOptions {
        let included = &self.get_reader().view.included;
        let scripts = included.iter().filter_map(|(_, script)| script.as_deref());
        RunOptions { provisional_rowids: RowidUsage::collect(scripts), ..options }
    }

    pub fn run_script(&mut self, script: &Arc<Script>, options: RunOptions) -> Result<Execution> {
        let options = self.complete_options(options);
        self.get_reader().set_query(script.clone());
        self.get_connection().run_script(script, &options)
    }

    /// Adds `script`, and the pages read since the last call, to the working set.
    pub fn learn_script(&mut self, script: &Script, is_write: bool) {
        let reader = self.get_reader();
        let touched = std::mem::take(&mut reader.touched);
        if touched.len() > MAX_LEARNED_PAGE_COUNT {
            return;
        }
        let mut script = normalize_script(script);
        if is_write {
            let positional = script.statements.iter_mut().flat_map(|s| &mut s.parameters);
            let named = script.parameters.iter_mut().map(|(_, value)| value);
            positional.chain(named).for_each(shorten_value);
        }
        let mut shared = reader.engine.lock();
        let working_set = shared.state.get_cache().get_working_set();
        working_set.learn_pages(&touched, false);
        working_set.learn_script(script, is_write);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.release_connection();
    }
}

/// Returns the SQL and parameters of `script`, which are all that a prefetch needs.
pub(super) fn normalize_script(script: &Script) -> Script {
    let (statements, parameters) = (script.statements.clone(), script.parameters.clone());
    let foreign_keys = script.foreign_keys;
    let mut normalized = Script { statements, parameters, foreign_keys, ..Script::default() };
    normalized.clear_expectations();
    normalized
}

fn shorten_value(value: &mut Value) {
    match value {
        Value::Text(text) => text.truncate(text.floor_char_boundary(MAX_LEARNED_PARAMETER_BYTES)),
        Value::Blob(bytes) => bytes.truncate(MAX_LEARNED_PARAMETER_BYTES),
        _ => {}
    }
}

/// Copies the pages that SQLite wrote into `overlay`.
pub(super) fn copy_changes(changes: &DirtyPages, overlay: &mut Overlay) -> Result<()> {
    overlay.set_page_count(changes.get_page_count());
    changes
        .iter()
        .try_for_each(|page| page.and_then(|(index, page)| overlay.write_page(index, &page)))
}

impl Replica {
    /// Returns a copy of `script` with the settings, the time and a random seed, unless it has its own.
    pub(super) fn pin_script_environment(&self, script: &Script) -> Script {
        let mut script = script.clone();
        self.settings.apply_to_script(&mut script);
        if script.time_ms == 0 {
            script.time_ms = self.engine.client.platform.get_unix_time_ms();
        }
        if script.seed == 0 {
            script.seed = self.engine.client.generate_random_number();
        }
        script
    }
}
