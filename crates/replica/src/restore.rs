//! Follows a volume that was restored from a backup, and so has a new id and lacks its last commits.
//!
//! A replica that has seen none of the lost commits is a valid replica of the restored volume. It keeps
//! its snapshot, pages and outbox, and the restored outcome records decide its writes as usual.
//!
//! Any other replica is reset. Its view had a lost commit, so each of its writes is cancelled: the
//! servers answer with the write's restored outcome, or record its refusal.

use lazypage_core::{
    Error, ErrorKind, Lsn, SnapshotId, VolumeId, VolumeRestore, error, wire::WriteRef,
};

use crate::{
    EntryState, OutboxEntry, ReplicaState,
    ledger::{Change, Content},
};

impl ReplicaState {
    /// Acts on `error` if it reports a restore. It returns a transient error if the failed call can be
    /// repeated on the restored volume.
    pub fn follow_restore(&mut self, error: Error) -> Error {
        let Some(&VolumeRestore { previous_id, id, last_lsn }) = error.restore.as_deref() else {
            return error;
        };
        // Otherwise an earlier reply has had this error too.
        if self.get_volume_ref().id == Some(previous_id) {
            let seen_lsn = self.find_highest_seen_lsn();
            if seen_lsn > last_lsn {
                self.ledger.append_change(Change::CommitsLost { last_lsn });
                let message = format!(
                    "the volume was restored from a backup that ends at LSN {last_lsn}; this replica \
                     has seen LSN {seen_lsn}, and the commits after LSN {last_lsn} are lost"
                );
                return Error { message, ..error };
            }
            if let Err(error) = self.ledger.commit_changes(vec![Change::VolumeRestored(id)]) {
                return error;
            }
        }
        error!(Unavailable, "the volume was restored from a backup, and has the id {id}")
    }

    /// After a power loss, the cache may have pages of a snapshot that the ledger has forgotten.
    fn find_highest_seen_lsn(&self) -> Lsn {
        let applied = self.ledger.entries.get_index().committed.last().map(|(lsn, _)| *lsn);
        let known = self.get_latest_known_snapshot().map(|snapshot| snapshot.lsn);
        known.max(applied).unwrap_or(0).max(self.cache.find_highest_lsn())
    }
}

impl Content {
    /// Applies [`Change::VolumeRestored`].
    pub(crate) fn bind_restored_volume(&mut self, id: VolumeId) {
        self.restored_id = Some(id);
        // The hash of the empty snapshot is derived from the volume's id.
        let snapshots = self.snapshot.iter_mut().map(|snapshot| &mut snapshot.id);
        for snapshot in snapshots.chain(&mut self.latest_seen_snapshot) {
            if snapshot.lsn == 0 {
                *snapshot = SnapshotId::create_initial(id);
            }
        }
        for id in Vec::from_iter(self.entries.iterate_entries().map(OutboxEntry::get_id)) {
            self.entries.update_entry(id, OutboxEntry::mark_refusals_unconfirmed);
        }
    }
}

impl OutboxEntry {
    /// Like [`Self::detach_from_volume`], for a volume that was restored to `last_lsn`.
    pub(crate) fn detach_from_lost_commits(&mut self, last_lsn: Lsn) -> bool {
        let is_lost = self.get_applied_lsn() > Some(last_lsn);
        if !is_lost && self.get_applied_lsn().is_some() {
            return false;
        }
        let is_cancelled = is_lost || (self.is_undecided() && self.state != EntryState::Discarding);
        if is_cancelled {
            let cause = if is_lost {
                "this write's commit"
            } else {
                "a commit that this write was built on"
            };
            let message = format!("{cause} is lost: the volume was restored to LSN {last_lsn}");
            self.state = EntryState::Cancelling(Error::new(ErrorKind::VolumeRecreated, message));
            (self.rows, self.is_reported) = (None, false);
        }
        // Another copy of the replica may retry it at any LSN of the restored volume.
        self.reference.created_lsn = self.reference.created_lsn.map(|lsn| lsn.min(last_lsn));
        let state = self.state.clone();
        let is_kept = self.detach_from_volume();
        if is_cancelled {
            (self.state, self.origin.has_restored_records) = (state, true);
        }
        is_kept
    }

    /// Returns its reference on the wire. A reset has removed its creation LSN, which still dates its
    /// cancellation if the volume has the outcome records of the earlier one.
    pub(crate) fn get_sent_reference(&self) -> WriteRef {
        match self.reference.created_lsn.is_none() && self.origin.has_restored_records {
            true => WriteRef {
                created_lsn: self.origin.previous_created_lsn,
                is_supplied: true,
                ..self.reference
            },
            false => self.reference,
        }
    }
}
