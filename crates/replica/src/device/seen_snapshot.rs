//! Keeps the snapshot that the application has last read, once a foreign move has left it behind.
//!
//! Invariant: the snapshot with its `commits` and the live entries holds nothing of another device
//! that the application could not read.

use std::{ops::Range, sync::Arc};

use lazypage_core::{
    Lsn, Result, TransactionId,
    script::{Script, ScriptAccesses, ViewLsn},
    wire::SnapshotInfo,
};

use super::Device;
use crate::{
    OutboxEntry, ReplicaState, SnapshotHold, SyncAttempt,
    row_origins::{MAX_UNKEYED_ENTRY_COUNT, add_own_numbers, add_own_write},
};

/// After this many commits without a read, the snapshot is released.
const MAX_COMMIT_COUNT: usize = 10_000;
/// A script beyond this total is not kept, so the rows that it has written count as unseen.
const MAX_SCRIPT_BYTES: usize = 32 << 20;

/// A write of this device, without the checks that tie it to the view of its first run.
pub struct OwnWrite {
    pub script: Script,
    /// The `Rows::sequential_rowids` of its commit.
    pub committed_numbers: Vec<(String, Range<i64>)>,
    lsn: Option<Lsn>,
}

/// A commit of this device that may have inserted rows.
struct InsertingCommit {
    id: TransactionId,
    lsn: Lsn,
    accesses: ScriptAccesses,
    /// Its `Rows::sequential_rowids`.
    numbers: Vec<(String, Range<i64>)>,
}

/// The snapshot of the application's last read or sync, which a foreign move has followed.
pub struct SeenSnapshot {
    pub snapshot: SnapshotInfo,
    /// The replica's count of foreign moves at `snapshot`.
    pub foreign_move_count: u64,
    /// The writes that have left the outbox since, in the order of their commits.
    pub commits: Vec<(TransactionId, Option<Arc<OwnWrite>>)>,
    /// Those of `commits` that may have inserted rows.
    inserting_commits: Vec<InsertingCommit>,
    script_bytes: usize,
    _hold: SnapshotHold,
}

impl SeenSnapshot {
    /// Makes the rowids of `script`, which has run on the later snapshot `view_lsn`, mean the rows of this
    /// snapshot and of the own commits since. The servers then refuse it if it relies on a replaced row.
    ///
    /// A basis names a limited number of commits. Beyond it, the basis starts at the latest omitted one.
    pub fn set_row_basis(&self, script: &mut Script, accesses: &ScriptAccesses, view_lsn: Lsn) {
        if script.is_recorded() && script.write_set.details.relied_keys.table_keys.is_empty() {
            return;
        }
        let basis = script.basis.get_or_insert_default();
        let latest = self.inserting_commits.iter().rev();
        let mut commits = latest.filter(|it| accesses.may_use_rows_stored_by(&it.accesses));
        for commit in commits.by_ref().take(MAX_UNKEYED_ENTRY_COUNT) {
            add_own_write(basis, commit.id, None);
            if !commit.numbers.is_empty() {
                add_own_numbers(basis, commit.id, &commit.numbers);
            }
        }
        let lsn = commits.next().map_or(self.snapshot.id.lsn, |omitted| omitted.lsn);
        basis.view = ViewLsn::At(lsn.min(view_lsn));
    }
}

impl ReplicaState {
    /// Returns `None` if `entry` has no script, or that cannot be read.
    pub fn load_own_write(&self, entry: &OutboxEntry) -> Option<Arc<OwnWrite>> {
        let mut script = self.load_script(entry).ok()??.to_wire();
        (script.based_on, script.user_version) = (None, None);
        for statement in &mut script.statements {
            // Without its expectation, a failure that the application has handled would end the run.
            statement.expect.take_if(|expectation| expectation.error_code.is_none());
            statement.optional = true;
        }
        let rows = entry.rows.as_ref().filter(|_| !entry.is_queued());
        let committed_numbers = rows.map(|it| it.sequential_rowids.clone()).unwrap_or_default();
        Some(Arc::new(OwnWrite { script, committed_numbers, lsn: entry.get_applied_lsn() }))
    }
}

