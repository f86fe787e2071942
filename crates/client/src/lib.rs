//! The lazypage client crate.
