//! Creates a volume from a SQLite file.
//!
//! The volume has no name while its chunks are staged, and one commit publishes it at LSN 1. An
//! interrupted import therefore leaves nothing visible, and the servers sweep its chunks. Until
//! they do, an import with the same resume file stages only the chunks that are absent or differ.

use std::{collections::HashMap, ops::Range, path::Path, sync::Arc, time::Duration};

use lazypage_core::{
    CompressedPage, ContentDigest, Error, ErrorKind, PageIndex, PageSize, Result, SnapshotId,
    TransactionId, VolumeId, bail,
    limits::{MAX_CHUNK_BYTES, MAX_CHUNK_COUNT, check_limit},
    locks::Mutex,
    wire::{
        Chunk, Frame, Operation, PageCommit, SnapshotInfo, VolumeAdminOperation, VolumeRef,
        WriteRef,
    },
};

use super::{
    Admin, Progress, find_frame, generate_id_bytes, reference_by_name,
    restore_marker::has_marker,
    resume_file::ResumeFile,
    sqlite_file::{IsolatedFile, SourceError, SqliteFile},
    transfer::TransferPlan,
};

/// Small chunks bound the client's memory, and few chunks bound the servers' manifest.
const MIN_CHUNK_BYTES: u64 = 4 << 20;
const PREFERRED_CHUNK_COUNT: u64 = 1024;
/// Small enough to stay in the CPU cache between the read and the compression.
const READ_BUFFER_BYTES: usize = 256 << 10;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// What the caller of an import declares about its file. `true` converts to `Restore`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportKind {
    /// The file may contain the writes that were queued for the volume before the import.
    Undeclared,
    /// The file is an export of the volume in another cluster, so it may contain writes that devices
    /// still have queued. The access tokens of a deleted volume with that name stay valid.
    Restore,
    /// The file contains no write to the volume, so those that were queued before the import commit.
    /// This has no effect on an import to a deleted name, or of an export that is marked with the name.
    New,
}

impl From<bool> for ImportKind {
    fn from(is_restore: bool) -> Self {
        if is_restore { Self::Restore } else { Self::Undeclared }
    }
}

impl Admin {
    /// Creates the volume `name` with the committed content of the SQLite database at `path`.
    ///
    /// The file and its `-wal` or `-journal` are only read. Other processes may keep using it:
    /// WAL-mode writers continue, and rollback-journal writers wait for the import.
    pub fn import_file(
        &self,
        path: &Path,
        name: &str,
        on_progress: impl FnMut(Progress) + Send,
    ) -> Result<SnapshotInfo> {
        self.import_file_resumably(path, name, None, ImportKind::Undeclared, on_progress)
    }

    /// Like [`Self::import_file`], but continues an interrupted call with the same `resume_path`.
    ///
    /// The source may have changed meanwhile. The import creates the file `resume_path`, and
    /// deletes it once nothing is left to resume. If another import has that file, or it cannot be
    /// created, this one starts from the beginning.
    ///
    /// Calls with one `resume_path` must agree on `kind`.
    pub fn import_file_resumably(
        &self,
        path: &Path,
        name: &str,
        resume_path: Option<&Path>,
        kind: impl Into<ImportKind>,
        on_progress: impl FnMut(Progress) + Send,
    ) -> Result<SnapshotInfo> {
        let source = IsolatedFile::open(path, LOCK_TIMEOUT.min(self.timeout));
        let source = Arc::new(source.map_err(|error| convert_source_error(path, error))?);
        let plan = plan_chunks(PageSize::new(source.page_size)?, source.page_count)?;
        match self.get_volume_info(name) {
            Ok(_) => bail!(VolumeExists, "volume {name:?} already exists"),
            Err(error) if error.kind == ErrorKind::VolumeNotFound => {}
            Err(error) => return Err(error),
        }
        #[cfg(feature = "sql")]
        let rebuilt_pages = super::math_indexes::rebuild_file_indexes(path, &source)?;
        #[cfg(feature = "sql")]
        let plan = match &rebuilt_pages {
            Some(pages) => plan_chunks(plan.page_size, pages.get_page_count())?,
            None => plan,
        };

        let (page_size, resume_file) =
            (plan.page_size, resume_path.and_then(ResumeFile::lock_file));
        let mut import = Import {
            admin: self,
            path,
            source,
            #[cfg(feature = "sql")]
            rebuilt_pages,
            name,
            volume_id: VolumeId::default(),
            resumed_chunks: None,
        };
        let kind = kind.into();
        let is_restore = kind == ImportKind::Restore || import.has_restore_marker()?;
        if let Some(id) =
            resume_file.as_ref().and_then(|it| it.read_volume_id(page_size, is_restore))
        {
            import.volume_id = id;
            import.resumed_chunks = import.list_staged_chunks()?;
        }
        if import.resumed_chunks.is_none() {
            import.create_hidden_volume(page_size, is_restore, kind)?;
            resume_file
                .iter()
                .for_each(|file| file.write_volume_id(import.volume_id, page_size, is_restore));
        }
        let staged = import.stage_chunks(&plan, on_progress).inspect_err(|error| {
            if !error.kind.is_transient() {
                import.delete_hidden_volume();
            }
        });
        let result = staged.and_then(|content| import.commit_chunks(&plan, content));
        if !result.as_ref().is_err_and(|error| error.kind.is_transient()) {
            resume_file.into_iter().for_each(ResumeFile::delete_file);
        }
        let (volume_id, page_count) = (import.volume_id, plan.page_count);
        Ok(SnapshotInfo { volume_id, id: result?, page_size, page_count })
    }
}

