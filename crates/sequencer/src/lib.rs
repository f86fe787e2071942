//! The write decisions of one volume: order, duplicates, fair shares and reservations.
//!
//! The crate has no I/O, clock or thread, so a node and the seeded simulation run the same code. The
//! driver runs SQL, proposes entries to the shard, and passes the time as an argument. One write
//! takes these calls:
//!
//! 1. Look its id up in the shard's applied state, then [`Sequencer::push_write`].
//! 2. [`Sequencer::take_step`] returns its job in [`Step::Run`], which starts its turn.
//! 3. [`Sequencer::build_entry`], propose the entry, and [`Sequencer::handle_proposed`]. A write that
//!    stays undecided skips this step.
//! 4. [`Sequencer::finish_turn`].
//! 5. [`Sequencer::handle_applied`] or [`Sequencer::handle_failure`], in the order of the entries.
//!
//! After any call, [`Sequencer::poll_notification`] may have answers for waiters.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![warn(missing_docs)]

mod fair_queue;
mod keys;
mod pending_pages;
mod recent;
pub mod rules;
mod schedule;
mod sequencer;
mod types;

pub use keys::PendingKeys;
pub use pending_pages::PendingPages;
pub use sequencer::{MAX_ADMITTED_WRITES, Sequencer};
pub use types::*;
