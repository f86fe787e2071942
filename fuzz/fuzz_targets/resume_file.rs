//! An import's resume file: a decoded volume id round-trips.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/client/src/admin/resume_file.rs"]
mod resume_file;

#[allow(dead_code)]
#[path = "../../crates/client/src/file_store"]
mod file_store {
    pub mod system;
}

use lazypage_core::PageSize;
use resume_file::ResumeFile;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (path, page_size) = (tempfile::NamedTempFile::new().unwrap(), PageSize::default());
    for (prefix, is_restore) in [("", false), ("2 4096 false ", false), ("2 4096 true ", true)] {
        std::fs::write(&path, [prefix.as_bytes(), input].concat()).unwrap();
        let open_file = || ResumeFile::lock_file(path.path()).unwrap();
        let Some(volume_id) = open_file().read_volume_id(page_size, is_restore) else { continue };
        open_file().write_volume_id(volume_id, page_size, is_restore);
        assert_eq!(open_file().read_volume_id(page_size, is_restore), Some(volume_id));
    }
});
