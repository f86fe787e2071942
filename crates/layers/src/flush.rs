//! Writes the unflushed commits of many volumes into one object.

use std::collections::BTreeMap;

use lazypage_core::{
    CompressedPage, Lsn, OutcomeRecord, PageDelta, PageIndex, PageSet, PageSize, script::KeyIndex,
};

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
    /// Further pages, as deltas against their previous version. No earlier commit is staged.
    pub deltas: Vec<(PageIndex, PageDelta)>,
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
    /// The previous version of each page whose first version in `commits` is a delta.
    pub bases: BTreeMap<PageIndex, CompressedPage>,
}

/// Writes one volume after another, so that only one volume's pages are in memory.
pub struct FlushWriter<'a> {
    sink: ObjectSink<'a>,
    layers: Vec<Vec<Layer>>,
}

impl FlushWriter<'_> {
    /// Adds one layer, plus up to two for each staged commit, or none if `volume` adds nothing.
    /// After an error other than `Storage`, the flush may continue without this volume.
    ///
    /// Compaction reads fewest ranges if volumes come in the same order in flushes and in plans.
    pub async fn add_volume(&mut self, volume: &VolumeFlush) -> Result<()> {
        self.layers.push(write_volume(&mut self.sink, volume).await?);
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    /// Returns, once they are durable, the layers to append to each added volume's manifest.
    pub async fn finish_flush(mut self) -> Result<Vec<Vec<Layer>>> {
        let objects = self.sink.finish_uploads().await?;
        self.layers.iter_mut().flatten().for_each(|layer| objects.complete_layer(layer));
        Ok(self.layers)
    }
}

impl LayerStore {
    /// Starts a flush whose objects `namer` names.
    pub fn start_flush<'a>(&self, namer: &'a dyn ObjectNamer) -> FlushWriter<'a> {
        FlushWriter { sink: ObjectSink::new(self, namer), layers: Vec::new() }
    }

    /// Runs a whole flush of `volumes`.
    pub async fn write_flush(
        &self,
        volumes: Vec<VolumeFlush>,
        namer: &dyn ObjectNamer,
    ) -> Result<Vec<Vec<Layer>>> {
        let mut writer = self.start_flush(namer);
        for volume in volumes {
            writer.add_volume(&volume).await?;
        }
        writer.finish_flush().await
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
        layers.extend(write_layer(sink, volume, older_commits, older_outcomes).await?);
        layers.push(staged.to_layer_over(lsn, commit.previous_page_count));
    }
    layers.extend(write_layer(sink, volume, commits, outcomes).await?);
    Ok(layers)
}

async fn write_layer(
    sink: &mut ObjectSink<'_>,
    volume: &VolumeFlush,
    commits: &[FlushCommit],
    outcomes: &[OutcomeRecord],
) -> Result<Option<Layer>> {
    let page_size = volume.page_size;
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
    let header = LayerHeader {
        first_lsn,
        last_lsn,
        page_size,
        truncations: truncations.clone(),
        statistics,
    };
    let mut writer = LayerWriter::new(sink, header);
    let mut outcome_entries = Vec::with_capacity(outcomes.len());
    for record in &records {
        outcome_entries.extend(writer.add_record(record).await?);
    }
    let mut keys = KeyIndex::default();
    for outcome in outcomes {
        keys.add_commit(outcome.lsn, &outcome.keys.decode_list().map_err(LayerError::corrupt)?);
        writer.record_work(1).await;
    }
    writer.add_keys(&keys).await?;
    for versions in sort_versions(commits).chunk_by(|older, newer| older.page == newer.page) {
        let (page, mut end) = (versions[0].page, versions.len());
        // One run of deltas at a time, so that a page with many versions takes little memory.
        while end > 0 {
            let is_whole = |version: &Version| matches!(version.content, Content::Whole(_));
            let start = versions[..end].iter().rposition(is_whole).unwrap_or(0);
            let run = resolve_run(&versions[start..end], volume, &truncations)?;
            for (lsn, content) in run.into_iter().rev() {
                writer.add_version(page, lsn, content).await?;
            }
            end = start;
        }
    }
    outcome_entries.sort_unstable();
    for entry in outcome_entries {
        writer.add_outcome_entry(entry).await?;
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

#[derive(Clone, Copy)]
enum Content<'a> {
    Whole(&'a CompressedPage),
    Delta(&'a PageDelta),
}

struct Version<'a> {
    page: PageIndex,
    lsn: Lsn,
    content: Content<'a>,
}

/// Returns the versions of `commits` by ascending page, then ascending LSN.
fn sort_versions(commits: &[FlushCommit]) -> Vec<Version<'_>> {
    let mut versions = Vec::new();
    for FlushCommit { record, pages, deltas, .. } in commits {
        let whole = pages.iter().rev().map(|(page, it)| (*page, Content::Whole(it)));
        let contents = whole.chain(deltas.iter().map(|(page, it)| (*page, Content::Delta(it))));
        versions.extend(contents.map(|(page, content)| Version { page, lsn: record.lsn, content }));
    }
    versions.sort_by_key(|version| version.page);
    versions.dedup_by_key(|version| (version.page, version.lsn));
    versions
}

/// Decodes consecutive versions of one page, oldest first. If the first is a delta, it is the
/// page's first version in the flush.
fn resolve_run(
    run: &[Version],
    volume: &VolumeFlush,
    truncations: &Truncations,
) -> Result<Vec<(Lsn, PageBytes)>> {
    let mut resolved: Vec<(Lsn, PageBytes)> = Vec::with_capacity(run.len());
    for &Version { page, lsn, content } in run {
        let delta = match content {
            Content::Whole(whole) if whole.0.len() == volume.page_size.as_usize() => {
                resolved.push((lsn, PageBytes::Raw(whole.0.clone())));
                continue;
            }
            Content::Whole(whole) => {
                resolved.push((lsn, PageBytes::Compressed(whole.clone())));
                continue;
            }
            Content::Delta(delta) => delta,
        };
        let read_base =
            || (0, PageBytes::Compressed(volume.bases.get(&page).cloned().unwrap_or_default()));
        let (base_lsn, mut base) = resolved.last().cloned().unwrap_or_else(read_base);
        if truncations.find_next(page, base_lsn).is_some_and(|truncation| truncation < lsn) {
            base = PageBytes::default();
        }
        let bytes = delta.apply(&base.to_raw(volume.page_size)?).map_err(LayerError::corrupt)?;
        resolved.push((lsn, PageBytes::Raw(bytes)));
    }
    Ok(resolved)
}
