//! The digests that a device records and a server compares. Nothing here runs SQL.

pub mod comparison;
pub mod digest;
pub mod version1;
