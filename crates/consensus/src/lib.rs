//! The lazypage consensus crate.
