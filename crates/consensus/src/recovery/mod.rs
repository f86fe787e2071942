//! The recovery that precedes every start of a replica.
//!
//! A node cannot tell an old disk from a current one. Whatever it acknowledged or voted for, some
//! other voter knows, so it asks them all before it takes part again. From the answers it adopts:
//! - a vote that no earlier vote of its own can exceed;
//! - a bound on the log that it may have acknowledged. Until its log reaches the bound, it does
//!   not campaign and supports only candidates that reach it;
//! - the newest snapshot, because the checkpoint of an older one may have been deleted.
//!
//! The bound is stored, and reported in place of a shorter log, so a replica that is still catching
//! up never reports less than it may have lost. The report of an empty or damaged disk does not
//! count towards another replica's recovery.
//!
//! A bound on an entry that only one disk holds halts the group if that disk is lost. So a running
//! leader reports what it has counted instead of its whole log, and otherwise the bound is
//! stored together with a copy of those entries.
//! No bound is ever lowered: see `journal/decisions/raft-recovery.md`.
//!
//! A process that restarts on a machine that kept running needs only a majority: see `resumption`.

mod bound_monitor;
mod force_monitor;
mod log_copy;
mod marker_check;
mod queries;
mod reports;
mod resumption;

pub(crate) use bound_monitor::BoundMonitor;
pub(crate) use force_monitor::ForceMonitor;
pub(crate) use queries::{Recovery, RecoveryOutcome, send_report};
