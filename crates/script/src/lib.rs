//! The lazypage script crate.
