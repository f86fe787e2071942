//! Fault injection.

pub mod proxy;
pub mod schedule;
