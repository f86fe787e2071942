//! The simulator: runs a workload of `workloads/FORMAT.md` with the real client library against a
//! real cluster, injects faults, and checks the result. See `docs/simulator.md`.

pub mod database;
pub mod faults;
pub mod framing;
pub mod parallel;
pub mod plan;
pub mod random;
pub mod rendezvous;
pub mod report;
pub mod resources;
pub mod results;
pub mod schedule;
pub mod transaction;
pub mod workload;
