//! The runner and recorder, on volumes in memory.

mod allocation_failures;
mod checked;
mod columns;
mod decoding;
mod execution;
mod index_ranges;
mod inherited_clause;
mod inputs;
mod insert_sources;
mod keys;
mod nesting;
mod origins;
mod parents;
mod permissions;
mod pool;
mod rowids;
mod sandbox;
mod schema_changes;
mod sequential;
mod settings;
mod speculation;
mod statement_cache;
mod stubs;
mod support;
mod tenants;
mod write_set;
