//! Converts the parts of a replica of release 0.2.0 that need more than a new encoding.

use lazypage_core::{
    ErrorKind, Result,
    format::legacy::Layout,
    script::{RowName, ShownRow},
};

use crate::{OutboxEntry, ReplicaState, WriteMode, ledger::Change, script_file::StoredScript};

/// Stands for the rows that an earlier release has shown. Every dependent write names it, and no
/// commit has it.
const UNKNOWN_ROW: ShownRow = ShownRow {
    name: RowName::UnlistedRandomKeys,
    table: [0; 4],
    is_direct: false,
    hashes: [[0; 4]; 2],
};

impl OutboxEntry {
    /// Returns whether a run on the device must list the rows that an earlier release has shown.
    pub fn needs_shown_rows(&self) -> bool {
        self.is_queued() && self.lacks_shown_rows
    }

    /// Records that an earlier release has shown a run of it. Only a `script` write can commit other rows.
    pub(crate) fn mark_shown_rows_unknown(&mut self) {
        if self.mode == WriteMode::Script && self.get_applied_lsn().is_none() {
            (self.lacks_shown_rows, self.shown_rows) = (true, vec![UNKNOWN_ROW]);
        }
    }

    /// Ends [`Self::needs_shown_rows`] after a run. It replaces the shown one only if `is_same_run`.
    pub(crate) fn mark_shown_rows_listed(&mut self, is_same_run: bool) {
        if std::mem::take(&mut self.lacks_shown_rows) && is_same_run {
            self.shown_rows.retain(|row| *row != UNKNOWN_ROW);
        }
    }
}

impl ReplicaState {
    /// Marks the `script` writes that release 0.2.0 has run, since it did not list their rows.
    pub(crate) fn mark_unknown_shown_rows(&mut self) {
        let is_unmarked = |entry: &&OutboxEntry| {
            entry.stored_script.as_ref().map(StoredScript::get_layout) == Some(Layout::Version2)
                && (entry.is_recorded || entry.has_lost_recording)
                && !entry.lacks_shown_rows
        };
        for mut entry in self.iterate_entries().filter(is_unmarked).cloned().collect::<Vec<_>>() {
            entry.mark_shown_rows_unknown();
            if entry.lacks_shown_rows {
                self.ledger.append_change(Change::EntryStored(Box::new(entry)));
            }
        }
    }

    /// Encodes each staged skeleton again, since its bytes are uploaded as they are stored.
    pub(crate) fn convert_staged_skeletons(&mut self) -> Result<()> {
        let is_outdated = |entry: &&OutboxEntry| {
            let extent = entry.get_extent();
            extent.is_some_and(|extent| {
                extent.layout != Layout::Version4 && extent.has_staged_skeleton()
            })
        };
        for mut entry in self.iterate_entries().filter(is_outdated).cloned().collect::<Vec<_>>() {
            match self.load_script(&entry) {
                Ok(Some(script)) => {
                    let (stored, byte_count) =
                        self.script_file.store_script(script, true, &mut self.cache)?;
                    (entry.stored_script, entry.byte_count) = (Some(stored), byte_count);
                    self.ledger.commit_changes(vec![Change::EntryStored(Box::new(entry))])?;
                }
                Ok(None) => {}
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    self.cancel_entry(entry.get_id(), error);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
