//! The calls of a [`Connection`] that serve a device's local database.

use lazypage_core::Result;
use lazypage_vfs::PageSource;

use super::Connection;
use crate::UserDefinitions;

impl<S: PageSource + 'static> Connection<S> {
    /// Registers the application's functions and collations until the connection closes.
    pub fn install_definitions(&mut self, definitions: &UserDefinitions) -> Result<()> {
        self.check_no_transaction()?;
        self.run_in_environment(|connection| {
            connection.session.handle.install_definitions(definitions)
        })
    }

    /// Returns the rowid of the open transaction's last insert, or 0.
    pub fn get_last_insert_rowid(&self) -> i64 {
        self.session.handle.get_last_insert_rowid()
    }
}
