//! The lazypage replica crate.
