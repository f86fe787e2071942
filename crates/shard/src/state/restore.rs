//! The changes of the replicated state that restore a backup.

use lazypage_core::{
    Digest, Error, LeaseId, Lsn, Result, TransactionId, VolumeId, VolumeRestore, bail, error,
    wire::EarlierHistory,
};
use serde::{Deserialize, Serialize};

use super::{ShardHeader, ShardState, Volume};

/// The holder of the lease on each restored head.
const RESTORE_DEVICE: &str = "(restore)";
const RESTORE_LEASE_ID: LeaseId = 0;

/// A volume whose history up to `last_lsn` is also that of the volume which was restored from it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    id: VolumeId,
    last_lsn: Lsn,
}

impl Predecessor {
    /// The time of the restore is unknown.
    pub(super) fn to_earlier_history(self) -> EarlierHistory {
        EarlierHistory {
            volume_id: Some(self.id),
            last_shared_lsn: self.last_lsn,
            end_time_ms: Some(0),
            start_time_ms: 0,
        }
    }
}

impl Volume {
    /// Prepares a captured volume for its adoption, so that its devices can resume.
    ///
    /// A device may have leased the head after the capture, so the head gets a lease until
    /// `lease_deadline_ms`. Every other lost lease is on a lost snapshot.
    pub fn prepare_restore(&mut self, lease_deadline_ms: u64) -> Result<()> {
        self.record_predecessor();
        let head = self.head.snapshot;
        self.retention.take_lease(RESTORE_LEASE_ID, RESTORE_DEVICE, head, lease_deadline_ms)
    }

    /// Lets the devices that have seen no later commit than the head continue with the next id.
    pub fn record_predecessor(&mut self) {
        let head = self.head.snapshot;
        self.predecessors.push(Predecessor { id: head.volume_id, last_lsn: head.id.lsn });
        if let Some(deletion) = &mut self.deletion {
            // It may have been undeleted after this state was copied, so it needs a new id too.
            deletion.undelete_id = Some(TransactionId::default());
        }
    }

    /// Iterates over the LSN and the deadline of each remaining lease of [`Self::prepare_restore`].
    pub fn iter_restore_leases(&self) -> impl Iterator<Item = (Lsn, u64)> {
        self.predecessors.iter().filter_map(|&Predecessor { last_lsn, .. }| {
            let lease = self.retention.get_leases().get(&(RESTORE_LEASE_ID, last_lsn))?;
            Some((last_lsn, lease.deadline_ms))
        })
    }

    /// Returns whether the devices that know the current id can continue with the next one.
    pub(super) fn is_prepared_for_restore(&self) -> bool {
        self.predecessors.last().is_some_and(|last| last.id == self.head.snapshot.volume_id)
    }

    /// Returns the error for a request that names this volume with `previous_id`.
    pub(super) fn describe_recreation(&self, previous_id: VolumeId) -> Error {
        let (name, id) = (&self.name, self.head.snapshot.volume_id);
        let predecessor = self.predecessors.iter().find(|earlier| earlier.id == previous_id);
        let Some(&Predecessor { last_lsn, .. }) = predecessor else {
            return error!(
                VolumeRecreated,
                "volume {name:?} now has the id {id}, not {previous_id}"
            );
        };
        let error = error!(
            VolumeRecreated,
            "volume {name:?} was restored from a backup that ends at LSN {last_lsn}, and has the id {id}"
        );
        Error { restore: Some(Box::new(VolumeRestore { previous_id, id, last_lsn })), ..error }
    }
}

impl ShardHeader {
    pub fn has_unfinished_restore(&self) -> bool {
        self.restored_state.is_some() && self.rebuild_report.is_none()
    }

    /// Returns the number of volumes that the last rebuild has adopted so far.
    pub fn count_adopted_volumes(&self) -> usize {
        let reported = self.rebuild_report.iter();
        let reported = reported.map(|report| report.volumes.len() + report.deleted_volumes.len());
        self.adopted_ids.len() + reported.sum::<usize>()
    }
}

impl ShardState {
    pub fn check_has_no_volume(&self) -> Result<()> {
        self.iter_volumes().next().map_or(Ok(()), |volume| {
            let name = &volume.name;
            bail!(VolumeExists, "a restore needs a new cluster, but this one has volume {name:?}")
        })
    }

    pub(super) fn begin_restore(&mut self, generation: u32, state_digest: Digest) -> Result<()> {
        match self.header.restored_state {
            Some(digest) if digest == state_digest => return Ok(()),
            Some(_) => {
                bail!(InvalidArgument, "this cluster was restored from another restore point")
            }
            None => self.check_has_no_volume()?,
        }
        let Some(own) = self.header.generation.as_mut().filter(|own| own.current < generation)
        else {
            bail!(InvalidArgument, "generation {generation} is not above that of the shard");
        };
        (own.current, own.oldest_owned) = (generation, generation);
        (self.header.restored_state, self.header.rebuild_report) = (Some(state_digest), None);
        Ok(())
    }
}
