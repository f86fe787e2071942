//! The applied writes of a volume that are not yet in a layer.
//!
//! The index is derived from `entries` by the first read, so most followers never build one.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use foldhash::HashMap;
use lazypage_core::{
    CompressedPage, Lsn, OutcomeRecord, PageDelta, PageIndex, PageSet, Result, TransactionId,
    script::KeyIndex,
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
    Delta(PageDelta),
}

/// One inline version of a page.
#[derive(Clone, Copy, Debug)]
struct PageWrite {
    lsn: Lsn,
    /// The LSN of the page's next inline version, or `Lsn::MAX`.
    next_lsn: Lsn,
    index: PageIndex,
}

#[derive(Clone, Debug)]
struct StoredVersion {
    lsn: Lsn,
    /// Its position in `TailIndex::writes`.
    write_index: usize,
    page: StoredPage,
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
    pub deltas: Vec<PageDelta>,
}

#[derive(Clone, Debug, Default)]
struct TailIndex {
    /// The inline versions of each page, ascending by LSN.
    pages: HashMap<PageIndex, Vec<StoredVersion>>,
    /// All inline versions, ascending by LSN, so that a summary scans consecutive memory.
    writes: Vec<PageWrite>,
    entry_indexes: HashMap<TransactionId, usize>,
}

impl TailIndex {
    fn add_entry(&mut self, entry_index: usize, entry: &TailEntry) {
        if let Some(commit) = &entry.commit {
            for (index, page) in &commit.pages {
                self.push_version(*index, commit.id.lsn, StoredPage::Whole(page.clone()));
            }
            for (index, delta) in &commit.deltas {
                self.push_version(*index, commit.id.lsn, StoredPage::Delta(delta.clone()));
            }
        }
        self.entry_indexes.entry(entry.record.transaction_id).or_insert(entry_index);
    }

    fn push_version(&mut self, index: PageIndex, lsn: Lsn, page: StoredPage) {
        let versions = self.pages.entry(index).or_default();
        if let Some(previous) = versions.last() {
            self.writes[previous.write_index].next_lsn = lsn;
        }
        versions.push(StoredVersion { lsn, write_index: self.writes.len(), page });
        self.writes.push(PageWrite { lsn, next_lsn: Lsn::MAX, index });
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<TailEntry>>", into = "Vec<Arc<TailEntry>>")]
pub(crate) struct Tail {
    /// In the order applied, so ascending by `record.lsn`.
    entries: Vec<Arc<TailEntry>>,
    byte_count: u64,
    index: OnceLock<TailIndex>,
    /// Built by the first lookup of a key, which most volumes never have.
    key_index: OnceLock<KeyIndex>,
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
            debug_assert!(
                commit.deltas.is_empty() || self.staged_layers.is_empty(),
                "the deltas of LSN {lsn} follow a staged commit"
            );
            if commit.page_count < commit.previous_page_count {
                self.truncations.push((lsn, commit.page_count..commit.previous_page_count));
            }
            self.staged_layers.extend(commit.staged.iter().map(|layer| (lsn, (**layer).clone())));
        }
        self.byte_count += entry.get_byte_count();
        if let Some(index) = self.index.get_mut() {
            index.add_entry(self.entries.len(), &entry);
        }
        if let Some(index) = self.key_index.get_mut() {
            match entry.record.keys.decode_list() {
                Ok(list) => index.add_commit(entry.record.lsn, &list),
                // The next lookup builds the index again, and reports the error.
                Err(_) => self.key_index = OnceLock::new(),
            }
        }
        self.entries.push(entry);
    }

    /// Returns the index of the entries' key lists.
    pub fn get_key_index(&self) -> Result<&KeyIndex> {
        if let Some(index) = self.key_index.get() {
            return Ok(index);
        }
        let mut index = KeyIndex::default();
        for entry in &self.entries {
            index.add_commit(entry.record.lsn, &entry.record.keys.decode_list()?);
        }
        Ok(self.key_index.get_or_init(|| index))
    }

    fn get_index(&self) -> &TailIndex {
        self.index.get_or_init(|| {
            let mut index = TailIndex::default();
            self.entries.iter().enumerate().for_each(|(it, entry)| index.add_entry(it, entry));
            index
        })
    }

    /// Returns the inline versions of a page at or below `lsn`.
    fn get_versions(&self, index: PageIndex, lsn: Lsn) -> &[StoredVersion] {
        let versions = self.get_index().pages.get(&index).map_or(&[][..], Vec::as_slice);
        match versions.last() {
            Some(newest) if newest.lsn > lsn => {
                &versions[..versions.partition_point(|it| it.lsn <= lsn)]
            }
            _ => versions,
        }
    }

    /// Removes the oldest `entry_count` entries.
    pub fn remove_entries(&mut self, entry_count: usize) {
        *self = self.entries.split_off(entry_count).into();
    }

    pub fn find_record(&self, transaction_id: TransactionId) -> Option<&OutcomeRecord> {
        self.get_index()
            .entry_indexes
            .get(&transaction_id)
            .map(|&index| &self.entries[index].record)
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
        let written = self.get_versions(index, lsn).last().map(|version| version.lsn);
        written.max(self.find_truncation(index, lsn))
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
        let versions =
            self.get_versions(index, lsn).iter().rev().take_while(|it| it.lsn >= version);
        for StoredVersion { lsn: version, page: stored, .. } in versions {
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

    /// Returns the number of inline versions above `since`.
    pub fn count_writes(&self, since: Lsn) -> usize {
        self.get_writes_after(since).len()
    }

    fn get_writes_after(&self, lsn: Lsn) -> &[PageWrite] {
        let writes = &self.get_index().writes;
        &writes[writes.partition_point(|write| write.lsn <= lsn)..]
    }

    /// Returns the inline and truncated pages of the commits in (`since`, `until`].
    pub fn summarize_changes(&self, since: Lsn, until: Lsn) -> PageSet {
        let writes = self.get_writes_after(since).iter().take_while(|write| write.lsn <= until);
        // Only the last version in the range, so each page occurs once.
        let mut indexes: Vec<_> =
            writes.filter(|it| it.next_lsn > until).map(|it| it.index).collect();
        indexes.sort_unstable();
        let mut changed = PageSet::default();
        changed.extend(indexes);
        for (_, range) in self.truncations.iter().filter(|(lsn, _)| since < *lsn && *lsn <= until) {
            changed.insert_range(range.clone());
        }
        changed
    }
}
