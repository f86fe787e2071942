//! Ends the life of a replica: on the servers, and on the device.

use std::sync::Arc;

use lazypage_core::{
    ErrorKind, Result, bail,
    limits::MAX_RELEASED_LEASES,
    wire::{Exchange, Operation},
};

use crate::Replica;

/// Settings of [`Replica::delete`].
#[derive(Clone, Copy, Debug, Default)]
pub struct DeleteOptions {
    /// Drops the queued and refused writes. One that was already sent may still commit.
    pub discards_writes: bool,
}

impl Replica {
    /// Releases the replica's leases and deletes its files. After an error, it is closed and intact.
    ///
    /// It fails with `InvalidArgument` while the outbox has a write, and with `ReplicaLocked` unless
    /// this is the last handle. The leases of an offline replica are left to expire.
    pub fn delete(self, options: DeleteOptions) -> Result<()> {
        if Arc::strong_count(&self.engine) > 1 {
            bail!(ReplicaLocked, "another handle, connection or transaction uses the replica");
        }
        self.check_deletable(options)?;
        if !self.get_status().is_offline {
            self.release_all_leases()?;
        }
        let store = self.engine.store.clone();
        if Arc::into_inner(self.engine).is_none() {
            bail!(ReplicaLocked, "another handle, connection or transaction uses the replica");
        }
        store.delete_files()
    }

    /// Fails if the outbox makes [`Self::delete`] fail.
    pub fn check_deletable(&self, options: DeleteOptions) -> Result<()> {
        let status = self.get_status();
        let (queued_count, refused_count) = (status.queued_write_count, status.refused_write_count);
        if queued_count + refused_count > 0 && !options.discards_writes {
            bail!(
                InvalidArgument,
                "the outbox has {queued_count} queued and {refused_count} refused write(s); \
                 sync and resolve them, or ask to discard the writes"
            );
        }
        Ok(())
    }

    fn release_all_leases(&self) -> Result<()> {
        // A sync that is still running could take its lease after the release.
        self.wait_for_own_writes();
        let lease_ids = self.engine.lock_current().state.list_all_leases();
        for lease_ids in lease_ids.chunks(MAX_RELEASED_LEASES) {
            let exchange = Exchange { released_leases: lease_ids.to_vec(), ..Exchange::default() };
            match self.engine.collect_reply(&Operation::Exchange(exchange), false) {
                // The leases end with their volume.
                Err(error)
                    if matches!(
                        error.kind,
                        ErrorKind::VolumeNotFound | ErrorKind::VolumeRecreated
                    ) => {}
                result => drop(result?),
            }
        }
        Ok(())
    }
}
