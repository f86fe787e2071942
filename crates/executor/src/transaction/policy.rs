//! What a transaction's mode and token permit.

use lazypage_core::script::{Setting, Settings};
use lazypage_core::{Result, bail};
use lazypage_patched_sqlite::authorizer::{Accesses, check_table_permission};

use super::Transaction;
use crate::RunMode;
use crate::schema::Schema;
use crate::session::Session;
use crate::statement::PreparedStatement;
use crate::statement::lexer::Verb;

/// The value of each setting that switches off a rule of the schema.
const PRIVILEGED_SETTINGS: [(Setting, bool); 3] = [
    (Setting::ForeignKeys, false),
    (Setting::Triggers, false),
    (Setting::IgnoreCheckConstraints, true),
];

impl Transaction {
    pub(super) fn check_settings(&self, settings: Settings) -> Result<()> {
        if self.deny_writes {
            return Ok(());
        }
        for (setting, value) in PRIVILEGED_SETTINGS {
            if self.deny_ddl && settings.get(setting) == value {
                bail!(
                    PermissionDenied,
                    "setting {} to {value} needs `write` access",
                    setting.get_name()
                );
            }
        }
        if settings.get(Setting::WritableSchema) && !self.is_local {
            bail!(SqlError, "PRAGMA writable_schema is allowed only in strict mode");
        }
        Ok(())
    }

    /// Refuses a write whose tables would not behave as their definitions say, or cannot be compared.
    pub(super) fn check_written_tables(
        &self,
        settings: Settings,
        schema: &Schema,
        accesses: &Accesses,
    ) -> Result<()> {
        let mut names = accesses.written_tables.iter().chain(&accesses.contexts);
        if self.deny_ddl
            && settings.get(Setting::CaseSensitiveLike)
            && let Some(name) =
                names.find(|it| schema.like_tables.contains(&it.to_ascii_lowercase()))
        {
            bail!(
                PermissionDenied,
                "the schema of {name} uses LIKE, so case_sensitive_like needs `write` access"
            );
        }
        // Its columns cannot be looked up by the converted name.
        let mut tables = accesses.written_tables.iter().filter_map(|it| schema.find_table(it));
        if !self.is_local
            && let Some(table) = tables.find(|it| it.columns.is_empty() && it.rowid_alias.is_none())
        {
            bail!(
                Unsupported,
                "the name of table {} is not UTF-8: write it in strict mode",
                table.name
            );
        }
        Ok(())
    }

    /// The schema of this run decides what a statement uses, for example through an index.
    fn check_replaced_builtins(&self, prepared: &PreparedStatement) -> Result<()> {
        if self.is_local || self.replaced_builtins.is_empty() {
            return Ok(());
        }
        for (name, is_collation) in prepared.compiled.list_used_names() {
            let is_match = |replaced: &str| match replaced.strip_prefix("collate ") {
                Some(collation) => is_collation && collation.eq_ignore_ascii_case(&name),
                None => !is_collation && replaced.eq_ignore_ascii_case(&name),
            };
            if self.replaced_builtins.split(',').any(is_match) {
                bail!(
                    SqlError,
                    "{name} is defined by the application, so the server cannot run it; use it only \
                     in reads and in strict mode"
                );
            }
        }
        Ok(())
    }

    /// Refuses a statement before it runs.
    pub(super) fn check_statement(
        &self,
        session: &Session,
        prepared: &PreparedStatement,
    ) -> Result<()> {
        let (accesses, verb) = (&prepared.accesses, prepared.verb);
        if let Some(allowed_names) = self.allowed_functions
            && let Some(name) = (prepared.accesses.called_functions.iter())
                .find(|name| !allowed_names.contains(&name.as_str()))
        {
            bail!(LimitExceeded, "the function {name} is not in `allowed_functions`");
        }
        self.check_replaced_builtins(prepared)?;
        if self.deny_writes && prepared.is_write {
            bail!(PermissionDenied, "the transaction is read-only, but a statement writes");
        }
        // A transaction without a writing statement discards its changed pages.
        if !self.is_write && !prepared.is_write && accesses.called_functions.contains("optimize") {
            bail!(
                Unsupported,
                "a query cannot call optimize(), which writes; run INSERT INTO t(t) VALUES ('optimize')"
            );
        }
        let writes_statistics =
            || accesses.written_tables.iter().any(|it| it.starts_with("sqlite_stat"));
        if self.deny_ddl && (accesses.changes_schema || writes_statistics()) {
            bail!(PermissionDenied, "a schema change needs `write` access");
        }
        // SQLite then forgets the violations that it has deferred.
        if self.deny_ddl
            && self.has_pending_work
            && accesses.defers_foreign_keys.is_some()
            && session.handle.query_integer("PRAGMA defer_foreign_keys")? == 0
        {
            bail!(
                PermissionDenied,
                "switching defer_foreign_keys off after a write needs `write` access"
            );
        }
        if let Some((action, table)) = accesses.target.as_ref().filter(|_| !accesses.changes_schema)
        {
            let tracker = session.tracker.borrow();
            check_table_permission(tracker.permissions.as_ref(), *action, table)?;
        }
        if verb == Verb::VacuumInto {
            bail!(SqlError, "VACUUM INTO is not allowed; export the volume instead");
        }
        if verb == Verb::Vacuum && self.is_local && self.mode == RunMode::RecordChecked {
            bail!(
                SqlError,
                "VACUUM cannot be queued or be part of an interactive transaction; execute it online in strict mode"
            );
        }
        if verb == Verb::Vacuum && (self.is_sandboxed || self.mode != RunMode::Plain) {
            bail!(SqlError, "VACUUM is allowed only in strict mode");
        }
        if accesses.creates_temporary_object && (!self.is_local || self.is_interactive) {
            bail!(
                SqlError,
                "a temporary object is allowed only in strict mode, in one call that also drops it"
            );
        }
        Ok(())
    }
}
