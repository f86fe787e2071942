//! The lazypage core crate.
