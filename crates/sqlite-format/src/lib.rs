//! SQLite's file format (<https://sqlite.org/fileformat2.html>) and its quoting rules. The crate
//! links no SQLite and performs no I/O.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod btree;
pub mod cells;
pub mod diff;
pub mod fingerprints;
pub mod header;
mod quoting;
pub mod record;
pub mod snapshots;

pub use quoting::{quote_identifier, unquote_token};
