//! The lazypage node crate.
