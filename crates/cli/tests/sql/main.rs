//! SQL semantics on clusters of real processes: serializability, the sandbox and SQLite edge cases.

#[path = "../end_to_end/support.rs"]
mod command_line;
#[path = "../client/link.rs"]
#[allow(dead_code, reason = "shared with the client's tests")]
mod link;
#[path = "../client/support.rs"]
#[allow(dead_code, reason = "shared with the client's tests")]
mod support;

mod cache_misses;
mod edge_cases;
mod pipelining;
mod sandbox;
mod schema_versions;
mod serializability;
