//! Conflicts by row and column, and their resolution.

use lazypage_core::{Result, TransactionId, bail, script::Script};
use lazypage_replica::{ConflictToken, Resolution, WriteConflict};

use crate::{ReadOptions, Replica};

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
            Err(error) if error.kind == crate::ErrorKind::SqlError => Vec::new(),
            Err(error) => return Err(error),
        };
        Ok(analysis.describe_conflict(results.into_iter().map(|mut it| it.rows.pop()).collect()))
    }

    /// Queues the refused write again with the values of `resolution`, followed by the writes that
    /// it blocked. The next sync sends them. Their other changes are kept; to drop a whole write,
    /// use [`Self::discard_write`].
    ///
    /// It fails with `Conflict` if the values that `token` was listed with have changed since. If
    /// they change before the write reaches the server, it is refused again.
    pub fn resolve_conflict(&self, token: &ConflictToken, resolution: &Resolution) -> Result<()> {
        let id = token.get_transaction_id();
        let conflict = self.read_conflict(id)?;
        if conflict.token != *token {
            bail!(Conflict, "the rows of write {id} have changed: list the conflicts again");
        }
        let _writer = self.engine.acquire_writer()?;
        self.engine.update(|shared| shared.state.resolve_conflict(&conflict, resolution))
    }
}
