//! Runs, records and verifies SQL transactions on a [`PageSource`], for devices and nodes alike.
#![allow(dead_code, unused_variables)]

mod connection;
mod lexer;
mod options;

pub use connection::Connection;
pub use lazypage_vfs::{ContentVersion, DirtyPages, PageSource, SourceSnapshot};
pub use lexer::{is_complete_sql, split_statements};
pub use options::{
    ConnectionOptions, Execution, RunMode, RunOptions, Sandbox, StatementOutput, is_terminal_error,
};
