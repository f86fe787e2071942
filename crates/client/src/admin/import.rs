//! Creates a volume from a SQLite file.
//!
//! The volume has no name while its chunks are staged, and one commit publishes it at LSN 1. An
//! interrupted import therefore leaves nothing visible, and the servers sweep its chunks.

use std::{
    ops::Range,
    path::Path,
    sync::{Mutex, PoisonError},
    time::Duration,
};

use lazypage_core::{
    CompressedPage, ContentDigest, Error, ErrorKind, PageIndex, PageSize, Result, SnapshotId,
    TransactionId, VolumeId, bail,
    limits::{MAX_CHUNK_BYTES, MAX_CHUNK_COUNT, check_limit},
    wire::{Chunk, Operation, PageCommit, SnapshotInfo, VolumeAdminOperation, VolumeRef, WriteRef},
};

use super::{
    Admin, Progress, generate_id_bytes, reference_by_name,
    sqlite_file::{SourceError, SqliteFile},
    transfer::TransferPlan,
};

/// Small chunks bound the client's memory, and few chunks bound the servers' manifest.
const MIN_CHUNK_BYTES: u64 = 4 << 20;
const PREFERRED_CHUNK_COUNT: u64 = 1024;
/// Small enough to stay in the CPU cache between the read and the compression.
const READ_BUFFER_BYTES: usize = 256 << 10;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl Admin {
    /// Creates the volume `name` with the committed content of the SQLite database at `path`.
    ///
    /// The file and its `-wal` or `-journal` are only read. Other processes may keep using it:
    /// WAL-mode writers continue, and rollback-journal writers wait for the import. The calling
    /// process must not have it open, because closing a file releases the process's POSIX locks.
    pub fn import_file(
        &self,
        path: &Path,
        name: &str,
        on_progress: impl FnMut(Progress) + Send,
    ) -> Result<SnapshotInfo> {
        let source = SqliteFile::open(path, LOCK_TIMEOUT.min(self.timeout));
        let source = source.map_err(|error| convert_source_error(path, error))?;
        let plan = plan_chunks(PageSize::new(source.page_size())?, source.page_count())?;
        match self.get_volume_info(name) {
            Ok(_) => bail!(VolumeExists, "volume {name:?} already exists"),
            Err(error) if error.kind == ErrorKind::VolumeNotFound => {}
            Err(error) => return Err(error),
        }

        let (volume_id, page_size) = (VolumeId(generate_id_bytes()), plan.page_size);
        let create = VolumeAdminOperation::Create { id: volume_id, page_size, is_importing: true };
        self.send_operation(&reference_by_name(name), Operation::Admin(create), false)?;
        let import = Import {
            admin: self,
            path,
            source,
            volume: VolumeRef { name: name.to_owned(), id: Some(volume_id) },
            transaction_id: TransactionId(generate_id_bytes()),
        };
        let content = import.stage_chunks(&plan, on_progress).inspect_err(|error| {
            if !error.kind.is_transient() {
                import.delete_hidden_volume();
            }
        })?;
        let id = import.commit_chunks(&plan, content)?;
        Ok(SnapshotInfo { volume_id, id, page_size, page_count: plan.page_count })
    }
}

struct Import<'a> {
    admin: &'a Admin,
    path: &'a Path,
    source: SqliteFile,
    volume: VolumeRef,
    transaction_id: TransactionId,
}

impl Import<'_> {
    fn stage_chunks(
        &self,
        plan: &TransferPlan,
        on_progress: impl FnMut(Progress) + Send,
    ) -> Result<ContentDigest> {
        let content = Mutex::new(ContentDigest::default());
        plan.run_transfer(on_progress, |index, indexes| {
            let compressed = self.compress_pages(indexes);
            let (pages, digest) = compressed.map_err(|it| convert_source_error(self.path, it))?;
            let chunk = Chunk { transaction_id: self.transaction_id, base_lsn: 0, index, pages };
            self.admin.send_operation(&self.volume, Operation::Stage(chunk), true)?;
            content.lock().unwrap_or_else(PoisonError::into_inner).add_digest(digest);
            Ok(())
        })?;
        Ok(content.into_inner().unwrap_or_else(PoisonError::into_inner))
    }

    fn compress_pages(
        &self,
        indexes: Range<PageIndex>,
    ) -> Result<(Vec<(PageIndex, CompressedPage)>, ContentDigest), SourceError> {
        let page_size = self.source.page_size() as usize;
        let pages_per_read = READ_BUFFER_BYTES / page_size;
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        let mut pages = Vec::with_capacity(indexes.len());
        let mut digest = ContentDigest::default();
        for first_index in indexes.clone().step_by(pages_per_read) {
            let page_count = pages_per_read.min((indexes.end - first_index) as usize);
            let buffer = &mut buffer[..page_count * page_size];
            self.source.read_pages(first_index, buffer)?;
            for (page, index) in buffer.chunks_exact(page_size).zip(first_index..) {
                digest.add_page(index, page);
                pages.push((index, CompressedPage::compress(page)));
            }
        }
        self.source.verify_unchanged()?;
        Ok((pages, digest))
    }

    fn commit_chunks(&self, plan: &TransferPlan, content: ContentDigest) -> Result<SnapshotId> {
        let commit = PageCommit {
            page_count: Some(plan.page_count),
            chunk_count: plan.get_range_count(),
            ..Default::default()
        };
        let reference =
            WriteRef { id: self.transaction_id, created_lsn: Some(0), is_supplied: false };
        let result = self.admin.send_page_commit(&self.volume, reference, content, commit);
        // After any other error the commit may yet be applied.
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::VolumeExists) {
            self.delete_hidden_volume();
        }
        result
    }

    /// Frees the chunks early. If this fails, the servers sweep them later.
    fn delete_hidden_volume(&self) {
        let _ = self.admin.delete_volume_by_id(&self.volume);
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

fn convert_source_error(path: &Path, error: SourceError) -> Error {
    let kind = match error {
        SourceError::NotRegularFile | SourceError::NotDatabase(_) => ErrorKind::InvalidArgument,
        SourceError::Corrupt(_) | SourceError::Truncated { .. } => ErrorKind::Corrupt,
        SourceError::Unsupported(_) => ErrorKind::UnsupportedVersion,
        _ => ErrorKind::Io,
    };
    Error::new(kind, format!("cannot import {}: {error}", path.display()))
}
