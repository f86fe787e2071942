//! The JSON forms of values, scripts and reports, shared by the command line and the bindings.

#[cfg(feature = "sql")]
mod event;
mod report;

#[cfg(feature = "sql")]
pub use event::convert_event;
pub use lazypage_core::json::*;
use lazypage_core::{Result, bail};
pub use report::*;

use crate::WriteMode;

/// Parses `strict`, `checked` or `script`.
pub fn parse_write_mode(text: &str) -> Result<WriteMode> {
    match text {
        "strict" => Ok(WriteMode::Strict),
        "checked" => Ok(WriteMode::Checked),
        "script" => Ok(WriteMode::Script),
        _ => bail!(InvalidArgument, "write mode {text:?} is not strict, checked or script"),
    }
}