struct Import<'a> {
    admin: &'a Admin,
    path: &'a Path,
    source: Arc<IsolatedFile>,
    /// They replace pages of `source`.
    #[cfg(feature = "sql")]
    rebuilt_pages: Option<lazypage_executor::DirtyPages>,
    name: &'a str,
    volume_id: VolumeId,
    /// The digest of each chunk that an earlier call staged, if this one continues it.
    resumed_chunks: Option<HashMap<u32, ContentDigest>>,
}

impl Import<'_> {
    fn get_volume(&self) -> VolumeRef {
        VolumeRef { name: self.name.to_owned(), id: Some(self.volume_id) }
    }

    /// A hidden volume gets one commit, so its id also serves as that commit's.
    fn get_transaction_id(&self) -> TransactionId {
        TransactionId(self.volume_id.0)
    }

    fn has_restore_marker(&self) -> Result<bool> {
        let mut is_marked = false;
        let indexes = 0..self.source.page_count.min(1);
        self.read_pages(indexes, |_, page| is_marked = has_marker(page, self.name))?;
        Ok(is_marked)
    }

    /// The id is always new. A previous one may have been published and deleted, and replicas of
    /// that volume would trust their cached pages.
    fn create_hidden_volume(
        &mut self,
        page_size: PageSize,
        is_restore: bool,
        kind: ImportKind,
    ) -> Result<()> {
        self.volume_id = VolumeId(generate_id_bytes());
        let create = VolumeAdminOperation::Create {
            id: self.volume_id,
            page_size,
            is_importing: true,
            is_restore,
            keeps_tokens: kind == ImportKind::Restore,
            is_declared_new: kind == ImportKind::New,
        };
        let volume = reference_by_name(self.name);
        self.admin.send_operation(&volume, Operation::Admin(create), false).map(drop)
    }

    /// Returns `None` if the hidden volume no longer exists.
    fn list_staged_chunks(&self) -> Result<Option<HashMap<u32, ContentDigest>>> {
        let transaction_id = self.get_transaction_id();
        let operation = Operation::ListStagedChunks { transaction_id, base_lsn: 0 };
        match self.admin.send_operation(&self.get_volume(), operation, false) {
            Ok(frames) => find_frame(frames, "StagedChunks", |frame| match frame {
                Frame::StagedChunks(chunks) => Some(Some(chunks.into_iter().collect())),
                _ => None,
            }),
            Err(error) if error.kind.is_transient() => Err(error),
            Err(_) => Ok(None),
        }
    }

    fn stage_chunks(
        &self,
        plan: &TransferPlan,
        on_progress: impl FnMut(Progress) + Send,
    ) -> Result<ContentDigest> {
        let content = Mutex::new(ContentDigest::default());
        plan.run_transfer(on_progress, |index, indexes| {
            let digest = self.stage_chunk(index, indexes)?;
            content.lock().add_digest(digest);
            Ok(())
        })?;
        Ok(content.into_inner())
    }

    fn stage_chunk(&self, index: u32, indexes: Range<PageIndex>) -> Result<ContentDigest> {
        if let Some(&digest) = self.resumed_chunks.as_ref().and_then(|chunks| chunks.get(&index))
            && digest == self.read_pages(indexes.clone(), |_, _| {})?
        {
            return Ok(digest);
        }
        let mut pages = Vec::with_capacity(indexes.len());
        let digest = self.read_pages(indexes, |index, page| {
            pages.push((index, CompressedPage::compress(page)))
        })?;
        let chunk = Chunk { transaction_id: self.get_transaction_id(), base_lsn: 0, index, pages };
        self.admin.send_operation(&self.get_volume(), Operation::Stage(chunk), true)?;
        Ok(digest)
    }

    /// Passes each page to `visit_page`, and returns the digest of all.
    fn read_pages(
        &self,
        indexes: Range<PageIndex>,
        mut visit_page: impl FnMut(PageIndex, &[u8]),
    ) -> Result<ContentDigest> {
        let convert_error = |error| convert_source_error(self.path, error);
        let page_size = self.source.page_size as usize;
        let pages_per_read = READ_BUFFER_BYTES / page_size;
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        let mut digest = ContentDigest::default();
        for first_index in indexes.clone().step_by(pages_per_read) {
            let page_count = pages_per_read.min((indexes.end - first_index) as usize);
            buffer.truncate(page_count * page_size);
            let fill_buffer =
                move |file: &SqliteFile| file.read_pages(first_index, &mut buffer).map(|()| buffer);
            buffer = self.source.run_operation(fill_buffer).map_err(convert_error)?;
            for (page, index) in buffer.chunks_exact_mut(page_size).zip(first_index..) {
                #[cfg(feature = "sql")]
                if let Some(pages) = &self.rebuilt_pages {
                    pages.read_page(index, page)?;
                }
                digest.add_page(index, page);
                visit_page(index, page);
            }
        }
        self.source.run_operation(SqliteFile::verify_unchanged).map_err(convert_error)?;
        Ok(digest)
    }

    fn commit_chunks(&self, plan: &TransferPlan, content: ContentDigest) -> Result<SnapshotId> {
        let commit = PageCommit {
            page_count: Some(plan.page_count),
            chunk_count: plan.get_range_count(),
            ..Default::default()
        };
        let reference =
            WriteRef { id: self.get_transaction_id(), created_lsn: Some(0), is_supplied: false };
        let result = self.admin.send_page_commit(&self.get_volume(), reference, content, commit);
        // After any other error the commit may yet be applied.
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::VolumeExists) {
            self.delete_hidden_volume();
        }
        result
    }

    /// Frees the chunks early. If this fails, the servers sweep them later.
    fn delete_hidden_volume(&self) {
        // The delayed commit of an earlier call may have published a resumed volume.
        if self.resumed_chunks.is_none() {
            let _ = self.admin.delete_volume_by_id(&self.get_volume());
        }
    }
}

