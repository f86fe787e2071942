//! A pooled SQLite connection, attached to one view for the length of a transaction.

use std::sync::Arc;

use lazypage_core::{
    Error, PageIndex, PageSize, Result, SnapshotId, bail, error,
    locks::Mutex,
    script::{Counters, Script, ShortHash, Statement, hash_name, tokens::tokenize},
};
use lazypage_executor::{
    Connection, ConnectionOptions, Execution, Omission, PageSource, PartialState, RunOptions,
    SourceSnapshot, UserDefinitions,
};
use lazypage_replica::MAX_LEARNED_PAGE_COUNT;

use super::ConnectionSettings;
use super::replay::FailedRecordings;
use crate::{
    Replica,
    engine::Engine,
    reader::{PageReader, shorten_script},
    view::{Progress, ReplayedPages, View, ViewFile},
};

const MAX_IDLE_CONNECTION_COUNT: usize = 4;
/// A longer parameter of a write is new content, which does not say what pages it needs.
const MAX_LEARNED_PARAMETER_BYTES: usize = 40;

pub(super) struct Source {
    page_size: PageSize,
    /// SQLite keeps the text encoding of the first volume that a connection has read. The flag says
    /// that the volume was empty, so that another device could still choose its encoding.
    identity: (Option<lazypage_replica::VolumeIdentity>, bool),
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
        if view.progress.is_unreadable {
            bail!(NotResident, "a queued write may change any table, and cannot run on the device");
        }
        Ok(SourceSnapshot { page_count: view.get_page_count(), version: view.version })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let reader = self.get_reader()?;
        let may_fetch = reader.may_fetch;
        reader.may_fetch &= !lazypage_executor::is_read_optional();
        let result = reader.read_page(index, page);
        reader.may_fetch = may_fetch;
        result.map_err(|error| Error { is_from_page_source: true, ..error })
    }
}

/// What a replica keeps between SQL transactions.
#[derive(Default)]
pub(crate) struct ConnectionPool {
    /// They keep their parsed schema, statements and page cache. The last was used most recently.
    idle: Mutex<Vec<Connection<Source>>>,
    /// Opened on first use. The flag says that its stored view must not be loaded.
    view_file: Mutex<(Option<Arc<ViewFile>>, bool)>,
    /// The view's version and the count of fetched pages when a search last found no duplicate key.
    pub(super) view_without_duplicates: Mutex<Option<(u128, u64)>>,
    pub(super) catalog: Mutex<super::catalog::CatalogCache>,
}

impl ConnectionPool {
    pub fn close_idle(&self) {
        let idle = std::mem::take(&mut *self.idle.lock());
        drop(idle);
    }

    pub(super) fn open_view_file(&self, engine: &Engine) -> Result<Arc<ViewFile>> {
        let slot = &mut self.view_file.lock().0;
        match slot {
            Some(file) => Ok(file.clone()),
            None => Ok(slot.insert(ViewFile::new(engine.store.open_file("view")?)?).clone()),
        }
    }

    /// Returns the stored view of `snapshot` if it `is_usable`, and otherwise frees the file.
    pub(super) fn load_view(
        &self,
        engine: &Engine,
        snapshot: SnapshotId,
        is_usable: impl FnOnce(&Progress) -> bool,
    ) -> Option<(ReplayedPages, Progress)> {
        self.open_view_file(engine).ok()?;
        let (Some(file), is_discarded) = &mut *self.view_file.lock() else { return None };
        let is_discarded = std::mem::take(is_discarded);
        let loaded = ReplayedPages::load(file, snapshot, |it| !is_discarded && is_usable(it));
        ViewFile::reclaim_space(file);
        loaded
    }

    /// Makes the next [`Self::load_view`] fail.
    pub(super) fn discard_stored_view(&self) {
        self.view_file.lock().1 = true;
    }
}

pub(super) struct Session {
    /// Present until the session is dropped.
    connection: Option<Connection<Source>>,
    /// Whether the connection has exactly the definitions of its source.
    is_reusable: bool,
    /// Whether the replay of a write has exceeded its limits.
    pub has_exceeded_limits: bool,
    pub failed_recordings: FailedRecordings,
}

