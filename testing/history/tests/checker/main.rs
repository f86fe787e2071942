//! The checker accepts a correct history, and finds each kind of violation in an incorrect one.

mod builder;
mod recording;
mod violations;
