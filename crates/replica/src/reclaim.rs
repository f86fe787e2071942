//! Returns the disk space of the entries that have left the outbox.

use std::sync::Arc;

use lazypage_core::Result;

use crate::{
    OutboxEntry, ReplicaState,
    ledger::Change,
    script_file::{Extent, StoredScript},
};

/// The file `outbox` is compacted once less than this share of it is in use, so the bytes that are
/// copied are a small part of those that were written.
const MIN_USED_FRACTION: u64 = 8;

impl ReplicaState {
    /// Shrinks the journal and the file `outbox`, if most of them is unused. The cache gives up the pages
    /// of a recording that no write needs any more.
    pub(crate) fn reclaim_outbox_space(&mut self) {
        if self.get_undecided_entry_count() == 0 {
            self.get_cache().end_extension();
        }
        self.ledger.shrink_journal();
        let used_bytes = self.ledger.entries.get_index().file_bytes;
        if used_bytes.saturating_mul(MIN_USED_FRACTION) < self.script_file.get_length() {
            // The space stays in use until a later attempt succeeds.
            let _ = self.compact_script_file();
        }
    }

    /// Moves each extent to the start of the gap before it, if it fits there, and truncates the file.
    fn compact_script_file(&mut self) -> Result<()> {
        self.ledger.sync()?;
        let with_extent = |entry: &OutboxEntry| Some((entry.get_id(), entry.get_extent()?.clone()));
        let mut extents: Vec<_> = self.iterate_entries().filter_map(with_extent).collect();
        extents.sort_unstable_by_key(|(_, extent)| extent.offset);
        // No copy overwrites an extent that is still named: the last batch has been committed.
        let (mut end, mut batch, mut batch_start) = (0, Vec::new(), u64::MAX);
        for (id, extent) in extents {
            if end + extent.count_bytes() > batch_start.min(extent.offset) {
                self.commit_moves(std::mem::take(&mut batch))?;
                batch_start = u64::MAX;
            }
            let mut moved = Extent::clone(&extent);
            if end + extent.count_bytes() <= extent.offset {
                self.script_file.copy_extent(&extent, end)?;
                (moved.offset, batch_start) = (end, batch_start.min(extent.offset));
                batch.push(Change::ScriptMoved(id, StoredScript::File(Arc::new(moved.clone()))));
            }
            end = moved.offset + moved.count_bytes();
        }
        self.commit_moves(batch)?;
        self.script_file.truncate(end)
    }

    fn commit_moves(&mut self, moves: Vec<Change>) -> Result<()> {
        if !moves.is_empty() {
            self.script_file.sync()?;
            self.ledger.commit_changes(moves)?;
        }
        Ok(())
    }
}
