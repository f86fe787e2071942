//! Lists the refused writes of a volume, from its outcome records.

use lazypage_core::{Lsn, Outcome, OutcomeRecord, Result, VolumeId, wire::RefusalInfo};

use crate::Shard;

impl Shard {
    /// Returns up to `limit` refusals at or before the head `until`, newest first. With `device`, it
    /// returns only those of that device.
    pub async fn list_refusals(
        &self,
        volume_id: VolumeId,
        device: Option<&str>,
        until: Lsn,
        limit: usize,
    ) -> Result<Vec<RefusalInfo>> {
        let select = |record: &OutcomeRecord| match &record.outcome {
            Outcome::Refused(error)
                if record.lsn <= until && device.is_none_or(|name| name == record.device) =>
            {
                let OutcomeRecord { lsn, time_ms, transaction_id, .. } = *record;
                let (device, error) = (record.device.clone(), error.clone());
                Some(RefusalInfo { lsn, time_ms, device, transaction_id, error })
            }
            _ => None,
        };
        let read = self.read_volume(volume_id, |volume| {
            let records = volume.tail.get_entries().iter().rev().map(|entry| &entry.record);
            let mut refusals: Vec<_> = records.filter_map(select).take(limit).collect();
            let manifest = volume.manifest.clone();
            Ok(async move {
                let remaining_count = limit - refusals.len();
                let older =
                    self.layer_store.scan_outcomes(&manifest, until, select, remaining_count);
                refusals.extend(older.await?);
                Ok(refusals)
            })
        });
        read.await
    }
}
