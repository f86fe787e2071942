//! The lazypage vfs crate.
