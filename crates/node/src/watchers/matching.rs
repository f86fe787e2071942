//! Decides which filters a snapshot matches. Each changed page is read and hashed once for all of them.

use lazypage_core::{Lsn, PageIndex, PageSet, Result, SnapshotId, wire::ChangeFilter};
use lazypage_shard::SnapshotView;
use lazypage_sqlite_format::{
    fingerprints::{FingerprintSet, PageFingerprints},
    header::read_usable_size,
};

use super::index::MAX_INDEXED_PAGE_COUNT;

/// The pages that are in memory at once.
const PAGE_BATCH_LENGTH: usize = 64;

/// Returns an upper estimate of the memory of `filter` while its request waits.
pub fn count_filter_bytes(filter: &ChangeFilter) -> usize {
    /// The allocations of one block of a [`PageSet`], besides its pages.
    const BLOCK_BYTES: usize = 64;
    /// One dependency in the filter and in the index.
    const ENTRY_BYTES: usize = 64;
    let block_count = filter.pages.statistics().n_containers as usize;
    let set_bytes = filter.pages.serialized_size() + block_count * BLOCK_BYTES;
    let entry_count =
        filter.fingerprints.len() + filter.pages.len().min(MAX_INDEXED_PAGE_COUNT) as usize;
    2 * set_bytes + entry_count * ENTRY_BYTES
}

/// A [`ChangeFilter`] that is arranged for lookups by page.
pub struct IndexedFilter {
    pub since: SnapshotId,
    /// The pages that the filter names in either way.
    pub all_pages: PageSet,
    pub matches_every_commit: bool,
    pub whole_pages: PageSet,
    /// Ascending.
    pub fingerprints: Vec<(PageIndex, u64)>,
}

impl IndexedFilter {
    pub fn new(filter: ChangeFilter) -> Self {
        let ChangeFilter { since, matches_every_commit, pages, mut fingerprints } = filter;
        fingerprints.sort_unstable();
        let mut all_pages = pages.clone();
        all_pages.extend(fingerprints.iter().map(|(index, _)| *index));
        Self { since, all_pages, matches_every_commit, whole_pages: pages, fingerprints }
    }

    fn get_fingerprints(&self, index: PageIndex) -> &[(PageIndex, u64)] {
        let start = self.fingerprints.partition_point(|(other, _)| *other < index);
        let end = self.fingerprints.partition_point(|(other, _)| *other <= index);
        &self.fingerprints[start..end]
    }
}

/// Calls `visit` with the index, the version and the fingerprints of each of `pages`. A page past the
/// end has no fingerprint, and the version of `view`.
pub async fn visit_fingerprints(
    view: &SnapshotView,
    pages: &PageSet,
    mut visit: impl FnMut(PageIndex, Lsn, &FingerprintSet),
) -> Result<()> {
    let info = view.get_info();
    pages
        .range(info.page_count..)
        .for_each(|index| visit(index, info.id.lsn, &FingerprintSet::default()));
    for indexes in Vec::from_iter(pages.range(..info.page_count)).chunks(PAGE_BATCH_LENGTH) {
        let usable_size = read_usable_size(&view.read_raw_pages(&[0]).await?[0].bytes);
        for (&index, page) in indexes.iter().zip(view.read_raw_pages(indexes).await?) {
            let fingerprints = PageFingerprints::compute(index, &page.bytes[..usable_size]);
            visit(index, page.version, &fingerprints.into_set());
        }
    }
    Ok(())
}

/// Returns for each of `filters` whether `view` matches it. `changed` has all its pages that were
/// written since it was last checked.
pub async fn find_matches(
    view: &SnapshotView,
    changed: &PageSet,
    filters: &[&IndexedFilter],
) -> Result<Vec<bool>> {
    let info = view.get_info();
    let (mut whole_pages, mut hashed_pages) = (PageSet::default(), PageSet::default());
    for filter in filters {
        whole_pages.0 |= &filter.whole_pages.0 & &changed.0;
        let indexes = filter.fingerprints.iter().map(|(index, _)| *index);
        hashed_pages.extend(indexes.filter(|index| changed.contains(*index)));
    }
    let whole_indexes = Vec::from_iter(whole_pages.iter());
    let versions = view.get_versions(&whole_indexes).await?;
    let get_version = |index| whole_indexes.binary_search(&index).map_or(0, |it| versions[it]);
    let mut matches = Vec::from_iter(filters.iter().map(|filter| {
        let mut changed_pages = (&filter.whole_pages.0 & &whole_pages.0).into_iter();
        filter.since.lsn < info.id.lsn
            && (filter.matches_every_commit
                || filter.all_pages.max() >= Some(info.page_count)
                || changed_pages.any(|index| get_version(index) > filter.since.lsn))
    }));

    visit_fingerprints(view, &hashed_pages, |index, version, actual| {
        for (filter, is_matched) in filters.iter().zip(&mut matches) {
            *is_matched |=
                version > filter.since.lsn && !actual.contains_all(filter.get_fingerprints(index));
        }
    })
    .await?;
    Ok(matches)
}
