//! The simulator: runs a workload of `workloads/FORMAT.md` with the real client library against a
//! real cluster, injects faults, and checks the result. See `docs/simulator.md`.

pub mod campaign;
pub mod check;
pub mod clock;
pub mod cluster;
pub mod database;
pub mod device;
pub mod faults;
pub mod framing;
pub mod options;
pub mod parallel;
pub mod plan;
pub mod random;
pub mod rendezvous;
pub mod report;
pub mod resources;
pub mod results;
pub mod run;
pub mod schedule;
pub mod setup;
pub mod transaction;
pub mod worker;
pub mod workers;
pub mod workload;
