//! Workloads whose correct result is known in every cell, so that no refusal is acceptable.
//!
//! - [`SingleWriter`]: one device writes. Each read, each result and the head must equal those of
//!   plain SQLite, which runs the writes in the order of their submission.
//! - [`ResolvingWriter`]: a device resolves its conflicts with a second one. The head must be the
//!   merge of both devices' changes, with the chosen value in each listed cell.
//!
//! They identify a row by its unique tag, since plain SQLite assigns other rowids.

mod device;
mod generator;
mod resolving_writer;
mod single_writer;

pub use resolving_writer::ResolvingWriter;
pub use single_writer::SingleWriter;

pub(crate) use generator::generate_schema;
