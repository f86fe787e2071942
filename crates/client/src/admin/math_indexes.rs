//! Rebuilds the math indexes of a database that is copied into a volume, which the C library may have built.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use lazypage_core::script::{Script, Statement};
use lazypage_core::{ErrorKind, PageIndex, PageSize, Result};
use lazypage_executor::{
    Connection, DirtyPages, PageSource, REBUILD_MATH_INDEXES_SQL, RunMode, SourceSnapshot,
    find_index_library,
};

use super::{import::convert_source_error, sqlite_file::IsolatedFile};

struct FileSource {
    path: PathBuf,
    file: Arc<IsolatedFile>,
    page_size: PageSize,
}

impl PageSource for FileSource {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(SourceSnapshot { page_count: self.file.page_count, version: 0 })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let mut buffer = page.to_vec();
        let result = self
            .file
            .run_operation(move |file| file.read_pages(index, &mut buffer).map(|()| buffer));
        page.copy_from_slice(&result.map_err(|error| convert_source_error(&self.path, error))?);
        Ok(())
    }
}

/// Calls [`rebuild_math_indexes`] for `file`.
pub(super) fn rebuild_file_indexes(
    path: &Path,
    file: &Arc<IsolatedFile>,
) -> Result<Option<DirtyPages>> {
    let page_size = PageSize::new(file.page_size)?;
    rebuild_math_indexes(FileSource { path: path.to_owned(), file: file.clone(), page_size })
}

/// Returns the pages that replace those of `source`. Returns `None` if it has no math index, or if
/// the rebuild needs a function of the application or violates a UNIQUE constraint.
pub fn rebuild_math_indexes(mut source: impl PageSource + 'static) -> Result<Option<DirtyPages>> {
    let page_count = source.begin_read()?.page_count;
    let mut first_page = vec![0; source.get_page_size().as_usize()];
    if page_count > 0 {
        source.read_page(0, &mut first_page)?;
    }
    let mut read_page = |index, page: &mut [u8]| source.read_page(index, page);
    let library = find_index_library(&first_page, page_count, &mut read_page)?;
    source.end_read();
    // In WAL mode, plain SQLite can change an export without invalidating its portable marker.
    if library.is_none() {
        return Ok(None);
    }
    let statements = vec![Statement::new(REBUILD_MATH_INDEXES_SQL)];
    let script = Script { statements, ..Script::default() };
    let result = Connection::open(source, &Default::default())
        .and_then(|mut connection| connection.run_script(&script, &RunMode::Plain.into()));
    match result {
        Err(error) if error.kind == ErrorKind::SqlError => Ok(None),
        result => Ok(result?.changes),
    }
}
