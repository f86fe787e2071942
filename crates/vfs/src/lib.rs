//! A SQLite VFS over a [`PageSource`].
//!
//! The crate links no SQLite: it is handed SQLite's function pointers, so one implementation serves
//! the bundled library, wasm32 and a loadable extension on SQLite 3.40 or later.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod database;
mod dirty_pages;
mod environment;
mod erasure;
mod ffi;
mod file;
mod header_view;
mod math_functions;
mod math_indexes;
mod memory;
mod partial;
mod pragma;
mod registration;
mod schema_digest;
mod source;
mod spill;

pub use database::Database;
pub use dirty_pages::DirtyPages;
pub use environment::{Environment, with_environment};
pub use ffi::{
    FCNTL_READ_ALL_PAGES, FCNTL_RUN_CALLBACK, FCNTL_USES_PLATFORM_MATH, SqliteFunctions,
};
pub use math_functions::{MATH_FUNCTIONS, MathFunction, MathLibrary};
pub use math_indexes::{
    REBUILD_MATH_INDEXES_SQL, SchemaRow, find_index_library, has_math_call, list_math_roots,
};
pub use memory::MemorySource;
pub use partial::{Omission, PartialState, RowKey};
pub use registration::{
    DatabaseHandle, OpenRequest, Opener, register_application_vfs, register_vfs,
};
pub use schema_digest::{SchemaKey, TreeDigest};
pub use source::{AccessKind, ContentVersion, PageSource, PageStamp, SourceSnapshot};
