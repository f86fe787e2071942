//! The file in which an import remembers its hidden volume: `VERSION PAGE_SIZE IS_RESTORE VOLUME_ID`.
//!
//! It only saves time, so every failure to use it is ignored, and other content counts as none.
//! Its lock keeps two imports from sharing a hidden volume.

use std::{
    fs::{self, File},
    io::Read,
    path::Path,
};

use lazypage_core::{PageSize, VolumeId};

use crate::file_store::system::{open_or_create, try_lock_file, write_all_at};

const FORMAT_VERSION: u32 = 2;
const MAX_FILE_BYTES: u64 = 100;

pub(super) struct ResumeFile<'a> {
    path: &'a Path,
    file: File,
}

impl<'a> ResumeFile<'a> {
    /// Opens or creates `path`. Returns `None` if that fails, or another import has the file.
    pub fn lock_file(path: &'a Path) -> Option<Self> {
        fs::create_dir_all(path.parent()?).ok()?;
        let file = open_or_create(path).ok()?;
        try_lock_file(&file).ok()?.then_some(Self { path, file })
    }

    /// Returns the remembered volume, if it was created with `page_size` and `is_restore`.
    pub fn read_volume_id(&self, page_size: PageSize, is_restore: bool) -> Option<VolumeId> {
        let text = std::io::read_to_string((&self.file).take(MAX_FILE_BYTES)).ok()?;
        text.strip_prefix(&format_prefix(page_size, is_restore))?.parse().ok()
    }

    pub fn write_volume_id(&self, volume_id: VolumeId, page_size: PageSize, is_restore: bool) {
        let text = format!("{}{volume_id}", format_prefix(page_size, is_restore));
        let _ = self.file.set_len(0).and_then(|()| write_all_at(&self.file, text.as_bytes(), 0));
    }

    pub fn delete_file(self) {
        let _ = fs::remove_file(self.path);
    }
}

fn format_prefix(page_size: PageSize, is_restore: bool) -> String {
    format!("{FORMAT_VERSION} {} {is_restore} ", page_size.as_usize())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn volume_id_round_trips_unless_truncated(id: [u8; 16], length: prop::sample::Index) {
            let (path, page_size) = (tempfile::NamedTempFile::new()?, PageSize::default());
            let resume_file = ResumeFile::lock_file(path.path()).unwrap();
            resume_file.write_volume_id(VolumeId(id), page_size, false);
            drop(resume_file);
            let read_volume_id = |page_size, is_restore| {
                let file = File::open(&path).unwrap();
                ResumeFile { path: path.path(), file }.read_volume_id(page_size, is_restore)
            };
            prop_assert_eq!(read_volume_id(page_size, false), Some(VolumeId(id)));
            prop_assert_eq!(read_volume_id(page_size, true), None);
            prop_assert_eq!(read_volume_id(PageSize::new(512)?, false), None);
            path.as_file().set_len(length.index(fs::read(&path)?.len()) as u64)?;
            prop_assert_eq!(read_volume_id(page_size, false), None);
        }
    }
}
