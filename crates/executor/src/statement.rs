//! What is known about one statement before it runs.

pub mod boundaries;
pub mod control;
pub mod counters;
pub mod lexer;
mod location;
mod prepared;
mod step;

pub use location::Location;
pub use prepared::PreparedStatement;
pub use step::Step;
