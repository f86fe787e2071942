//! The lazypage shard crate.
