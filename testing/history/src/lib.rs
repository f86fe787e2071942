//! Records what clients send and receive, and checks the record against `docs/reference/guarantees.md`.
//!
//! The checker takes only the message types from the product. It decodes pages, chains snapshot
//! hashes and tracks page versions with its own code, so a bug there cannot hide itself.
//!
//! A history must be complete: it covers every client of its volumes, from empty replicas on. Its
//! processes must run on one machine, because events are ordered by that machine's monotonic clock.
#![warn(missing_docs)]

mod auditor;
mod check;
pub mod event;
mod file;
mod fingerprint;
mod recorder;
mod report;
mod translate;

pub use auditor::{Auditor, VolumeReader};
pub use check::{check_events, check_history};
pub use file::read_events;
pub use recorder::{Recorder, ReplicaRecorder, read_clock};
pub use report::{Coverage, Report, Violation, ViolationKind};
