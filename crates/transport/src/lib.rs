//! The lazypage transport crate.
