//! Writes one snapshot of a volume as a plain SQLite file.

use std::{io, path::Path};

use atomic_write_file::AtomicWriteFile;
use lazypage_core::{Lsn, Result, bail, error, wire::SnapshotInfo};

use super::{
    Admin, Progress, restore_marker::write_marker, sqlite_file::find_side_file,
    transfer::TransferPlan,
};
use crate::file_store::system::write_all_at;

const RANGE_BYTES: usize = 4 << 20;

impl Admin {
    /// Writes the snapshot `lsn` (by default the head) of the volume `name` to `path`.
    ///
    /// `path` is replaced atomically once the file is complete and durable. Until then the file has
    /// no name on Linux, so a killed process leaves nothing behind. The export takes no lease: name
    /// the snapshot first if the export may outlast the volume's retention.
    pub fn export_file(
        &self,
        name: &str,
        lsn: Option<Lsn>,
        path: &Path,
        on_progress: impl FnMut(Progress) + Send,
    ) -> Result<SnapshotInfo> {
        let path = &path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let convert_error =
            |cause: io::Error| error!(Io, "cannot write {}: {cause}", path.display());
        check_output_path(path)?;
        let snapshot = self.get_snapshot_info(name, lsn)?;
        let undated_lsn = self.get_volume_info(name)?.first_undated_lsn;
        let needs_marker = undated_lsn.is_some_and(|lsn| lsn <= snapshot.id.lsn);
        let output = AtomicWriteFile::open(path).map_err(convert_error)?;

        let page_size = snapshot.page_size;
        let pages_per_range = (RANGE_BYTES / page_size.as_usize()) as u32;
        let plan = TransferPlan { page_size, page_count: snapshot.page_count, pages_per_range };
        plan.run_transfer(on_progress, |_, indexes| {
            let offset = u64::from(indexes.start) * page_size.as_usize() as u64;
            let mut bytes = self.read_page_range(name, &snapshot, indexes)?;
            if needs_marker && offset == 0 {
                write_marker(&mut bytes, name);
            }
            write_all_at(output.as_file(), &bytes, offset).map_err(convert_error)
        })?;

        check_output_path(path)?;
        commit_output(output, path).map_err(convert_error)?;
        Ok(snapshot)
    }
}

/// `AtomicWriteFile::commit` gives the file a temporary name before its last fsync, and keeps that
/// name after a failure. Here a temporary name exists only between a link and a rename, and
/// only if `path` exists.
fn commit_output(output: AtomicWriteFile, path: &Path) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;

        use rustix::fs::{AtFlags, CWD, linkat};

        output.sync_all()?;
        let (path, source) =
            (std::path::absolute(path)?, format!("/proc/self/fd/{}", output.as_raw_fd()));
        let link_file = |path: &Path| Ok(linkat(CWD, &source, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
        let directory = path.parent().unwrap_or(&path);
        let replace_file = |_| {
            tempfile::Builder::new()
                .make_in(directory, link_file)?
                .persist(&path)
                .map_err(io::Error::from)
        };
        // A file system without hard links has no unnamed files either.
        if link_file(&path).or_else(replace_file).is_ok() {
            output.discard()?;
            return crate::file_store::system::sync_directory(directory);
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = path;
    output.commit()
}

fn check_output_path(path: &Path) -> Result<()> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        bail!(InvalidArgument, "cannot export to {}: it is not a regular file", path.display());
    }
    if let Some(side_file) = find_side_file(path) {
        bail!(
            InvalidArgument,
            "cannot export to {}: SQLite would apply the existing {} to the new file; \
             close that database or choose another path",
            path.display(),
            side_file.display()
        );
    }
    Ok(())
}
