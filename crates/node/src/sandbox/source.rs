//! The pages that a script sees: an applied snapshot, and uncommitted pages on top of it.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use lazypage_core::{PageIndex, PageSet, PageSize, Result, error, wire::SnapshotInfo};
use lazypage_script::{PageSource, SourceSnapshot};
use lazypage_sequencer::PendingPages;
use lazypage_shard::SnapshotView;
use parking_lot::Mutex;

use super::Interruption;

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
    /// How many more bytes of pages the running script may read.
    pub remaining_bytes: usize,
    /// Why the first failed read of the running script failed.
    pub interruption: Option<Interruption>,
}

impl Pages {
    pub fn new(view: SnapshotView) -> Self {
        let (info, (overlay, fetched, trace, interruption)) = (view.get_info(), Default::default());
        let (snapshot, applied_page_count) = (describe_snapshot(&info), info.page_count);
        Self {
            view,
            snapshot,
            overlay,
            applied_page_count,
            fetched,
            trace,
            remaining_bytes: 0,
            interruption,
        }
    }

    /// Returns whether the page at `index` comes from `view`.
    pub fn is_applied(&self, index: PageIndex) -> bool {
        index < self.applied_page_count && self.overlay.find_page(index).is_none()
    }

    pub fn is_tracing_pin(&self) -> bool {
        self.trace.as_ref().is_some_and(|trace| trace.is_pinned)
    }

    /// Adds the applied page at `index` to the trace, if there is one.
    pub fn trace_page(&mut self, index: PageIndex) -> Result<(), Interruption> {
        let Some(trace) = &mut self.trace else { return Ok(()) };
        if !trace.known_pages.contains(index) {
            if trace.indexes.len() >= trace.max_page_count {
                return Err(Interruption::TraceFull);
            }
            trace.known_pages.insert(index);
            trace.indexes.push(index);
        }
        Ok(())
    }

    /// Returns a page without waiting. It is empty if it is all zeros.
    pub fn find_page(&mut self, index: PageIndex) -> Result<Bytes, Interruption> {
        if !self.is_applied(index) {
            return Ok(self.overlay.find_page(index).cloned().unwrap_or_default());
        }
        self.trace_page(index)?;
        if let Some(page) = self.fetched.get(&index) {
            return Ok(page.clone());
        }
        let page = self.view.try_read_raw_page(index).map_err(Interruption::Fault)?;
        page.map(|page| page.bytes).ok_or(Interruption::PageMiss(index))
    }

    /// Like [`Self::find_page`], for SQLite's reads, which count against `remaining_bytes`.
    fn copy_page(&mut self, index: PageIndex, output: &mut [u8]) -> Result<(), Interruption> {
        let remaining_bytes = self.remaining_bytes.checked_sub(output.len());
        self.remaining_bytes = remaining_bytes.ok_or(Interruption::LimitReached)?;
        if self.is_applied(index) && !self.fetched.contains_key(&index) {
            self.trace_page(index)?;
            let is_copied = self.view.try_copy_page(index, output)?;
            return is_copied.then_some(()).ok_or(Interruption::PageMiss(index));
        }
        match self.find_page(index)? {
            page if page.is_empty() => output.fill(0),
            page => output.copy_from_slice(&page),
        }
        Ok(())
    }
}

/// A page source that never waits. Its connection and its owner share the state.
#[derive(Clone)]
pub struct SharedPages(pub Arc<Mutex<Pages>>);

impl PageSource for SharedPages {
    fn get_page_size(&self) -> PageSize {
        self.0.lock().view.get_info().page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(self.0.lock().snapshot)
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let mut pages = self.0.lock();
        pages.copy_page(index, page).map_err(|interruption| {
            pages.interruption.get_or_insert(interruption);
            error!(NotResident, "the read of page {index} was interrupted")
        })
    }
}
