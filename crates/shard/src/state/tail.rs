//! The applied writes of a volume that are not yet in a layer.
//!
//! The indexes are derived from `entries`, and are rebuilt rather than stored.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use lazypage_core::{
    CompressedPage, Lsn, OutcomeRecord, PageDelta, PageIndex, PageSet, TransactionId,
};
use lazypage_layers::StagedLayer;
use serde::{Deserialize, Serialize};

use crate::command::{TailCommit, TailEntry};

/// An estimate of the memory of one entry and of one page, without their payloads.
const ENTRY_OVERHEAD_BYTES: usize = 384;
const PAGE_OVERHEAD_BYTES: usize = 128;

impl TailEntry {
    /// Returns an estimate of the entry's memory.
    pub fn get_byte_count(&self) -> u64 {
        let record_bytes = postcard::experimental::serialized_size(&self.record).unwrap_or(0);
        let page_count = self.commit.iter().flat_map(TailCommit::iter_indexes).count();
        let page_bytes = self.count_page_bytes() + page_count * PAGE_OVERHEAD_BYTES;
        (ENTRY_OVERHEAD_BYTES + record_bytes + page_bytes) as u64
    }
}

#[derive(Clone, Debug)]
enum StoredPage {
    Whole(CompressedPage),
    Delta(Arc<PageDelta>),
}

/// What the tail holds of one page version. The default means that it holds nothing.
#[derive(Default)]
pub(crate) struct TailPage {
    pub version: Lsn,
    /// The content that `deltas` apply to. `None` stands for the newest version in the manifest.
    pub base: Option<CompressedPage>,
    /// Whether `base` is the uncompressed page from the cache.
    pub is_base_cached: bool,
    /// Newest first.
    pub deltas: Vec<Arc<PageDelta>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<TailEntry>>", into = "Vec<Arc<TailEntry>>")]
pub(crate) struct Tail {
    /// In the order applied, so ascending by `record.lsn`.
    entries: Vec<Arc<TailEntry>>,
    byte_count: u64,
    pages: BTreeMap<(PageIndex, Lsn), StoredPage>,
    entry_indexes: BTreeMap<TransactionId, usize>,
    /// The pages that each shrinking commit removed, ascending by LSN.
    truncations: Vec<(Lsn, Range<PageIndex>)>,
    /// The staged part of each large commit, ascending by LSN.
    staged_layers: Vec<(Lsn, StagedLayer)>,
}

impl From<Vec<Arc<TailEntry>>> for Tail {
    fn from(entries: Vec<Arc<TailEntry>>) -> Self {
        let mut tail = Self::default();
        entries.into_iter().for_each(|entry| tail.push_entry(entry));
        tail
    }
}

impl From<Tail> for Vec<Arc<TailEntry>> {
    fn from(tail: Tail) -> Self {
        tail.entries
    }
}

impl Tail {
    pub fn get_entries(&self) -> &[Arc<TailEntry>] {
        &self.entries
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_staged_layers(&self) -> &[(Lsn, StagedLayer)] {
        &self.staged_layers
    }

    pub fn push_entry(&mut self, entry: Arc<TailEntry>) {
        if let Some(commit) = &entry.commit {
            let lsn = commit.id.lsn;
            for (index, page) in &commit.pages {
                self.pages.insert((*index, lsn), StoredPage::Whole(page.clone()));
            }
            for (index, delta) in &commit.deltas {
                self.pages.insert((*index, lsn), StoredPage::Delta(delta.clone()));
            }
            if commit.page_count < commit.previous_page_count {
                self.truncations.push((lsn, commit.page_count..commit.previous_page_count));
            }
            self.staged_layers.extend(commit.staged.iter().map(|layer| (lsn, (**layer).clone())));
        }
        self.byte_count += entry.get_byte_count();
        self.entry_indexes.entry(entry.record.transaction_id).or_insert(self.entries.len());
        self.entries.push(entry);
    }

    /// Removes the oldest `entry_count` entries.
    pub fn remove_entries(&mut self, entry_count: usize) {
        *self = self.entries.split_off(entry_count).into();
    }

    pub fn find_record(&self, transaction_id: TransactionId) -> Option<&OutcomeRecord> {
        self.entry_indexes.get(&transaction_id).map(|&index| &self.entries[index].record)
    }

    /// Returns the commits above `since` and at or below `until`, ascending.
    pub fn iter_commits(
        &self,
        since: Lsn,
        until: Lsn,
    ) -> impl DoubleEndedIterator<Item = (&OutcomeRecord, &TailCommit)> {
        let start = self.entries.partition_point(|entry| entry.record.lsn <= since);
        let end = self.entries.partition_point(|entry| entry.record.lsn <= until).max(start);
        let entries = self.entries[start..end].iter();
        entries.filter_map(|entry| Some((&entry.record, entry.commit.as_ref()?)))
    }

    fn find_truncation(&self, index: PageIndex, lsn: Lsn) -> Option<Lsn> {
        let mut truncations = self.truncations.iter();
        let found = truncations.rfind(|(version, range)| *version <= lsn && range.contains(&index));
        found.map(|(version, _)| *version)
    }

    /// Returns the LSN of the newest inline or truncated version of a page at or below `lsn`.
    pub fn find_version(&self, index: PageIndex, lsn: Lsn) -> Option<Lsn> {
        let written = self.pages.range((index, 0)..=(index, lsn)).next_back();
        written.map(|((_, version), _)| *version).max(self.find_truncation(index, lsn))
    }

    /// Returns the newest inline or truncated version of a page at or below `lsn`. Its deltas start
    /// from the newest version that is whole or that `get_cached` returns.
    pub fn find_page(
        &self,
        index: PageIndex,
        lsn: Lsn,
        get_cached: impl Fn(Lsn) -> Option<Bytes>,
    ) -> TailPage {
        let truncation = self.find_truncation(index, lsn);
        let version = truncation.unwrap_or(0);
        let base = truncation.map(|_| CompressedPage::default());
        let mut page = TailPage { version, base, ..TailPage::default() };
        for ((_, version), stored) in self.pages.range((index, version)..=(index, lsn)).rev() {
            page.version = page.version.max(*version);
            match (get_cached(*version), stored) {
                (Some(raw), _) => {
                    return TailPage {
                        base: Some(CompressedPage(raw)),
                        is_base_cached: true,
                        ..page
                    };
                }
                (None, StoredPage::Whole(whole)) => {
                    return TailPage { base: Some(whole.clone()), ..page };
                }
                (None, StoredPage::Delta(delta)) => page.deltas.push(delta.clone()),
            }
        }
        page
    }

    /// Returns the inline and truncated pages of the commits in (`since`, `until`].
    pub fn summarize_changes(&self, since: Lsn, until: Lsn) -> PageSet {
        let mut changed = PageSet::default();
        for (_, commit) in self.iter_commits(since, until) {
            changed.extend(commit.iter_indexes());
            changed.insert_range(commit.page_count..commit.previous_page_count);
        }
        changed
    }
}
