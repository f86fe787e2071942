//! The settings of one logical connection, which a [`Replica`] handle carries.
//!
//! Invariant: no setting is stored on a pooled SQLite connection. Those that can change a result
//! are copied into every script, so the device and the server run it alike.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use lazypage_core::{
    Access, Result, bail,
    script::{Counters, Rows, Script, Setting, Settings, Value},
};
use lazypage_executor::{Collation, RowSpool, SharedRowSpool, UserDefinitions, UserFunction};
use lazypage_replica::WriteMode;

use super::pragma::{CLIENT_PRAGMAS, Domain, Pragma, QUERY_ONLY, is_client_pragma};
use crate::{Replica, UnknownCounters};

/// Pragmas, functions and collations, as one SQLite connection would hold them. It is cheap to
/// clone. Pass it to [`Replica::with_settings`].
#[derive(Clone, Default)]
pub struct ConnectionSettings {
    /// The pragmas that travel with each script.
    pub(super) script_settings: Settings,
    /// The other pragmas that have been set, by name.
    pragmas: Arc<BTreeMap<String, i64>>,
    /// Replaced by every change, so that its address identifies the content.
    pub(super) definitions: Option<Arc<UserDefinitions>>,
    pub(super) user_version: Option<i32>,
    pub(super) is_local_only: bool,
    /// Whether transactions never see a write whose outcome another call awaits.
    pub(crate) is_isolated: bool,
    /// Identifies the [`Connection`](crate::Connection) of the handle, or is 0.
    pub(crate) connection_id: u64,
    /// Whether the counters are those that the handle's earlier writes have left.
    pub(super) has_counters: bool,
    pub(super) row_spool: Option<SharedRowSpool>,
}

impl ConnectionSettings {
    /// Sets or reads a pragma of the connection, and returns the rows that SQLite would.
    /// Returns `None` if `sql` is any other statement.
    pub fn run_pragma(&mut self, sql: &str) -> Result<Option<Rows>> {
        Pragma::parse(sql)?.map_or(Ok(None), |pragma| self.apply_pragma(pragma))
    }

    /// Like [`Self::run_pragma`], for the pragmas that do not travel with a script.
    pub(super) fn run_client_pragma(&mut self, sql: &str) -> Result<Option<Rows>> {
        let pragma = Pragma::parse(sql)?.filter(|pragma| is_client_pragma(&pragma.name));
        pragma.map_or(Ok(None), |pragma| self.apply_pragma(pragma))
    }

    pub(super) fn apply_pragma(&mut self, pragma: Pragma) -> Result<Option<Rows>> {
        let known = CLIENT_PRAGMAS.iter().find(|known| known.name == pragma.name);
        let (value, is_echoed) = if let Some(setting) = Setting::from_pragma(&pragma.name) {
            if let Some(value) = Domain::Boolean.parse_argument(&pragma)? {
                self.script_settings.apply_pragma(setting, value != 0);
            }
            (self.script_settings.get(setting).into(), false)
        } else if let Some(known) = known {
            if let Some(value) = known.domain.parse_argument(&pragma)? {
                Arc::make_mut(&mut self.pragmas).insert(pragma.name.clone(), value);
            }
            let value = self.pragmas.get(&pragma.name).map_or(known.default, |&value| value);
            (known.domain.format_value(value), known.is_echoed)
        } else {
            return Ok(None);
        };
        let mut rows = Rows::default();
        if is_echoed || pragma.argument.is_none() {
            let column = if pragma.name == "busy_timeout" { "timeout".into() } else { pragma.name };
            (rows.columns, rows.rows) = (vec![column], vec![vec![value]]);
        }
        Ok(Some(rows))
    }

    /// Returns what `last_insert_rowid()`, `changes()` and `total_changes()` start from.
    pub fn get_counters(&self) -> Counters {
        self.script_settings.counters
    }

    /// Sets the result of [`Self::get_counters`].
    pub fn set_counters(&mut self, counters: Counters) {
        (self.script_settings.counters, self.has_counters) = (counters, true);
    }

    /// Fails if `script` reads a counter of an earlier call. Calls can share a handle, so that is known
    /// only after [`Self::set_counters`].
    pub(super) fn check_counters(&self, script: &Script) -> Result<()> {
        match self.has_counters {
            true => Ok(()),
            false => UnknownCounters::OUTSIDE_CONNECTION.check_script(script),
        }
    }

