//! Keeps a SQLite without the patches, which checks no assumed key, from reading a duplicate.

use std::sync::Arc;

use lazypage_core::{
    Result,
    script::{Script, Setting, Settings, Statement},
};

use super::session::Session;
use crate::{engine::Engine, view::View};

impl Engine {
    /// Makes each table of `view` unreadable in which two resident rows have one unique key.
    pub(crate) fn hide_duplicate_keys(self: &Arc<Self>, view: View) -> Result<View> {
        let checked_view = Some((view.version, self.lock().fetched_page_count));
        if view.progress.assumed_count == 0
            || view.progress.is_unreadable
            || *self.connections.view_without_duplicates.lock() == checked_view
        {
            return Ok(view);
        }
        let mut session = Session::open(self, view, false)?;
        let tables = session.get_connection().list_duplicated_tables()?;
        if tables.is_empty() {
            *self.connections.view_without_duplicates.lock() = checked_view;
        } else {
            let delete_rows = |table| Statement::new(format!("DELETE FROM main.{table}"));
            let statements = tables.iter().map(delete_rows).collect();
            let settings = Settings::default()
                .with(Setting::ForeignKeys, false)
                .with(Setting::Triggers, false);
            session.forget_writes_of(Some(&Script {
                statements,
                settings,
                ..Script::default()
            }))?;
        }
        Ok(session.get_view().clone())
    }
}
