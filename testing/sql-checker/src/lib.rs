//! Runs applications with generated schemas and SQL, and checks what they saw against plain SQLite.
//!
//! Each [`Application`] drives one replica through the public client API, and adds what it was told
//! to a [`Workload`]. An [`Observer`] copies every snapshot. [`audit_workload`] then checks:
//!
//! - P3: a query returns the rows that plain SQLite finds in its snapshot.
//! - P7: each write is committed once, or was reported as refused and given up.
//! - P8: a commit overwrites only values that its device saw, or that a conflict showed.
//! - P9: a `checked` commit changes exactly what its local run changed, and equals a run in plain
//!   SQLite. A read shows all of the device's own writes.
//!
//! A violation is a panic. The seeded simulation and real clusters run the same code, and differ
//! only in their [`Machine`].

mod application;
mod audit;
mod cluster;
mod content;
mod exact;
mod link;
mod machine;
mod observer;
mod plain;
mod schema;
mod statements;
mod workload;

pub use application::Application;
pub use audit::{audit_observed_commits, audit_workload};
pub use cluster::{ClusterRun, check_volumes};
pub use exact::{ResolvingWriter, SingleWriter};
pub use machine::{FaultyMachine, Files, Hardware, Machine};
pub use observer::Observer;
pub use workload::{Coverage, Workload};
