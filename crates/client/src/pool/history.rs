//! Checks that a pooled replica continues the history that it had before it was closed.
//!
//! Another process may have moved or reset its slot meanwhile, and has then received the slot's only
//! `VolumeRecreated`. The replica may also continue in another slot.

use lazypage_core::{
    ErrorKind, Result, SnapshotId, VolumeId,
    wire::{Exchange, Operation, SnapshotInfo, SyncRequest, VolumeRef},
};

use crate::{Replica, engine::Retry};

/// What a replica has seen of its volume.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct HistoryPosition {
    volume_id: Option<VolumeId>,
    /// The snapshot of its reads.
    snapshot: Option<SnapshotInfo>,
    /// That snapshot, or a later one that an acknowledged write has made.
    latest_snapshot: Option<SnapshotId>,
}

impl Replica {
    pub(super) fn get_history_position(&self) -> HistoryPosition {
        let state = &self.engine.lock_current().state;
        HistoryPosition {
            volume_id: state.get_volume_ref().id,
            snapshot: state.get_snapshot(),
            latest_snapshot: state.get_latest_known_snapshot(),
        }
    }

    /// Syncs, and fails with `VolumeRecreated` unless the new snapshot follows `position`. The
    /// replica is usable after that error.
    pub(super) fn sync_from_position(&self, position: &HistoryPosition) -> Result<()> {
        // This error concerns the slot's own history, which the second sync discards.
        self.sync_before_write(&[]).or_else(|error| match error.kind {
            ErrorKind::VolumeRecreated => self.sync_before_write(&[]),
            _ => Err(error),
        })?;
        let Some(seen) = position.latest_snapshot else { return Ok(()) };
        let current = self.get_history_position();
        if (current.volume_id, current.latest_snapshot) == (position.volume_id, Some(seen)) {
            return Ok(());
        }
        match self.check_ancestor(position.volume_id, Some(seen)) {
            // A restored volume has another id, from which the hash of snapshot 0 is derived.
            Err(error)
                if let Some(&restore) = error.restore.as_deref()
                    && seen.lsn <= restore.last_lsn =>
            {
                self.check_ancestor(Some(restore.id), Some(seen).filter(|it| it.lsn > 0))
            }
            result => result,
        }
    }

    /// Fails with `VolumeRecreated` unless the volume has the id `volume_id`, and `known_snapshot` in
    /// its history. The servers check that only for a sync, so this takes a lease and releases it.
    fn check_ancestor(
        &self,
        volume_id: Option<VolumeId>,
        known_snapshot: Option<SnapshotId>,
    ) -> Result<()> {
        let engine = &self.engine;
        let volume = VolumeRef { id: volume_id, ..engine.lock().state.get_volume_ref() };
        let lease_id = engine.client.generate_random_number();
        let run_exchange = |exchange: Exchange| {
            let mut retry = Retry::new(engine);
            loop {
                let operation = Operation::Exchange(exchange.clone());
                let mut stream = engine.client.start_call(volume.clone(), operation, false);
                let mut frames =
                    std::iter::from_fn(|| engine.receive_frame(&mut stream, &retry).transpose());
                match frames.try_for_each(|frame| frame.map(drop)) {
                    // `recover_from` would apply a restore to the slot's own history.
                    Err(error) if error.restore.is_none() => retry.recover_from(engine, error)?,
                    result => return result,
                }
            }
        };
        let sync = Some(SyncRequest { lease_id, ..SyncRequest::default() });
        let result = run_exchange(Exchange { known_snapshot, sync, ..Exchange::default() });
        if !result.as_ref().is_err_and(|error| error.kind.is_transient()) {
            // A lease that is not released expires.
            let _ =
                run_exchange(Exchange { released_leases: vec![lease_id], ..Exchange::default() });
        }
        result
    }
}