impl Session {
    /// Opens a session that has only SQLite's own functions and collations, as the server does.
    pub fn open(engine: &Arc<Engine>, view: View, may_fetch: bool) -> Result<Self> {
        Self::open_with_definitions(engine, view, may_fetch, None)
    }

    pub fn open_with_definitions(
        engine: &Arc<Engine>,
        view: View,
        may_fetch: bool,
        definitions: Option<&Arc<UserDefinitions>>,
    ) -> Result<Self> {
        let (page_size, identity) =
            (view.snapshot.page_size, (view.identity, view.snapshot.page_count == 0));
        let is_suitable = |connection: &Connection<Source>| {
            let source = connection.get_source();
            source.identity == identity
                && source.definitions.as_ref().map(Arc::as_ptr) == definitions.map(Arc::as_ptr)
        };
        let mut idle = engine.connections.idle.lock();
        let reused = idle.iter().rposition(is_suitable).map(|index| idle.remove(index));
        drop(idle);
        let mut connection = match reused {
            Some(connection) => connection,
            None => {
                let temporary_directory = engine.store.get_temporary_directory();
                let options = ConnectionOptions { temporary_directory, ..Default::default() };
                let source =
                    Source { page_size, identity, definitions: definitions.cloned(), reader: None };
                let mut connection = Connection::open(source, &options)?;
                definitions.into_iter().try_for_each(|it| connection.install_definitions(it))?;
                connection
            }
        };
        connection.hide_pragmas(|_| false);
        let has_unknown_pages = view.progress.is_partial;
        *connection.get_partial_state() = PartialState { has_unknown_pages, ..Default::default() };
        connection.get_source_mut().reader = Some(PageReader::new(engine.clone(), view, may_fetch));
        Ok(Self {
            connection: Some(connection),
            is_reusable: true,
            has_exceeded_limits: false,
            failed_recordings: FailedRecordings::default(),
        })
    }

    /// Adds functions and collations, also during a transaction.
    pub fn add_definitions(&mut self, definitions: &UserDefinitions) -> Result<()> {
        self.is_reusable = false;
        self.get_connection().install_definitions(definitions)
    }

    /// Closes the connection when the session ends.
    pub fn forbid_reuse(&mut self) {
        self.is_reusable = false;
    }

    /// Makes a statement fail if it would read a pragma with another value than that of `settings`.
    pub fn hide_pragmas(&mut self, settings: &ConnectionSettings) {
        self.get_connection().hide_pragmas(settings.select_changed_pragmas());
    }

    pub fn get_connection(&mut self) -> &mut Connection<Source> {
        self.connection.as_mut().expect("a session has a connection")
    }

    pub fn get_reader(&mut self) -> &mut PageReader {
        self.get_connection().get_source_mut().get_reader().expect("a session has a reader")
    }

    pub fn get_view(&mut self) -> &View {
        &self.get_reader().view
    }

    pub fn get_view_info(&mut self) -> crate::ViewInfo {
        let reader = self.get_reader();
        let mut info = reader.view.get_info();
        info.missing_write_count += reader.engine.lock().state.get_withdrawn_entry_count();
        info
    }

    /// Lets the next transaction do without the pages that it cannot fetch. Its own pages must then
    /// stay on the device.
    pub fn allow_partial_writes(&mut self) {
        let reader = self.get_reader();
        let is_allowed =
            reader.view.progress.is_partial || !reader.may_fetch || reader.engine.lock().is_offline;
        let state = self.get_connection().get_partial_state();
        (state.allows_partial_writes, state.omission) = (is_allowed, Omission::Nothing);
        state.skipped_tables.clear();
    }

    /// Returns what has been left out since [`Self::allow_partial_writes`].
    pub fn get_omission(&mut self) -> Omission {
        self.get_connection().get_partial_state().omission
    }

    /// Returns the tables that have lacked some changes since [`Self::allow_partial_writes`].
    pub fn list_skipped_tables(&mut self) -> Vec<ShortHash> {
        let names = &self.get_connection().get_partial_state().skipped_tables;
        names.iter().map(|name| hash_name(name)).collect()
    }

