//! Keeps a sync that the application has not requested from changing what a write is checked against.
//!
//! Such a sync follows a write, or precedes a `strict` one. If it brings another device's commit, a
//! write that the application has computed from an earlier read would run on that commit and overwrite it.
//!
//! Invariant: a `strict` write is queued only if the application has seen every *foreign move* before
//! its call, unless the write has a read token or runs again on request. `sql/seen_view.rs` checks
//! a `checked` write.

use lazypage_core::{Result, bail, wire::SnapshotInfo};

use super::Shared;
use crate::view::View;

/// The replica's count of foreign moves when the application last read or synced. It is `None` after
/// `StaleSnapshot` from the servers: the application then knows that its reads are outdated.
pub(crate) type SeenMoveCount = Option<u64>;

impl Shared {
    /// Notes that the application has read `view`.
    pub fn mark_view_seen(&mut self, view: &View) {
        self.mark_snapshot_read(view.snapshot, view.foreign_move_count);
    }

    /// Notes that the application has read `snapshot`, which follows `foreign_move_count` foreign moves.
    pub fn mark_snapshot_read(&mut self, snapshot: SnapshotInfo, foreign_move_count: u64) {
        self.seen_move_count = self.seen_move_count.max(Some(foreign_move_count));
        self.mark_snapshot_seen(snapshot, foreign_move_count);
        self.drop_outdated_seen_view();
    }

    /// Notes that the application knows of every move so far.
    pub fn mark_moves_seen(&mut self) {
        self.seen_move_count = Some(self.state.get_foreign_move_count());
        self.release_seen_snapshot();
        self.drop_outdated_seen_view();
    }

    /// Notes that the application has received a conflict, and may repeat its write.
    pub fn mark_reads_outdated(&mut self) {
        self.forget_reads();
        self.drop_outdated_seen_view();
    }

    /// Frees the cached view of a snapshot that is no longer the seen one.
    pub fn drop_outdated_seen_view(&mut self) {
        #[cfg(feature = "sql")]
        {
            let seen = self.get_seen_snapshot().map(|seen| seen.snapshot);
            if self.seen_view.take_if(|cached| Some(cached.view.snapshot) != seen).is_some() {
                self.state.reclaim_space();
            }
        }
    }

    /// Fails with `StaleSnapshot` if a foreign move has followed `seen_count`. A repetition of the write
    /// then passes, as it does after that error from the servers, unless `is_error_hidden` from the application.
    pub fn check_moves_are_seen(
        &mut self,
        seen_count: SeenMoveCount,
        is_error_hidden: bool,
    ) -> Result<()> {
        if seen_count.is_some_and(|count| count < self.state.get_foreign_move_count()) {
            if !is_error_hidden {
                self.mark_moves_seen();
            }
            bail!(
                StaleSnapshot,
                "another device has committed since this replica's last read or sync; the replica \
                 is now at LSN {}",
                self.state.get_lsn().unwrap_or(0)
            );
        }
        Ok(())
    }
}
