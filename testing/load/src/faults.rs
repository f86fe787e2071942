//! Faults of processes and messages. Those of devices are in `device/faults.rs`.

pub mod injector;
pub mod messages;
pub mod proxy;
pub mod schedule;
