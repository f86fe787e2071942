//! The first snapshot of each device, below which its token may not read.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::Lsn;
use serde::{Deserialize, Serialize};

/// One device that has synced or read the volume.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DeviceRecord {
    /// The head at the device's first request.
    pub first_lsn: Lsn,
    /// At or after the deadline of each of the device's leases. It then counts as new again.
    pub deadline_ms: u64,
    /// The Unix time of its last lease. It is 0 if release 0.3.0 or an earlier one has granted that.
    pub last_sync_ms: u64,
}

/// The devices of one volume, by the name in their token.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Devices {
    records: BTreeMap<Arc<str>, DeviceRecord>,
    /// At or before the deadline of every record.
    deadline_ms: Option<u64>,
}

impl Devices {
    pub fn get_record(&self, device: &str) -> Option<DeviceRecord> {
        self.records.get(device).copied()
    }

    /// Notes that `device` may read from `lsn` on, at least until `deadline_ms`.
    pub fn register_device(&mut self, device: &str, lsn: Lsn, deadline_ms: u64) {
        if let Some(record) = self.records.get_mut(device) {
            record.first_lsn = record.first_lsn.min(lsn);
            record.deadline_ms = record.deadline_ms.max(deadline_ms);
            return;
        }
        let record = DeviceRecord { first_lsn: lsn, deadline_ms, last_sync_ms: 0 };
        self.records.insert(device.into(), record);
        self.deadline_ms = self.deadline_ms.into_iter().chain([deadline_ms]).min();
    }

    /// Notes that the registered `device` has synced at the Unix time `time_ms`.
    pub fn record_sync(&mut self, device: &str, time_ms: u64) {
        self.records.get_mut(device).into_iter().for_each(|record| record.last_sync_ms = time_ms);
    }

    pub fn remove_device(&mut self, device: &str) {
        self.records.remove(device);
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        self.deadline_ms
    }

    /// Translates every deadline to another clock.
    pub fn translate_deadlines(&mut self, translate: impl Fn(u64) -> u64) {
        self.records.values_mut().for_each(|it| it.deadline_ms = translate(it.deadline_ms));
        self.deadline_ms = self.deadline_ms.map(translate);
    }

    pub fn apply_expiry(&mut self, now_ms: u64) {
        if self.deadline_ms.is_some_and(|deadline_ms| deadline_ms <= now_ms) {
            self.records.retain(|_, record| record.deadline_ms > now_ms);
            self.deadline_ms = self.records.values().map(|record| record.deadline_ms).min();
        }
    }
}
