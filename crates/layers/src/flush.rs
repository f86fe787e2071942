//! Writes the unflushed commits of many volumes into one object.

use std::cmp::Reverse;

use lazypage_core::{CompressedPage, Lsn, OutcomeRecord, PageIndex, PageSet, PageSize};

use crate::format::chain::PageBytes;
use crate::format::records::Record;
use crate::format::root::{Truncation, Truncations};
use crate::manifest::LayerStatistics;
use crate::sink::ObjectSink;
use crate::writer::{LayerHeader, LayerWriter};
use crate::{CommitRecord, Layer, LayerError, LayerStore, ObjectNamer, Result, StagedLayer};

/// One commit to flush.
#[derive(Debug, Clone, Default)]
pub struct FlushCommit {
    pub record: CommitRecord,
    /// The page count before the commit. The pages from `record.page_count` up to it are truncated.
    pub previous_page_count: u32,
    /// Written pages in any order, all below `record.page_count`. The last duplicate wins.
    /// The flush compresses those that are uncompressed.
    pub pages: Vec<(PageIndex, CompressedPage)>,
    /// The pages of a large commit. They become a layer of their own and are not rewritten.
    pub staged: Option<StagedLayer>,
}

/// What one volume adds in a flush.
#[derive(Debug, Clone, Default)]
pub struct VolumeFlush {
    pub page_size: PageSize,
    /// By strictly ascending LSN.
    pub commits: Vec<FlushCommit>,
    /// By ascending LSN, including the records that have no commit.
    pub outcomes: Vec<OutcomeRecord>,
}

impl LayerStore {
    /// Stores `volumes` durably, and returns the layers to append to each one's manifest, in order.
    ///
    /// A volume gets one layer, plus up to two for each staged commit, or none if it adds nothing.
    /// Compaction reads fewest ranges if volumes come in the same order in flushes and in plans.
    pub async fn write_flush(
        &self,
        volumes: Vec<VolumeFlush>,
        namer: &dyn ObjectNamer,
    ) -> Result<Vec<Vec<Layer>>> {
        let mut sink = ObjectSink::new(self, namer);
        let mut layers = Vec::with_capacity(volumes.len());
        for volume in volumes {
            layers.push(write_volume(&mut sink, &volume).await?);
            tokio::task::coop::consume_budget().await;
        }
        let objects = sink.finish_uploads().await?;
        layers.iter_mut().flatten().for_each(|layer| objects.complete_layer(layer));
        Ok(layers)
    }
}

async fn write_volume(sink: &mut ObjectSink<'_>, volume: &VolumeFlush) -> Result<Vec<Layer>> {
    let (mut commits, mut outcomes) = (&volume.commits[..], &volume.outcomes[..]);
    if !commits.is_sorted_by(|older, newer| older.record.lsn < newer.record.lsn)
        || !outcomes.is_sorted_by_key(|outcome| outcome.lsn)
    {
        return Err(LayerError::InvalidInput("commits or outcomes are not in LSN order".into()));
    }
    let mut layers = Vec::new();
    // A staged layer goes between the commits before it and a layer that starts with its record.
    for (position, commit) in volume.commits.iter().enumerate() {
        let Some(staged) = &commit.staged else { continue };
        let lsn = commit.record.lsn;
        let (older_commits, older_outcomes);
        (older_commits, commits) =
            commits.split_at(position + commits.len() - volume.commits.len());
        (older_outcomes, outcomes) =
            outcomes.split_at(outcomes.partition_point(|outcome| outcome.lsn < lsn));
        layers.extend(write_layer(sink, volume.page_size, older_commits, older_outcomes).await?);
        layers.push(staged.to_layer_over(lsn, commit.previous_page_count));
    }
    layers.extend(write_layer(sink, volume.page_size, commits, outcomes).await?);
    Ok(layers)
}

async fn write_layer(
    sink: &mut ObjectSink<'_>,
    page_size: PageSize,
    commits: &[FlushCommit],
    outcomes: &[OutcomeRecord],
) -> Result<Option<Layer>> {
    let commit_records = commits.iter().map(|commit| Record::Commit(commit.record));
    let mut records: Vec<_> =
        commit_records.chain(outcomes.iter().cloned().map(Record::Outcome)).collect();
    records.sort_by_key(Record::get_lsn);
    let (Some(first), Some(last)) = (records.first(), records.last()) else { return Ok(None) };
    let (first_lsn, last_lsn) = (first.get_lsn(), last.get_lsn());

    let statistics = LayerStatistics {
        // Without a commit the count is unknown, and the maximum overestimates garbage.
        base_page_count: commits.first().map_or(u32::MAX, get_base_page_count),
        retained_count: last_lsn - first_lsn,
        ..LayerStatistics::default()
    };
    let truncations = Truncations::new(commits.iter().filter_map(get_truncation).collect());
    let header = LayerHeader { first_lsn, last_lsn, page_size, truncations, statistics };
    let mut writer = LayerWriter::new(sink, header);
    for record in &records {
        writer.add_record(record).await?;
    }
    for (page, lsn, content) in sort_versions(commits) {
        let content = match content.0.len() == page_size.as_usize() {
            true => PageBytes::Raw(content.0.clone()),
            false => PageBytes::Compressed(content.clone()),
        };
        writer.add_version(page, lsn, content).await?;
    }
    writer.finish_layer().await.map(Some)
}

/// Returns the number of pages that the layers before the one starting with `commit` may hold.
/// Those include the commit's own staged layer.
fn get_base_page_count(commit: &FlushCommit) -> u32 {
    let staged_count = if commit.staged.is_some() { commit.record.page_count } else { 0 };
    commit.previous_page_count.max(staged_count)
}

fn get_truncation(commit: &FlushCommit) -> Option<Truncation> {
    let mut pages = PageSet::default();
    pages.insert_range(commit.record.page_count..commit.previous_page_count);
    (!pages.is_empty()).then_some(Truncation { lsn: commit.record.lsn, pages })
}

/// Returns the versions of `commits` in the order of a layer.
fn sort_versions(commits: &[FlushCommit]) -> Vec<(PageIndex, Lsn, &CompressedPage)> {
    let mut versions = Vec::new();
    for FlushCommit { record, pages, .. } in commits {
        versions.extend(pages.iter().rev().map(|(page, content)| (*page, record.lsn, content)));
    }
    versions.sort_by_key(|&(page, lsn, _)| (page, Reverse(lsn)));
    versions.dedup_by_key(|&mut (page, lsn, _)| (page, lsn));
    versions
}
