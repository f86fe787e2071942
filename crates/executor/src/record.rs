//! Collects what a transaction changes, from its row events. Nothing here runs SQL.

pub mod effects;
pub mod hashes;
pub mod keys;
pub mod parent_rowids;
pub mod random_keys;
pub mod returned_rows;
pub mod shown_inserts;
pub mod virtual_inputs;
pub mod write_set;
