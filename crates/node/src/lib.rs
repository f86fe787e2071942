//! `lazypage node`: request handling, routing, admission and the per-volume sequencer.
//!
//! A request passes through `request` (token and limits), `routing` (to the shard's leader),
//! `serving` (admission and keep-alive) and `operations`. Writes go on to the volume's `sequencer`,
//! and reads to `prefetch`. Both run their SQL in the `sandbox`.

// The layout of the nested request futures exceeds the default of 128.
#![recursion_limit = "256"]

mod admission;
mod assembly;
mod blocking;
mod clock;
mod config;
mod context;
mod cpu_time;
mod detachment;
mod forwarding;
mod memory;
mod names;
mod node;
mod operations;
mod prefetch;
mod race;
mod request;
mod routing;
mod runtimes;
mod sandbox;
mod sequencer;
mod server;
mod serving;
mod sql_api;
mod telemetry;
mod test_hooks;
mod topology;
mod watchers;

pub use assembly::{Forwarder, NodeParts};
pub use clock::Clock;
pub use config::{NodeConfig, Tuning};
pub use lazypage_placement::NodeAddress;
pub use lazypage_transport::find_shard_id;
pub use node::Node;
pub use routing::serve_forwarded_request;
pub use runtimes::{create_main_runtime, list_side_runtimes};
pub use sandbox::{LimitedAllocator, WORKER_COMMAND, run_sql_worker};
pub use server::{bootstrap_node, force_node, run_node};
pub use test_hooks::{TEST_HOOKS_VARIABLE, TestHooks};
