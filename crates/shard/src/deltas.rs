//! Pages that the log holds as deltas against their previous version.
//!
//! Applying a write never decodes a delta. Reads and the flush do, starting from an older version
//! in the tail or from the newest one in the manifest, which compaction never drops.
//!
//! Invariant: in a tail, every delta precedes every staged commit, so no base is in a staged layer.
//! See `journal/log-deltas.md`.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use lazypage_core::{CompressedPage, PageDelta, PageIndex, PageSize, Result};
use serde::{Deserialize, Serialize};

use crate::command::TailCommit;

/// A delta in the tail.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LoggedDelta {
    pub delta: PageDelta,
    /// The whole page, once this replica has read it.
    #[serde(skip)]
    pub resolved: OnceLock<CompressedPage>,
}

impl From<PageDelta> for LoggedDelta {
    fn from(delta: PageDelta) -> Self {
        Self { delta, resolved: OnceLock::new() }
    }
}

/// Applies `deltas`, which are newest first, to `base`.
pub(crate) fn resolve_deltas(
    base: CompressedPage,
    deltas: &[Arc<LoggedDelta>],
    page_size: PageSize,
) -> Result<CompressedPage> {
    let Some(newest) = deltas.first() else { return Ok(base) };
    let mut page = base.decompress(page_size)?;
    for logged in deltas.iter().rev() {
        page = logged.delta.apply(&page)?;
    }
    Ok(newest.resolved.get_or_init(|| CompressedPage::compress(&page)).clone())
}

/// Returns the pages whose first version in `commits` needs a base from before them.
pub(crate) fn list_base_indexes<'a>(
    commits: impl Iterator<Item = &'a TailCommit>,
) -> Vec<PageIndex> {
    let (mut written, mut indexes) = (HashSet::new(), Vec::new());
    for commit in commits {
        written.extend(commit.pages.iter().map(|(index, _)| *index));
        for (index, logged) in &commit.deltas {
            if written.insert(*index) && logged.resolved.get().is_none() {
                indexes.push(*index);
            }
        }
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
        for (index, logged) in &commit.deltas {
            let page = match (logged.resolved.get(), self.latest_pages.get(index)) {
                (Some(page), _) => page.clone(),
                (None, Some(base)) if base.0.len() == commit.page_size.as_usize() => {
                    CompressedPage(logged.delta.apply(&base.0)?)
                }
                (None, base) => {
                    let base = base.cloned().unwrap_or_default().decompress(commit.page_size)?;
                    CompressedPage(logged.delta.apply(&base)?)
                }
            };
            pages.push((*index, page));
        }
        if commit.page_count < commit.previous_page_count {
            self.latest_pages.retain(|index, _| *index < commit.page_count);
        }
        self.latest_pages.extend(pages.iter().cloned());
        Ok(pages)
    }
}
