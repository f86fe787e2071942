//! Tests of the replica's logic, with frames built by hand.

mod fetch;
mod ordering;
mod outbox;
mod prediction;
mod server;
mod simulation;
mod staging;
mod storage;
mod support;
mod sync;
mod uploads;
mod wake;
