//! Decides which filters a snapshot matches. Each changed page is read and hashed once for all of them.

use lazypage_core::{Lsn, PageIndex, PageSet, Result, SnapshotId, wire::ChangeFilter};
use lazypage_shard::SnapshotView;
use lazypage_sqlite_format::{fingerprints::PageFingerprints, header::read_usable_size};

/// The pages that are in memory at once.
const PAGE_BATCH_LENGTH: usize = 64;

/// Returns an upper estimate of the memory of `filter` while its request waits.
pub fn count_filter_bytes(filter: &ChangeFilter) -> usize {
    /// The allocations of one block of a [`PageSet`], besides its pages.
    const BLOCK_BYTES: usize = 64;
    let block_count = filter.pages.statistics().n_containers as usize;
    let set_bytes = filter.pages.serialized_size() + block_count * BLOCK_BYTES;
    2 * set_bytes + 2 * size_of_val(&filter.fingerprints[..])
}

/// A [`ChangeFilter`] that is arranged for lookups by page.
pub struct IndexedFilter {
    pub since: SnapshotId,
    /// The pages that the filter names in either way.
    pub all_pages: PageSet,
    matches_every_commit: bool,
    whole_pages: PageSet,
    /// Ascending.
    fingerprints: Vec<(PageIndex, u64)>,
}

impl IndexedFilter {
    pub fn new(filter: ChangeFilter) -> Self {
        let ChangeFilter { since, matches_every_commit, pages, mut fingerprints } = filter;
        fingerprints.sort_unstable();
        let mut all_pages = pages.clone();
        all_pages.extend(fingerprints.iter().map(|(index, _)| *index));
        Self { since, all_pages, matches_every_commit, whole_pages: pages, fingerprints }
    }

    /// Returns `false` if commits that have written only the pages `changed` cannot match.
    pub fn may_match(&self, changed: &PageSet) -> bool {
        self.matches_every_commit || !self.all_pages.is_disjoint(changed)
    }

    /// Returns the fingerprints of the pages from `first_index` to `last_index`.
    fn get_fingerprints(
        &self,
        first_index: PageIndex,
        last_index: PageIndex,
    ) -> &[(PageIndex, u64)] {
        let start = self.fingerprints.partition_point(|(index, _)| *index < first_index);
        let end = self.fingerprints.partition_point(|(index, _)| *index <= last_index);
        &self.fingerprints[start..end]
    }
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
    let versions: Vec<Lsn> = view.get_versions(&whole_indexes).await?;
    let get_version = |index| whole_indexes.binary_search(&index).map_or(0, |it| versions[it]);
    let mut matches = Vec::from_iter(filters.iter().map(|filter| {
        let mut changed_pages = (&filter.whole_pages.0 & &whole_pages.0).into_iter();
        filter.since.lsn < info.id.lsn
            && (filter.matches_every_commit
                || filter.all_pages.max() >= Some(info.page_count)
                || changed_pages.any(|index| get_version(index) > filter.since.lsn))
    }));

    hashed_pages.remove_range(info.page_count..);
    if hashed_pages.is_empty() {
        return Ok(matches);
    }
    let usable_size = read_usable_size(&view.read_raw_pages(&[0]).await?[0].bytes);
    for indexes in Vec::from_iter(hashed_pages.iter()).chunks(PAGE_BATCH_LENGTH) {
        let pages = view.read_raw_pages(indexes).await?;
        let sets = Vec::from_iter(indexes.iter().zip(&pages).map(|(index, page)| {
            PageFingerprints::compute(*index, &page.bytes[..usable_size]).into_set()
        }));
        for (filter, is_matched) in filters.iter().zip(&mut matches) {
            let fingerprints = filter.get_fingerprints(indexes[0], indexes[indexes.len() - 1]);
            *is_matched |= fingerprints.chunk_by(|left, right| left.0 == right.0).any(|expected| {
                indexes.binary_search(&expected[0].0).is_ok_and(|position| {
                    pages[position].version > filter.since.lsn
                        && !sets[position].contains_all(expected)
                })
            });
        }
    }
    Ok(matches)
}
