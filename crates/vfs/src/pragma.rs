//! The pragmas that would break a volume, which SQLite offers to the VFS before running them.

use lazypage_core::{Error, Result, bail, error};

pub fn create_page_size_error(page_size: usize) -> Error {
    error!(
        SqlError,
        "a volume's page size is fixed, here at {page_size} bytes. To change it, export the volume, \
         run `PRAGMA page_size` and VACUUM on the file, and import that as a new volume"
    )
}

pub fn create_owner_pragma_error(name: &str) -> Error {
    error!(SqlError, "the value of PRAGMA {name} is not available to this statement")
}

/// Returns whether the pragma `name` makes SQLite call `xFetch`.
pub fn enables_fetch(name: &str, value: &str) -> bool {
    name.eq_ignore_ascii_case("mmap_size") && value.parse::<i64>().is_ok_and(|size| size > 0)
}

/// Returns the pragma's result, or `None` to let SQLite run it.
pub fn intercept_pragma(name: &str, value: &str, page_size: usize) -> Result<Option<&'static str>> {
    let value = value.to_ascii_lowercase();
    match name.to_ascii_lowercase().as_str() {
        // As for an unsupported journal mode, the result names the mode that stays in effect.
        "locking_mode" if value == "exclusive" => Ok(Some("normal")),
        // SQLite accepts any prefix of a journal mode.
        "journal_mode" if !value.is_empty() && "off".starts_with(&value) => {
            bail!(SqlError, "journal_mode=OFF cannot roll back a refused commit; use MEMORY")
        }
        // A volume maps no memory at any size, and needs `xFetch` to report accesses.
        "mmap_size" => Ok(Some("0")),
        "page_size" if value.parse() != Ok(page_size) => Err(create_page_size_error(page_size)),
        _ => Ok(None),
    }
}
