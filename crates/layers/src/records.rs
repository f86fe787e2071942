//! Lookups in the commit log.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazypage_core::wire::CommitInfo;
use lazypage_core::{Lsn, Outcome, OutcomeRecord};

use crate::format::records::{Record, RecordBlock, RecordBlockEntry};
use crate::{CommitRecord, Layer, LayerStore, Manifest, Result};

pub(crate) fn iter_record_layers(manifest: &Manifest) -> impl Iterator<Item = &Layer> {
    manifest
        .get_layers()
        .iter()
        .rev()
        .filter(|layer| layer.statistics.record_bytes > 0 && !layer.is_inherited())
}

impl LayerStore {
    /// Returns the record of the commit that made `lsn`. It exists while that snapshot is retained
    /// or `lsn` is at or above the record floor. LSN 0 has none.
    pub async fn get_commit(&self, manifest: &Manifest, lsn: Lsn) -> Result<Option<CommitRecord>> {
        let layers = iter_record_layers(manifest)
            .filter(|layer| (layer.first_lsn..=layer.last_lsn).contains(&lsn));
        let has_lsn = |entry: &RecordBlockEntry| (entry.first_lsn..=entry.last_lsn).contains(&lsn);
        let select = |record: &Record| match record {
            Record::Commit(commit) if commit.lsn == lsn => Some(*commit),
            _ => None,
        };
        Ok(self.scan_records(layers.collect(), has_lsn, select, 1).await?.pop())
    }

    /// Returns up to `limit` commits at or before `until_lsn`, newest first, from their outcome
    /// records. The log therefore ends at the record floor.
    pub async fn list_commits(
        &self,
        manifest: &Manifest,
        until_lsn: Lsn,
        limit: usize,
    ) -> Result<Vec<CommitInfo>> {
        let select = |record: &OutcomeRecord| {
            matches!(record.outcome, Outcome::Committed { .. }).then(|| CommitInfo::from(record))
        };
        self.scan_outcomes(manifest, until_lsn, select, limit).await
    }

    /// Applies `select` to the outcome records at or before `until_lsn`, newest first, until it has
    /// returned `limit` values.
    pub async fn scan_outcomes<T>(
        &self,
        manifest: &Manifest,
        until_lsn: Lsn,
        select: impl Fn(&OutcomeRecord) -> Option<T>,
        limit: usize,
    ) -> Result<Vec<T>> {
        let layers = iter_record_layers(manifest).filter(|layer| layer.first_lsn <= until_lsn);
        let has_lsn = |entry: &RecordBlockEntry| entry.first_lsn <= until_lsn;
        let select = |record: &Record| match record {
            Record::Outcome(record) if record.lsn <= until_lsn => select(record),
            _ => None,
        };
        self.scan_records(layers.collect(), has_lsn, select, limit).await
    }

    /// Returns the commits in (`since`, `until`] with their page counts, ascending. Those below the
    /// record floor may be missing.
    pub async fn list_commit_records(
        &self,
        manifest: &Manifest,
        since: Lsn,
        until: Lsn,
    ) -> Result<Vec<(OutcomeRecord, u32)>> {
        let layers = iter_record_layers(manifest)
            .filter(|layer| layer.last_lsn > since && layer.first_lsn <= until);
        let has_lsn = |entry: &RecordBlockEntry| entry.last_lsn > since && entry.first_lsn <= until;
        let select = |record: &Record| {
            (since + 1..=until).contains(&record.get_lsn()).then(|| record.clone())
        };
        let (mut outcomes, mut page_counts) = (Vec::new(), BTreeMap::new());
        for record in self.scan_records(layers.collect(), has_lsn, select, usize::MAX).await? {
            match record {
                Record::Commit(commit) => _ = page_counts.insert(commit.lsn, commit.page_count),
                Record::Outcome(outcome)
                    if matches!(outcome.outcome, Outcome::Committed { .. }) =>
                {
                    outcomes.push(outcome);
                }
                Record::Outcome(_) => {}
            }
        }
        let add_page_count =
            |record: OutcomeRecord| page_counts.get(&record.lsn).map(|count| (record, *count));
        Ok(outcomes.into_iter().rev().filter_map(add_page_count).collect())
    }

    /// Applies `select` to the records of the blocks that pass `is_candidate`, newest first, until
    /// it has returned `limit` values.
    async fn scan_records<T>(
        &self,
        layers: Vec<&Layer>,
        is_candidate: impl Fn(&RecordBlockEntry) -> bool,
        select: impl Fn(&Record) -> Option<T>,
        limit: usize,
    ) -> Result<Vec<T>> {
        let mut selected = Vec::new();
        for (layer, root) in self.open_layers(layers).await? {
            for entry in root.record_blocks.iter().rev() {
                if selected.len() == limit {
                    return Ok(selected);
                }
                if is_candidate(entry) {
                    let block: Arc<RecordBlock> = self.load_block(layer, entry.blob).await?;
                    let remaining_count = limit - selected.len();
                    let records = block.records.iter().rev();
                    selected.extend(records.filter_map(&select).take(remaining_count));
                }
            }
        }
        Ok(selected)
    }
}