    pub fn run_script(&mut self, script: &Arc<Script>, options: RunOptions) -> Result<Execution> {
        script.statements.iter().try_for_each(refuse_data_version)?;
        self.get_reader().set_query(script.clone());
        let result = self.get_connection().run_script(script, &options);
        // A failed read in a virtual table's constructor leaves SQLite with the rolled-back schema, under a
        // cookie that a later view can have.
        if result.is_err() && lazypage_executor::may_change_schema(script) {
            self.forbid_reuse();
        }
        result
    }

    /// Adds `script`, and the pages read since the last call, to the working set.
    pub fn add_to_working_set(&mut self, script: &Script, is_write: bool) {
        let reader = self.get_reader();
        let touched = std::mem::take(&mut reader.touched);
        if touched.len() > MAX_LEARNED_PAGE_COUNT {
            return;
        }
        let script = match is_write {
            true => normalize_script(&shorten_script(script, MAX_LEARNED_PARAMETER_BYTES)),
            false => normalize_script(script),
        };
        let mut shared = reader.engine.lock();
        let working_set = shared.state.get_cache().get_working_set();
        working_set.learn_pages(&touched, false);
        working_set.add_script(script, is_write);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let Some(mut connection) = self.connection.take() else { return };
        connection.rollback_transaction();
        let reader = connection.get_source_mut().reader.take();
        let Some(reader) = reader.filter(|_| self.is_reusable) else { return };
        let mut idle = reader.engine.connections.idle.lock();
        idle.push(connection);
        let evicted = (idle.len() > MAX_IDLE_CONNECTION_COUNT).then(|| idle.remove(0));
        // Closing a connection drops the application's functions, so it happens outside the lock.
        drop(idle);
        drop(evicted);
    }
}

/// Fails if `statement` reads `data_version`, which SQLite keeps for each pooled connection.
pub(super) fn refuse_data_version(statement: &Statement) -> Result<()> {
    if reads_data_version(&statement.sql) {
        bail!(SqlError, "data_version is available only as a PRAGMA of a connection");
    }
    Ok(())
}

fn reads_data_version(sql: &str) -> bool {
    let mut names = tokenize(sql).map(|token| token.text.trim_matches(['"', '`', '[', ']']));
    names.any(|name| name.eq_ignore_ascii_case("pragma_data_version"))
        || matches!(super::Pragma::parse(sql), Ok(Some(pragma)) if pragma.name == "data_version")
}

/// Returns the SQL, parameters and pragmas of `script`, which are all that a prefetch needs.
pub(super) fn normalize_script(script: &Script) -> Script {
    let (statements, parameters) = (script.statements.clone(), script.parameters.clone());
    let mut normalized =
        Script { statements, parameters, settings: script.settings, ..Script::default() };
    normalized.settings.counters = Counters::default();
    normalized.clear_expectations();
    normalized.statements.iter_mut().for_each(|statement| statement.rowid_count = None);
    normalized
}

impl crate::Client {
    /// Gives `script` the current time and a random seed, unless it has its own.
    pub(crate) fn pin_time_and_seed(&self, script: &mut Script) {
        if script.time_ms == 0 {
            script.time_ms = self.platform.get_unix_time_ms();
        }
        if script.seed == 0 {
            script.seed = self.generate_random_number();
        }
    }
}

impl Replica {
    /// Returns a copy of `script` with the settings, the time and a seed, unless it has its own.
    pub(super) fn pin_script_environment(&self, script: &Script) -> Script {
        let mut script = script.clone();
        self.settings.apply_to_script(&mut script);
        self.engine.client.pin_time_and_seed(&mut script);
        script
    }

    /// Opens a session that has the functions and collations of this handle.
    pub(super) fn open_session(&self, view: View, may_fetch: bool) -> Result<Session> {
        let definitions = self.settings.definitions.as_ref();
        let mut session =
            Session::open_with_definitions(&self.engine, view, may_fetch, definitions)?;
        session.hide_pragmas(&self.settings);
        Ok(session)
    }
}
