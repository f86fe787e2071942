//! Pages that the log holds as deltas against their previous version.
//!
//! Applying a write never decodes a delta. Reads and the flush do, starting from an older version
//! in the page cache or the tail, or from the newest one in the manifest, which compaction never drops.
//!
//! Invariant: in a tail, every delta precedes every staged commit, so no base is in a staged layer.
//! See `journal/log-deltas.md`.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use lazypage_core::{CompressedPage, PageDelta, PageIndex, Result};

use crate::command::TailCommit;

/// Applies `deltas`, which are newest first, to the uncompressed `base`.
pub(crate) fn resolve_deltas(base: Bytes, deltas: &[PageDelta]) -> Result<Bytes> {
    deltas.iter().rev().try_fold(base, |page, delta| delta.apply(&page))
}

/// Returns the pages whose first version in `commits` needs a base from before them.
pub(crate) fn list_base_indexes<'a>(
    commits: impl Iterator<Item = &'a TailCommit>,
) -> Vec<PageIndex> {
    let (mut written, mut indexes) = (HashSet::default(), Vec::new());
    for commit in commits {
        written.extend(commit.pages.iter().map(|(index, _)| *index));
        indexes.extend(commit.deltas.iter().map(|it| it.0).filter(|index| written.insert(*index)));
    }
    indexes
}

/// Resolves consecutive commits, oldest first.
pub(crate) struct CommitResolver {
    /// The latest version of each page. It starts with those of [`list_base_indexes`].
    pub latest_pages: HashMap<PageIndex, CompressedPage>,
}

impl CommitResolver {
    /// Returns all inline pages of the next commit. Those that it decodes stay uncompressed.
    pub fn resolve_commit(
        &mut self,
        commit: &TailCommit,
    ) -> Result<Vec<(PageIndex, CompressedPage)>> {
        let mut pages = commit.pages.clone();
        for (index, delta) in &commit.deltas {
            let base = self.latest_pages.get(index).cloned().unwrap_or_default();
            pages.push((*index, CompressedPage(delta.apply(&base.decompress(commit.page_size)?)?)));
        }
        if commit.page_count < commit.previous_page_count {
            self.latest_pages.retain(|index, _| *index < commit.page_count);
        }
        self.latest_pages.extend(pages.iter().cloned());
        Ok(pages)
    }
}