fn plan_chunks(page_size: PageSize, page_count: u32) -> Result<TransferPlan> {
    let total_bytes = u64::from(page_count) * page_size.as_usize() as u64;
    let max_total_bytes = MAX_CHUNK_BYTES as u64 * u64::from(MAX_CHUNK_COUNT);
    check_limit("the database size in bytes", total_bytes, max_total_bytes)?;
    let chunk_bytes =
        (total_bytes / PREFERRED_CHUNK_COUNT).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES as u64);
    let pages_per_range = (chunk_bytes / page_size.as_usize() as u64) as u32;
    Ok(TransferPlan { page_size, page_count, pages_per_range })
}

pub(super) fn convert_source_error(path: &Path, error: SourceError) -> Error {
    let kind = match error {
        SourceError::NotRegularFile | SourceError::NotDatabase(_) => ErrorKind::InvalidArgument,
        SourceError::Corrupt(_) | SourceError::Truncated { .. } => ErrorKind::Corrupt,
        SourceError::Unsupported(_) => ErrorKind::UnsupportedVersion,
        SourceError::Io(ref source) | SourceError::SideFile { ref source, .. }
            if source.kind() == std::io::ErrorKind::QuotaExceeded =>
        {
            ErrorKind::LimitExceeded
        }
        _ => ErrorKind::Io,
    };
    Error::new(kind, format!("cannot import {}: {error}", path.display()))
}
