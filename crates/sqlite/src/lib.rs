//! A private, patched SQLite, and a safe interface to it. All calls into C are in this crate.
//!
//! `build.rs` applies `patches/` to the amalgamation. Row changes leave SQLite only through a
//! [`RowObserver`].

pub mod allocator;
pub mod authorizer;
pub mod budget;
mod callbacks;
mod current_rows;
mod ffi;
pub mod functions;
mod handle;
mod hooks;
mod math;
mod observer;
mod partial;
mod read_trace;
pub mod shared_schema;
mod source_rows;
pub mod stack;
mod statement;
pub mod time_zone;
mod value;

pub use callbacks::CallbackState;
pub use handle::{Failure, Handle, get_sqlite_version};
pub use libsqlite3_sys::{
    SQLITE_CONSTRAINT, SQLITE_CONSTRAINT_FOREIGNKEY, SQLITE_ERROR, SQLITE_MISMATCH,
};
pub use observer::{
    InsertSource, OverriddenConflict, PendingChange, ReadFailure, Resolution, RowObserver,
    VirtualUpdate,
};
pub use read_trace::CellTrace;
pub use source_rows::SourceTable;
pub use statement::CompiledStatement;
pub use value::ValueRef;
