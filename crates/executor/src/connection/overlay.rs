//! The page source that SQLite sees: the caller's source, with unpublished changes on top.
//!
//! The caller's snapshot is held for a whole script, which can span several SQLite transactions
//! (VACUUM needs one of its own). Their commits accumulate here, so the script stays atomic.

use lazypage_core::limits::check_limit;
use lazypage_core::{PageIndex, PageSet, PageSize, Result, bail, error};
use lazypage_patched_sqlite::budget::PageReadTimer;
use lazypage_vfs::{
    ContentVersion, DirtyPages, PageSource, PageStamp, SourceSnapshot, with_environment,
};

use super::speculation::MissBudget;

struct Layer {
    pages: DirtyPages,
    version: ContentVersion,
}

pub struct LayeredSource<S> {
    pub source: S,
    pub trace: Option<PageSet>,
    /// A read that would make `trace` longer fails with `LimitExceeded`.
    pub max_trace_length: u64,
    /// Set during a bounded transaction outside the sandbox.
    pub read_timer: Option<PageReadTimer>,
    /// Set during a speculative run.
    pub miss_budget: Option<MissBudget>,
    /// The source's snapshot in the current or the last script.
    base: Option<SourceSnapshot>,
    is_base_held: bool,
    /// Changes of earlier scripts, valid on `base` only.
    kept: Option<Layer>,
    /// Changes of the current script.
    pending: Option<Layer>,
    commit_count: u64,
}

impl<S: PageSource> LayeredSource<S> {
    pub fn new(source: S) -> Self {
        let (trace, read_timer, base, kept, pending) = Default::default();
        let (max_trace_length, is_base_held) = (u64::MAX, false);
        Self {
            source,
            trace,
            max_trace_length,
            read_timer,
            miss_budget: None,
            base,
            is_base_held,
            kept,
            pending,
            commit_count: 0,
        }
    }

    /// Holds the source's snapshot until `release_snapshot`.
    pub fn hold_snapshot(&mut self) -> Result<SourceSnapshot> {
        let base = self.source.begin_read()?;
        self.is_base_held = true;
        if self.base.replace(base) != Some(base) {
            self.kept = None;
        }
        self.begin_read()
    }

    /// Ends the script, and returns its changes and their version.
    pub fn release_snapshot(&mut self) -> Option<(DirtyPages, ContentVersion)> {
        if std::mem::take(&mut self.is_base_held) {
            self.source.end_read();
        }
        self.pending.take().map(|layer| (layer.pages, layer.version))
    }

    /// If the script has changed no page, returns a change that stores page 0 again.
    pub fn copy_first_page_if_unchanged(&mut self) -> Result<Option<DirtyPages>> {
        if self.pending.is_some() {
            return Ok(None);
        }
        let mut pages = DirtyPages::new(self.get_page_size(), self.begin_read()?.page_count);
        let mut page = vec![0; self.get_page_size().as_usize()];
        self.read_page(0, &mut page)?;
        pages.insert_page(0, page.into())?;
        Ok(Some(pages))
    }

    /// Keeps `pages` for later scripts, and returns the resulting version.
    pub fn keep_changes(&mut self, pages: DirtyPages) -> Result<ContentVersion> {
        let version = self.create_version();
        merge_into_layer(&mut self.kept, pages, version)
    }

    pub fn discard_kept_changes(&mut self) {
        self.kept = None;
    }

    /// Returns a version that neither the source nor an earlier call has used.
    fn create_version(&mut self) -> ContentVersion {
        self.commit_count += 1;
        xxhash_rust::xxh3::xxh3_128_with_seed(b"lazypage overlay", self.commit_count)
    }

    fn get_base(&self) -> Result<SourceSnapshot> {
        let base = self.base.filter(|_| self.is_base_held);
        base.ok_or_else(|| error!(Internal, "SQLite accessed the volume outside a transaction"))
    }
}

/// On failure the layer is dropped, since it would be partly updated.
fn merge_into_layer(
    layer: &mut Option<Layer>,
    mut pages: DirtyPages,
    version: ContentVersion,
) -> Result<ContentVersion> {
    if let Some(mut earlier) = layer.take() {
        earlier.pages.merge(pages)?;
        pages = earlier.pages;
    }
    *layer = Some(Layer { pages, version });
    Ok(version)
}

impl<S: PageSource> PageSource for LayeredSource<S> {
    fn get_page_size(&self) -> PageSize {
        self.source.get_page_size()
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        let base = self.get_base()?;
        Ok(self.pending.as_ref().or(self.kept.as_ref()).map_or(base, |layer| SourceSnapshot {
            page_count: layer.pages.get_page_count(),
            version: layer.version,
        }))
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        for layer in self.pending.iter().chain(&self.kept) {
            if layer.pages.read_page(index, page)? {
                return Ok(());
            }
        }
        if index >= self.get_base()?.page_count {
            page.fill(0);
            return Ok(());
        }
        if let Some(trace) = self.trace.as_mut().filter(|trace| !trace.contains(index)) {
            check_limit("the traced page count", trace.len() + 1, self.max_trace_length)?;
            trace.insert(index);
        }
        if let Some(budget) = &mut self.miss_budget {
            return budget.read_page(index, || self.source.read_page(index, page));
        }
        match &self.read_timer {
            Some(timer) => timer.measure_read(|| self.source.read_page(index, page)),
            None => self.source.read_page(index, page),
        }
    }

    fn find_page_stamp(&mut self, index: PageIndex) -> Option<PageStamp> {
        let is_direct = self.pending.is_none() && self.kept.is_none() && self.trace.is_none();
        is_direct.then(|| self.source.find_page_stamp(index))?
    }

    fn begin_write(&mut self) -> Result<()> {
        if !self.is_base_held {
            bail!(Internal, "SQLite wrote to the volume outside a transaction");
        }
        self.source.begin_write()
    }

    fn commit(&mut self, pages: DirtyPages) -> Result<ContentVersion> {
        if pages.is_empty() {
            return Ok(self.begin_read()?.version);
        }
        let version = self.create_version();
        merge_into_layer(&mut self.pending, pages, version)?;
        let page_count =
            self.pending.as_ref().map_or(0, |layer| layer.pages.count_stored_pages() as u64);
        let limit = with_environment(|environment| environment.max_dirty_page_count);
        check_limit("the number of changed pages", page_count, limit)?;
        Ok(version)
    }
}