    /// Makes reads leave out a write whose outcome another call awaits, as those of a
    /// [`Connection`](crate::Connection) do.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        self.is_isolated = is_isolated;
    }

    /// Makes these the settings of the connection `connection_id`.
    pub(crate) fn set_connection_id(&mut self, connection_id: u64) {
        (self.connection_id, self.is_isolated, self.has_counters) = (connection_id, true, true);
    }

    /// States the `user_version` that the application was written for. A volume that requires
    /// another one refuses its writes. With `None`, a write carries the database's own.
    pub fn set_user_version(&mut self, user_version: Option<i32>) {
        self.user_version = user_version;
    }

    /// Makes reads fail with `NotResident` instead of waiting for the network.
    pub fn set_local_only(&mut self, is_local_only: bool) {
        self.is_local_only = is_local_only;
    }

    /// Makes [`Replica::query_script`] pass the rows of the last statement to `spool`, instead of
    /// returning them.
    pub fn set_row_spool(&mut self, spool: Arc<dyn RowSpool>) {
        self.row_spool = Some(SharedRowSpool(spool));
    }

    /// Adds, replaces or removes a SQL function, for reads and `Strict` writes. An
    /// `argument_count` of -1 accepts any number of arguments.
    pub fn set_function(
        &mut self,
        name: &str,
        argument_count: i32,
        is_deterministic: bool,
        function: Option<UserFunction>,
    ) -> Result<()> {
        self.change_definitions(|definitions| {
            definitions.set_function(name, argument_count, is_deterministic, function)
        })
    }

    /// Adds, replaces or removes a collation, for reads and `Strict` writes.
    pub fn set_collation(&mut self, name: &str, collation: Option<Collation>) -> Result<()> {
        self.change_definitions(|definitions| definitions.set_collation(name, collation))
    }

    fn change_definitions(
        &mut self,
        change: impl FnOnce(&mut UserDefinitions) -> Result<()>,
    ) -> Result<()> {
        let mut definitions = self.definitions.as_deref().cloned().unwrap_or_default();
        change(&mut definitions)?;
        self.definitions = Some(Arc::new(definitions));
        Ok(())
    }

    /// Copies the settings that travel into `script`, unless it has its own.
    pub(super) fn apply_to_script(&self, script: &mut Script) {
        script.user_version = script.user_version.or(self.user_version);
        script.settings.inherit_unspecified(self.script_settings);
        if script.settings.counters == Counters::default() {
            script.settings.counters = self.get_counters();
        }
    }

    /// Returns whether a name is that of a client pragma whose value may not be SQLite's default.
    pub(super) fn select_changed_pragmas(&self) -> impl Fn(&str) -> bool + Send + use<> {
        let pragmas = self.pragmas.clone();
        move |name| match CLIENT_PRAGMAS.iter().find(|it| it.name.eq_ignore_ascii_case(name)) {
            Some(known) => pragmas.get(known.name).is_some_and(|value| *value != known.default),
            None => is_client_pragma(name),
        }
    }

    /// Replaces each statement of `script` that returns the value of a client pragma by a SELECT.
    fn substitute_pragma_values(&mut self, script: &mut Cow<'_, Script>) -> Result<()> {
        for index in 0..script.statements.len() {
            let rows = self.run_client_pragma(&script.statements[index].sql)?.unwrap_or_default();
            if let (Some(column), Some(row)) = (rows.columns.first(), rows.rows.first()) {
                script.to_mut().statements[index].sql = match &row[0] {
                    Value::Text(keyword) => format!("SELECT '{keyword}' AS {column}"),
                    number => format!("SELECT {number} AS {column}"),
                };
            }
        }
        Ok(())
    }

    /// Fails if `PRAGMA query_only` is on.
    pub(super) fn check_writable(&self) -> Result<()> {
        if self.pragmas.get(QUERY_ONLY) == Some(&1) {
            bail!(SqlError, "attempt to write a readonly database");
        }
        Ok(())
    }
}

impl Replica {
    /// Returns another handle on this replica, whose calls use `settings`.
    pub fn with_settings(&self, settings: ConnectionSettings) -> Self {
        Self { settings, ..self.clone() }
    }

    /// Returns the settings of this handle.
    pub fn get_settings(&self) -> &ConnectionSettings {
        &self.settings
    }

    /// Returns the mode of a write that names none: `Checked` while the replica is offline or if
    /// the token has `submit` access, and otherwise `Strict`.
    pub fn get_default_write_mode(&self) -> WriteMode {
        let is_submit_only = self.engine.client.get_access() == Some(Access::Submit);
        if is_submit_only || self.engine.lock().is_offline {
            WriteMode::Checked
        } else {
            WriteMode::Strict
        }
    }

    /// Moves the pragmas that `script` begins with into the settings of a new handle, and puts the
    /// values of the client's pragmas in place of the statements that read them.
    pub(super) fn extract_settings<'a>(
        &self,
        script: &'a Script,
    ) -> Result<(Self, Cow<'a, Script>)> {
        let (mut replica, mut pragma_count) = (self.clone(), 0);
        while let Some(statement) = script.statements.get(pragma_count)
            && let Some(pragma) = Pragma::parse(&statement.sql)?.filter(|it| it.argument.is_some())
            && replica.settings.apply_pragma(pragma)?.is_some()
        {
            pragma_count += 1;
        }
        let mut script = Cow::Borrowed(script);
        if pragma_count > 0 {
            if pragma_count == script.statements.len() {
                bail!(
                    SqlError,
                    "a pragma lasts for one call, and no statement follows this one; put it \
                     before the statements that need it, or run it on a connection"
                );
            }
            script.to_mut().statements.drain(..pragma_count);
        }
        replica.settings.substitute_pragma_values(&mut script)?;
        Ok((replica, script))
    }
}
