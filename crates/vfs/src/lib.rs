//! A SQLite VFS over a [`PageSource`].
//!
//! The crate links no SQLite: it is handed SQLite's function pointers, so one implementation serves
//! the bundled library, wasm32 and a loadable extension on SQLite 3.40 or later.
#![allow(dead_code)]

mod dirty_pages;
mod environment;
mod source;
mod spill;

pub use dirty_pages::DirtyPages;
pub use environment::{Environment, with_environment};
pub use source::{ContentVersion, PageSource, SourceSnapshot};
