//! Tests of shards on real Raft groups, with an in-memory network, disk and object store.
//! Time is simulated, so the results do not depend on the machine's load.

mod budget;
mod collection;
mod deletion;
mod devices;
mod failed_puts;
mod forks;
mod keys;
mod ownership;
mod random_faults;
mod rebuild;
mod snapshot_times;
mod staging;
mod support;
mod values;
mod writes;
