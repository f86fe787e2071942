//! The lazypage cluster crate.