impl Device {
    /// Returns the snapshot that the application has last seen, if the replica has commits of other
    /// devices that it lacks.
    pub fn get_seen_snapshot(&self) -> Option<&SeenSnapshot> {
        self.seen_snapshot.as_ref()
    }

    /// Notes that the application has read `snapshot`, which follows `foreign_move_count` foreign moves.
    pub fn mark_snapshot_seen(&mut self, snapshot: SnapshotInfo, foreign_move_count: u64) {
        self.has_current_reads = true;
        if foreign_move_count == self.state.get_foreign_move_count() {
            self.release_seen_snapshot();
        } else if let Some(seen) = &mut self.seen_snapshot
            && seen.foreign_move_count < foreign_move_count
        {
            let is_later = |write: &Arc<OwnWrite>| write.lsn > Some(snapshot.id.lsn);
            seen.commits.retain(|(_, write)| write.as_ref().is_some_and(is_later));
            seen.inserting_commits.retain(|commit| commit.lsn > snapshot.id.lsn);
            (seen.snapshot, seen.foreign_move_count) = (snapshot, foreign_move_count);
            seen._hold = self.state.hold_snapshot(snapshot.id.lsn);
        }
    }

    /// Keeps the current snapshot at the next foreign move, since the application may have read it unnoticed.
    pub fn assume_current_reads(&mut self) {
        self.has_current_reads = true;
    }

    /// Returns whether the next foreign move keeps a snapshot.
    pub fn has_current_reads(&self) -> bool {
        self.has_current_reads
    }

    /// Notes that the application knows of every move so far.
    pub fn release_seen_snapshot(&mut self) {
        if self.seen_snapshot.take().is_some() {
            self.state.reclaim_space();
        }
    }

    /// Notes that the application knows its reads to be outdated. No snapshot is kept until its next read.
    pub fn forget_reads(&mut self) {
        self.has_current_reads = false;
        self.release_seen_snapshot();
    }

    /// Like [`ReplicaState::finish_sync`], and keeps what the application has seen.
    pub(super) fn move_replica(&mut self, attempt: SyncAttempt) -> Result<SnapshotInfo> {
        let state = &mut self.state;
        let end_lsn = attempt.get_snapshot().map_or(0, |snapshot| snapshot.id.lsn);
        let is_needed = self.has_current_reads
            && Some(end_lsn) >= state.get_lsn()
            && (self.seen_snapshot.is_some() || state.has_foreign_commit_until(end_lsn));
        let Some(snapshot) = state.get_snapshot().filter(|_| is_needed) else {
            return state.finish_sync(attempt);
        };
        let (mut commits, mut script_bytes) =
            (Vec::new(), self.seen_snapshot.as_ref().map_or(0, |seen| seen.script_bytes));
        let (entries, mut inserting_commits) = (&state.ledger.entries, Vec::new());
        let included = entries.get_index().committed.iter().take_while(|it| it.0 <= end_lsn);
        for &(lsn, sequence) in included.take(MAX_COMMIT_COUNT + 1) {
            let entry = entries.get_entry(sequence);
            if entry.get_commit().is_some() && entry.accesses.may_create_key() {
                let (id, accesses) = (entry.get_id(), entry.accesses.clone());
                let numbers =
                    entry.rows.as_ref().map(|it| it.sequential_rowids.clone()).unwrap_or_default();
                inserting_commits.push(InsertingCommit { id, lsn, accesses, numbers });
            }
            let is_kept = script_bytes + entry.byte_count <= MAX_SCRIPT_BYTES;
            script_bytes += if is_kept { entry.byte_count } else { 0 };
            commits.push((entry.get_id(), is_kept.then(|| state.load_own_write(entry)).flatten()));
        }
        let first = SeenSnapshot {
            snapshot,
            foreign_move_count: state.get_foreign_move_count(),
            commits: Vec::new(),
            inserting_commits: Vec::new(),
            script_bytes,
            _hold: state.hold_snapshot(snapshot.id.lsn),
        };
        let moved = state.finish_sync(attempt)?;
        let seen = self.seen_snapshot.get_or_insert(first);
        seen.commits.append(&mut commits);
        seen.inserting_commits.append(&mut inserting_commits);
        seen.script_bytes = script_bytes;
        if seen.commits.len() > MAX_COMMIT_COUNT {
            self.forget_reads();
        }
        Ok(moved)
    }
}
