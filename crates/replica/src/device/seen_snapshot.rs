//! Keeps the snapshot that the application has last read, once a foreign move has left it behind.
//!
//! Invariant: the snapshot with its `commits` and the live entries holds nothing of another device
//! that the application could not read.

use std::{ops::Range, sync::Arc};

use lazypage_core::{Lsn, Result, TransactionId, script::Script, wire::SnapshotInfo};

use super::Device;
use crate::{OutboxEntry, ReplicaState, SnapshotHold, SyncAttempt};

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

/// The snapshot of the application's last read or sync, which a foreign move has followed.
pub struct SeenSnapshot {
    pub snapshot: SnapshotInfo,
    /// The replica's count of foreign moves at `snapshot`.
    pub foreign_move_count: u64,
    /// The writes that have left the outbox since, in the order of their commits.
    pub commits: Vec<(TransactionId, Option<Arc<OwnWrite>>)>,
    script_bytes: usize,
    _hold: SnapshotHold,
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
            (seen.snapshot, seen.foreign_move_count) = (snapshot, foreign_move_count);
            seen._hold = self.state.hold_snapshot(snapshot.id.lsn);
        }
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
        let entries = &state.ledger.entries;
        let included = entries.get_index().committed.iter().take_while(|it| it.0 <= end_lsn);
        for (_, sequence) in included.take(MAX_COMMIT_COUNT + 1) {
            let entry = entries.get_entry(*sequence);
            let is_kept = script_bytes + entry.byte_count <= MAX_SCRIPT_BYTES;
            script_bytes += if is_kept { entry.byte_count } else { 0 };
            commits.push((entry.get_id(), is_kept.then(|| state.load_own_write(entry)).flatten()));
        }
        let first = SeenSnapshot {
            snapshot,
            foreign_move_count: state.get_foreign_move_count(),
            commits: Vec::new(),
            script_bytes,
            _hold: state.hold_snapshot(snapshot.id.lsn),
        };
        let moved = state.finish_sync(attempt)?;
        let seen = self.seen_snapshot.get_or_insert(first);
        seen.commits.append(&mut commits);
        seen.script_bytes = script_bytes;
        if seen.commits.len() > MAX_COMMIT_COUNT {
            self.forget_reads();
        }
        Ok(moved)
    }
}
