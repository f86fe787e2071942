//! Adversarial workloads whose right answers are fully known, under the history checker.
//!
//! The simulator runs realistic applications. These workloads reach what those rarely do:
//! truncation, staged commits, tiny caches, long reads under garbage collection,
//! read-modify-write cycles on a few rows in all three write modes at once, assigned rowids, and
//! retries from several copies of one replica.

mod administrator;
mod counters;
mod device;
mod faults;
mod ledger;
mod outcomes;
mod pages;
mod references;
mod run;
mod sleepers;
mod sql;
mod submissions;

pub use run::{Options, Report, run_stress};
