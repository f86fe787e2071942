//! The lazypage client crate.

pub mod admin;
pub mod json;
