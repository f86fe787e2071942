//! A volume in memory with strict commits, as the reference [`PageSource`] for tests and benchmarks.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use lazypage_core::{Error, PageIndex, PageSize, Result, bail};

use crate::{ContentVersion, DirtyPages, PageSource, PageStamp, SourceSnapshot};

/// The content of a [`MemorySource`] at one version.
#[derive(Clone, Debug, Default)]
struct Content {
    /// Each with the version that has written it.
    pages: Vec<Option<(Bytes, ContentVersion)>>,
    version: ContentVersion,
}

/// One connection's view of a volume in memory. A clone is another view of the same volume.
#[derive(Clone, Debug)]
pub struct MemorySource {
    page_size: PageSize,
    head: Arc<Mutex<Arc<Content>>>,
    snapshot: Option<Arc<Content>>,
    /// Errors that the next read of a page returns, shared by all views.
    read_errors: Arc<Mutex<HashMap<PageIndex, Error>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl MemorySource {
    /// Creates a volume with the content of a database file, which may be empty.
    pub fn new(page_size: PageSize, file: &[u8]) -> Self {
        let (head, read_errors) = Default::default();
        let source = Self { page_size, head, snapshot: None, read_errors };
        source.replace_file(file);
        source
    }

    /// Creates an independent volume with the latest content of this one.
    pub fn fork_volume(&self) -> Self {
        let head = Arc::new(Mutex::new(lock(&self.head).clone()));
        Self { page_size: self.page_size, head, snapshot: None, read_errors: Arc::default() }
    }

    /// Replaces the content with that of a database file.
    pub fn replace_file(&self, file: &[u8]) {
        let pages = file.chunks_exact(self.page_size.as_usize());
        let version = create_version();
        let pages = pages.map(|page| Some((Bytes::copy_from_slice(page), version))).collect();
        *lock(&self.head) = Arc::new(Content { pages, version });
    }

    /// Returns the latest content as a database file.
    pub fn export_file(&self) -> Vec<u8> {
        let zeros = vec![0; self.page_size.as_usize()];
        let head = lock(&self.head);
        head.pages
            .iter()
            .map(|page| page.as_ref().map_or(&zeros[..], |page| &page.0))
            .collect::<Vec<_>>()
            .concat()
    }

    /// Returns the latest page count and version.
    pub fn get_head(&self) -> SourceSnapshot {
        let head = lock(&self.head);
        SourceSnapshot { page_count: head.pages.len() as u32, version: head.version }
    }

    /// Makes the next read of the page at `index` fail with `error`.
    pub fn inject_read_error(&self, index: PageIndex, error: Error) {
        lock(&self.read_errors).insert(index, error);
    }

    /// Applies `pages` to the latest content without a base check, and returns the new version.
    pub fn apply_pages(&self, pages: &DirtyPages) -> Result<ContentVersion> {
        let mut head = lock(&self.head);
        let content = Arc::make_mut(&mut head);
        content.version = create_version();
        content.pages.resize(pages.get_page_count() as usize, None);
        for entry in pages.iter() {
            let (index, page) = entry?;
            content.pages[index as usize] = Some((page, content.version));
        }
        Ok(content.version)
    }
}

fn create_version() -> ContentVersion {
    static NEXT_VERSION: AtomicU64 = AtomicU64::new(1);
    NEXT_VERSION.fetch_add(1, Ordering::Relaxed).into()
}

impl PageSource for MemorySource {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        let content = self.snapshot.insert(lock(&self.head).clone());
        Ok(SourceSnapshot { page_count: content.pages.len() as u32, version: content.version })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        if let Some(error) = lock(&self.read_errors).remove(&index) {
            return Err(error);
        }
        match self.snapshot.as_ref().and_then(|content| content.pages.get(index as usize)) {
            Some(Some((bytes, _))) => page.copy_from_slice(bytes),
            Some(None) => page.fill(0),
            None => bail!(PageOutOfRange, "page {index} is not in the current snapshot"),
        }
        Ok(())
    }

    fn find_page_stamp(&mut self, index: PageIndex) -> Option<PageStamp> {
        let (_, version) = self.snapshot.as_ref()?.pages.get(index as usize)?.as_ref()?;
        let stamp = [*version as u32, (version >> 32) as u32, index];
        (!lock(&self.read_errors).contains_key(&index)).then_some(stamp)
    }

    fn end_read(&mut self) {
        self.snapshot = None;
    }

    fn commit(&mut self, pages: DirtyPages) -> Result<ContentVersion> {
        if self.snapshot.as_ref().map(|content| content.version) != Some(self.get_head().version) {
            bail!(StaleSnapshot, "another commit has replaced the base snapshot");
        }
        self.snapshot = None;
        self.apply_pages(&pages)?;
        Ok(self.begin_read()?.version)
    }
}
