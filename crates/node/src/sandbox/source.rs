//! The pages that a script sees: an applied snapshot, and uncommitted pages on top of it.

use std::collections::HashMap;

use bytes::Bytes;
use lazypage_core::{PageIndex, PageSet, Result, script::TableRowids, wire::SnapshotInfo};
use lazypage_executor::SourceSnapshot;
use lazypage_sequencer::PendingPages;
use lazypage_shard::SnapshotView;
use parking_lot::Mutex;

use super::{Interruption, speculation::SpeculativeMisses};

const MAX_READ_COUNT: usize = 16_384;

/// Describes a snapshot to the VFS.
pub fn describe_snapshot(info: &SnapshotInfo) -> SourceSnapshot {
    SourceSnapshot { page_count: info.page_count, version: u128::from_le_bytes(info.id.hash.0) }
}

/// The applied pages that scripts have read and a device lacks.
pub struct Trace {
    /// In the order of their first use.
    pub indexes: Vec<PageIndex>,
    /// The pages that the device has, and `indexes`.
    pub known_pages: PageSet,
    /// A script is interrupted when it needs more pages than this.
    pub max_page_count: usize,
    /// Whether the running script is pinned.
    pub is_pinned: bool,
}

/// The state behind a [`SharedPages`].
pub struct Pages {
    pub view: SnapshotView,
    /// What SQLite sees: `view` with `overlay`.
    pub snapshot: SourceSnapshot,
    pub overlay: PendingPages,
    /// A page from this index on is in `overlay`, or all zeros.
    pub applied_page_count: u32,
    /// Pages of `view` that were missed. They stay here even if the shared cache evicts them.
    pub fetched: HashMap<PageIndex, Bytes>,
    pub trace: Option<Trace>,
    /// If present, it receives the applied pages that scripts read. It is dropped at [`MAX_READ_COUNT`].
    pub read_indexes: Option<Vec<PageIndex>>,
    /// Set during a speculative run.
    pub speculative_misses: Option<SpeculativeMisses>,
    /// The rowids whose assumed fates the last script has asked about.
    pub requested_rowids: TableRowids,
}

impl Pages {
    pub fn new(view: SnapshotView) -> Self {
        let (info, (overlay, fetched, trace, requested_rowids, speculative_misses)) =
            (view.get_info(), Default::default());
        let (snapshot, applied_page_count) = (describe_snapshot(&info), info.page_count);
        Self {
            view,
            snapshot,
            overlay,
            applied_page_count,
            fetched,
            trace,
            read_indexes: None,
            speculative_misses,
            requested_rowids,
        }
    }

    /// Returns whether the page at `index` comes from `view`.
    pub fn is_applied(&self, index: PageIndex) -> bool {
        index < self.applied_page_count && self.overlay.find_page(index).is_none()
    }

    pub fn is_tracing_pin(&self) -> bool {
        self.trace.as_ref().is_some_and(|trace| trace.is_pinned)
    }

    /// Adds the applied pages among `indexes` to the trace and to `read_indexes`, if they are present.
    pub fn trace_pages(&mut self, indexes: &[PageIndex]) -> Result<(), Interruption> {
        if self.speculative_misses.is_none()
            && let Some(mut read_indexes) = self.read_indexes.take()
        {
            read_indexes.extend(indexes.iter().filter(|index| self.is_applied(**index)));
            self.read_indexes = (read_indexes.len() < MAX_READ_COUNT).then_some(read_indexes);
        }
        for &index in indexes {
            if self.is_applied(index)
                && let Some(trace) =
                    self.trace.as_mut().filter(|it| !it.known_pages.contains(index))
            {
                if trace.indexes.len() >= trace.max_page_count {
                    return Err(Interruption::TraceFull);
                }
                trace.known_pages.insert(index);
                trace.indexes.push(index);
            }
        }
        Ok(())
    }

    /// Returns whether a run continues after `cause`, because that is a miss of a speculative run.
    pub fn record_speculative_miss(&mut self, cause: &Interruption) -> bool {
        match (cause, &mut self.speculative_misses) {
            (Interruption::PageMiss(index), Some(misses)) => misses.record_miss(*index),
            _ => false,
        }
    }

    /// Returns a page without waiting. It is empty if it is all zeros.
    pub fn find_page(&self, index: PageIndex) -> Result<Bytes, Interruption> {
        if !self.is_applied(index) {
            return Ok(self.overlay.find_page(index).cloned().unwrap_or_default());
        }
        if let Some(page) = self.fetched.get(&index) {
            return Ok(page.clone());
        }
        let page = self.view.try_read_raw_page(index).map_err(Interruption::Fault)?;
        page.map(|page| page.bytes).ok_or(Interruption::PageMiss(index))
    }
}

/// The pages of one session or sequencer.
pub struct SharedPages(pub Mutex<Pages>);
