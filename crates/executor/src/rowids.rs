//! Assigns rowids, and says which row a rowid identifies.

pub mod assigner;
pub mod identity;
pub mod origins;
