//! The lazypage store crate.
