//! Pages that the log holds as deltas against their previous version.
//!
//! Applying a write never decodes a delta. Reads and the flush do, starting from an older version
//! in the page cache or the tail, or from the newest one in the manifest, which compaction never drops.
//!
//! Invariant: in a tail, every delta precedes every staged commit, so no base is in a staged layer.
//! See `journal/decisions/log-deltas.md`.

use bytes::Bytes;
use foldhash::HashSet;
use lazypage_core::{PageDelta, PageIndex, Result};

use crate::command::TailCommit;

/// Applies `deltas`, which are newest first, to the uncompressed `base`.
pub(crate) fn resolve_deltas(base: Bytes, deltas: &[PageDelta]) -> Result<Bytes> {
    deltas.iter().rev().try_fold(base, |page, delta| delta.apply(&page))
}

/// Returns the pages whose first version in `commits` needs a base from before them, in order.
pub(crate) fn list_base_indexes<'a>(
    commits: impl Iterator<Item = &'a TailCommit>,
) -> Vec<PageIndex> {
    let (mut written, mut indexes) = (HashSet::default(), Vec::new());
    for commit in commits {
        written.extend(commit.pages.iter().map(|(index, _)| *index));
        indexes.extend(commit.deltas.iter().map(|it| it.0).filter(|index| written.insert(*index)));
    }
    indexes.sort_unstable();
    indexes
}
