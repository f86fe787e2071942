//! Runs one statement, with the queries that record or verify what its row events omit.

pub mod catalog;
pub mod full_text_inputs;
pub mod parents;
pub mod step;
pub mod table_changes;
pub mod variables;
pub mod verification;
pub mod virtual_tables;
