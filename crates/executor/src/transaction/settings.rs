//! Pragmas that change a setting for the rest of the transaction.

use lazypage_core::script::Setting;
use lazypage_core::{Result, bail};

use super::Transaction;
use crate::session::Session;

impl Transaction {
    pub(super) fn change_setting(
        &mut self,
        session: &mut Session,
        setting: Setting,
        value: bool,
    ) -> Result<()> {
        let current = session.get_settings();
        let mut settings = current;
        settings.apply_pragma(setting, value);
        self.check_settings(settings)?;
        match setting {
            _ if current.get(setting) == value => {}
            // SQLite would ignore the pragma.
            Setting::ForeignKeys if self.is_explicit => {
                bail!(SqlError, "PRAGMA foreign_keys cannot be changed between BEGIN and COMMIT")
            }
            // The commit checks the deferred constraints of the earlier statements.
            Setting::ForeignKeys if self.has_pending_work => {
                self.restart_sqlite_transaction(session, true)?
            }
            Setting::WritableSchema => self.reload_edited_schema(session)?,
            _ => {}
        }
        session.apply_settings(settings)?;
        Ok(())
    }

    /// Makes every connection load `sqlite_schema` again after a direct write to it, and fails if
    /// that is not possible.
    pub(super) fn reload_edited_schema(&mut self, session: &mut Session) -> Result<()> {
        if !self.has_edited_schema {
            return Ok(());
        }
        let settings = session.get_settings();
        session.run_unauthorized(|handle| {
            let version = handle.query_integer("PRAGMA schema_version")? as i32;
            let version = version.wrapping_add_unsigned(handle.cookie_offset);
            handle.query_rows(&format!("PRAGMA schema_version = {}", version.wrapping_add(1)))?;
            handle.query_rows("PRAGMA writable_schema = RESET")
        })?;
        session.apply_settings(settings.with(Setting::WritableSchema, false))?;
        let result = session.handle.query_rows("SELECT 1 FROM main.sqlite_schema LIMIT 1");
        session.apply_settings(settings)?;
        session.invalidate_schema();
        if let Err(error) = result {
            // Unlike SqlError, this kind ends an interactive transaction.
            if error.sqlite_code.is_some() {
                bail!(
                    InvalidArgument,
                    "the edited sqlite_schema cannot be loaded: {}",
                    error.message
                );
            }
            return Err(error);
        }
        self.has_edited_schema = false;
        Ok(())
    }
}
