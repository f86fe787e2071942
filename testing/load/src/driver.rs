//! The device driver of all workloads: a replica on a store that can fail, with its history.

mod store;

use std::path::Path;
use std::sync::Arc;

use lazypage_client::{
    Client, DeviceStore, FileStore, Replica, ReplicaOptions, Result, Script, SnapshotInfo,
};
use lazypage_history::{Recorder, ReplicaRecorder, read_clock};

pub use store::{SimulatedStore, StoreImage};

/// Which replica to open, and on what.
#[derive(Default)]
pub struct DriverOptions<'a> {
    pub volume: &'a str,
    /// The replica's name in the history.
    pub name: &'a str,
    pub store: SimulatedStore,
    /// Holds the replica instead of `store`.
    pub directory: Option<&'a Path>,
    /// Whether `store` holds a backup, which may lack later writes.
    pub is_restored: bool,
    pub cache_bytes: Option<u64>,
}

/// An open replica. The history records every page that it serves.
pub struct DeviceDriver {
    pub replica: Replica,
    pub store: SimulatedStore,
    pub history: ReplicaRecorder,
}

impl DeviceDriver {
    pub fn open_replica(
        client: &Client,
        recorder: &Recorder,
        options: DriverOptions,
    ) -> Result<Self> {
        let DriverOptions { volume, name, store, directory, is_restored, cache_bytes } = options;
        let history = recorder.create_replica_recorder(volume, name);
        if is_restored {
            history.record_restore();
        }
        let replica_options = ReplicaOptions {
            cache_bytes: cache_bytes.unwrap_or(ReplicaOptions::default().cache_bytes),
            page_observer: history.create_page_observer(),
        };
        let device_store: Arc<dyn DeviceStore> = match directory {
            Some(directory) => Arc::new(FileStore::open(directory)?),
            None => Arc::new(store.clone()),
        };
        let replica = client.open_replica_in(volume, device_store, replica_options)?;
        Ok(Self { replica, store, history })
    }

    /// Records the replica's current snapshot.
    pub fn record_snapshot(&self) {
        if self.history.is_enabled() {
            let start = read_clock();
            self.history.record_snapshot(start, self.replica.get_status().snapshot);
        }
    }

    /// Syncs the replica, fetches the pages of `scripts`, and records the new snapshot.
    pub fn sync_replica(&self, scripts: &[Script]) -> Result<SnapshotInfo> {
        let start = read_clock();
        let snapshot = self.replica.sync_and_prefetch(scripts)?.snapshot;
        self.history.record_sync(start, &snapshot);
        Ok(snapshot)
    }
}
