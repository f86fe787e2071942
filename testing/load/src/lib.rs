//! The simulator: runs a workload of `workloads/FORMAT.md` with the real client library against a
//! real cluster, injects faults, and checks the result. See `docs/internals/simulator.md`.

mod backlog;
pub mod campaign;
mod check;
mod clock;
mod cluster;
pub mod database;
mod device;
mod driver;
pub mod faults;
pub mod framing;
pub mod link;
pub mod options;
pub mod parallel;
pub mod plan;
pub mod random;
mod rendezvous;
pub mod report;
pub mod resources;
pub mod results;
pub mod run;
pub mod schedule;
mod setup;
pub mod stress;
pub mod transaction;
pub mod worker;
mod worker_pool;
pub mod workload;
