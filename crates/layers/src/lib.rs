//! The lazypage layers crate.
