//! Lookups in the key lists of a volume's applied commits.

use lazypage_core::{
    Result, VolumeId,
    script::{KeyCatalog, KeyEntry, KeyEvent, KeyQuery, RowidHistory},
};

use crate::{Shard, VolumeHead};

impl Shard {
    /// Returns the applied head, the catalog at that head, and the history of the commits that have
    /// no key lists.
    pub fn get_key_catalog(
        &self,
        volume_id: VolumeId,
    ) -> Result<(VolumeHead, KeyCatalog, RowidHistory)> {
        let state = self.lock_state();
        let volume = state.get_volume(volume_id)?;
        Ok((volume.head, volume.key_catalog.clone(), volume.rowid_history.clone()))
    }

    /// Returns the matches of `query`. The commits below the record floor have lost their lists, so
    /// the last of them matches every rowid, but proves no copy.
    ///
    /// The future is ready at once unless a layer must be fetched.
    pub async fn find_key_entries(
        &self,
        volume_id: VolumeId,
        query: KeyQuery<'_>,
    ) -> Result<Vec<KeyEntry>> {
        self.read_volume(volume_id, |volume| {
            let mut entries = Vec::new();
            let expired_lsn = volume.retention.get_record_floor().saturating_sub(1);
            if expired_lsn > query.since && query.event != KeyEvent::Copied {
                entries.extend(query.rowids.iter_ranges().map(|range| (range, expired_lsn)));
            }
            volume.tail.get_key_index()?.search_index(query, &mut entries);
            let manifest = volume.manifest.clone();
            Ok(async move {
                entries.extend(self.layer_store.find_key_entries(&manifest, query).await?);
                Ok(entries)
            })
        })
        .await
    }
}
