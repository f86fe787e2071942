//! A replica as the page source of one SQLite connection.
//!
//! A statement that is still reading when its connection commits must go on to see exactly that
//! commit. If the replica has moved further by then, it reads the old snapshot and the commit's
//! pages, and any further commit before it ends is stale.

use std::sync::atomic::Ordering;

use lazypage_client::{PageTransaction, WriteOptions, WriteStatus, parse_script};
use lazypage_core::{Error, ErrorKind, PageIndex, PageSize, Result, bail, error};
use lazypage_vfs::{
    ContentVersion, Database, DatabaseHandle, DirtyPages, OpenRequest, PageSource, SourceSnapshot,
    with_environment,
};

use crate::registry::{Registration, parse_boolean};
use crate::running_query::QueryFinder;

struct ReplicaSource {
    /// Set while SQLite holds a lock.
    reader: Option<PageTransaction>,
    /// A commit that `reader` does not include.
    committed_pages: Option<DirtyPages>,
    page_size: PageSize,
    query_finder: QueryFinder,
    registration: Registration,
}

/// Opens the replica that `request` names, and syncs it unless it is offline.
pub fn open_database(request: &OpenRequest<'_>) -> Result<DatabaseHandle> {
    clear_last_error();
    let is_offline =
        request.get_parameter(c"offline").map(|text| parse_boolean(&text)).transpose()?;
    let registration = Registration::open(request)?;
    let shared = registration.get_shared();
    if let Some(is_offline) = is_offline {
        shared.replica.set_offline(is_offline);
    }
    if !shared.replica.get_status().is_offline {
        shared.sync()?;
    }
    let page_size = shared.replica.begin_pages()?.get_view().snapshot.page_size;
    let query_finder = QueryFinder::new(registration.connection.clone());
    let source = ReplicaSource {
        reader: None,
        committed_pages: None,
        page_size,
        query_finder,
        registration,
    };
    let database: Box<Database<dyn PageSource>> = Box::new(Database::new(source));
    Ok(Box::new(database))
}

/// The VFS keeps only the first error, for `lazypage_last_error()`.
fn clear_last_error() {
    with_environment(|environment| environment.error = None);
}

impl ReplicaSource {
    /// Prepares for `error` to be returned to the VFS.
    fn handle_error(&self, error: &Error) {
        clear_last_error();
        if matches!(error.kind, ErrorKind::StaleSnapshot | ErrorKind::SnapshotExpired) {
            self.registration.get_shared().needs_sync.store(true, Ordering::Relaxed);
        }
    }

    fn get_reader(&mut self) -> Result<&mut PageTransaction> {
        self.reader
            .as_mut()
            .ok_or_else(|| error!(Internal, "SQLite accessed the volume without a lock"))
    }

    fn open_reader(&self) -> Result<PageTransaction> {
        let shared = self.registration.get_shared();
        if shared.needs_sync.load(Ordering::Relaxed) && !shared.replica.get_status().is_offline {
            shared.sync()?;
        }
        let reader = shared.replica.begin_pages()?;
        if reader.get_page_size() != self.page_size.as_usize() {
            bail!(VolumeRecreated, "the volume has another page size now; open it again");
        }
        Ok(reader)
    }

    fn commit_pages(&mut self, pages: DirtyPages) -> Result<ContentVersion> {
        let reader = self.get_reader()?;
        let (base_version, base_view) = (reader.get_content_version(), reader.get_view());
        let shared = self.registration.get_shared();
        let commit_guard = shared.commit_lock.lock();
        let mut writer = shared.replica.begin_pages()?;
        if self.committed_pages.is_some() || writer.get_content_version() != base_version {
            bail!(
                StaleSnapshot,
                "the replica has moved past LSN {}; roll back and retry",
                base_view.snapshot.id.lsn
            );
        }
        if pages.is_empty() {
            return Ok(base_version);
        }
        if shared.replica.get_status().is_offline {
            bail!(Unavailable, "a COMMIT needs the network; use lazypage_submit while offline");
        }
        writer.set_page_count(pages.get_page_count());
        for entry in pages.iter() {
            let (index, page) = entry?;
            writer.write_page(index, &page)?;
        }
        let result = writer.commit(&WriteOptions::default())?;
        let next_reader = shared.replica.begin_pages();
        drop(commit_guard);

        let is_result = |reader: &PageTransaction| match (result.status, reader.get_view()) {
            (WriteStatus::Committed(id), _) => {
                reader.get_content_version().to_le_bytes() == id.hash.0
            }
            (_, view) => {
                view.snapshot == base_view.snapshot
                    && view.included_write_count == base_view.included_write_count + 1
            }
        };
        match next_reader.ok().filter(is_result) {
            Some(reader) => Ok(self.reader.insert(reader).get_content_version()),
            None => {
                self.committed_pages = Some(pages);
                // Any version that no snapshot has.
                Ok(!base_version)
            }
        }
    }
}

impl PageSource for ReplicaSource {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        let reader = self.open_reader().inspect_err(|error| self.handle_error(error))?;
        let reader = self.reader.insert(reader);
        Ok(SourceSnapshot {
            page_count: reader.get_page_count(),
            version: reader.get_content_version(),
        })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        if let Some(pages) = &self.committed_pages {
            if pages.read_page(index, page)? {
                return Ok(());
            }
            if index >= self.get_reader()?.get_page_count() {
                page.fill(0);
                return Ok(());
            }
        }
        let Some(reader) = &mut self.reader else { return self.get_reader().map(drop) };
        // SAFETY: only the VFS calls this method.
        let describe_query =
            || unsafe { self.query_finder.find_new_query() }.map(|sql| parse_script(sql, &[]));
        reader
            .read_page_for_query(index, page, describe_query)
            .inspect_err(|error| self.handle_error(error))
    }

    fn end_read(&mut self) {
        (self.reader, self.committed_pages) = (None, None);
        self.query_finder.forget_queries();
    }

    fn commit(&mut self, pages: DirtyPages) -> Result<ContentVersion> {
        self.commit_pages(pages).inspect_err(|error| self.handle_error(error))
    }
}
