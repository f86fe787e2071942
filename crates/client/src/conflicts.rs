//! Conflicts by row and column, and their resolution.

use lazypage_core::{ErrorKind, Result, TransactionId, bail, script::Script};
use lazypage_replica::{ConflictToken, Resolution, WriteConflict};

use crate::{ReadOptions, Replica};

/// A resolution reads its rows again if a sync of another thread has ended meanwhile.
const MAX_ATTEMPT_COUNT: u32 = 8;

impl Replica {
    /// Returns each refused write that no other one blocks, with the current values of its rows.
    /// Later edits of the same values are merged into it.
    ///
    /// It reads those rows like a query, so offline their pages must be resident.
    pub fn list_conflicts(&self) -> Result<Vec<WriteConflict>> {
        let ids = self.engine.lock_current().state.list_conflict_ids();
        let conflicts = ids.iter().map(|&id| self.read_conflict(id)).collect::<Result<_>>()?;
        self.engine.lock().state.mark_failures_reported(|id| ids.contains(&id));
        Ok(conflicts)
    }

    fn read_conflict(&self, id: TransactionId) -> Result<WriteConflict> {
        let analysis = self.engine.lock().state.analyze_conflict(id)?;
        let script = Script { statements: analysis.build_queries(), ..Script::default() };
        if script.statements.is_empty() {
            return Ok(analysis.describe_conflict(Vec::new()));
        }
        let results = match self.query_script(&script, ReadOptions::default()) {
            Ok(result) => result.earlier_rows.into_iter().chain([result.rows]).collect(),
            // A table or column has been dropped, which the refusal's own error says.
            Err(error) if error.kind == ErrorKind::SqlError => Vec::new(),
            Err(error) => return Err(error),
        };
        Ok(analysis.describe_conflict(results))
    }

    /// Queues the refused write again with the values of `resolution`, followed by the writes that
    /// it blocked. The next sync sends them. Their other changes are kept; to drop a whole write,
    /// use [`Self::discard_write`].
    ///
    /// It fails with `Conflict` if the values that `token` was listed with have changed since. If
    /// they change before the write reaches the server, it is refused again. A conflict that shows
    /// no value, or whose writes delete a row, is valid only for the snapshot of its listing.
    pub fn resolve_conflict(&self, token: &ConflictToken, resolution: &Resolution) -> Result<()> {
        let (id, _writer) = (token.get_transaction_id(), self.engine.acquire_writer()?);
        let mut attempt_count = 0;
        loop {
            let lsn = self.engine.lock_current().state.get_lsn();
            let conflict = self.read_conflict(id)?;
            if conflict.token != *token {
                bail!(
                    Conflict,
                    "the rows of write {id} may have changed: list the conflicts again"
                );
            }
            attempt_count += 1;
            match self.engine.update(|it| it.state.resolve_conflict(&conflict, lsn, resolution)) {
                Err(error)
                    if error.kind == ErrorKind::StaleSnapshot
                        && attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }
}
