//! The runner and recorder, on volumes in memory.

mod checked;
mod decoding;
mod execution;
mod pool;
mod rowids;
mod sandbox;
mod schema_changes;
mod support;
