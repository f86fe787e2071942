//! Rebuilds the math indexes that the backup API has copied into a volume, as an import does.

use std::sync::Arc;

use lazypage_client::admin::math_indexes::rebuild_math_indexes;
use lazypage_core::{PageIndex, PageSize, Result, bail, error, locks::Mutex};
use lazypage_sqlite_format::header::has_presented_marker;
use lazypage_vfs::{DirtyPages, PageSource, SourceSnapshot};

/// All pages of a database.
struct CopiedPages(Arc<Mutex<DirtyPages>>);

impl PageSource for CopiedPages {
    fn get_page_size(&self) -> PageSize {
        self.0.lock().get_page_size()
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(SourceSnapshot { page_count: self.0.lock().get_page_count(), version: 0 })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let is_present = self.0.lock().read_page(index, page)?;
        is_present.then_some(()).ok_or_else(|| error!(Internal, "the backup lacks page {index}"))
    }
}

/// Returns whether it has changed `pages`.
pub fn rebuild_copied_indexes(pages: &mut DirtyPages) -> Result<bool> {
    let create_empty = |pages: &DirtyPages| DirtyPages::new(pages.get_page_size(), 0);
    let shared_pages = Arc::new(Mutex::new(std::mem::replace(pages, create_empty(pages))));
    let result = rebuild_math_indexes(CopiedPages(shared_pages.clone()));
    std::mem::swap(pages, &mut shared_pages.lock());
    match result? {
        Some(rebuilt_pages) => pages.merge(rebuilt_pages).map(|()| true),
        // A backup replaces the change counter, which shows whether the marker is still valid.
        None if pages.get_page(0)?.is_some_and(|page| has_presented_marker(&page)) => bail!(
            SqlError,
            "the backup cannot rebuild the indexes on math functions of a volume or an export, \
             because an index needs a function of the application; use `lazypage import`"
        ),
        None => Ok(false),
    }
}
