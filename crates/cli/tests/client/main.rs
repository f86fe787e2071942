//! The Rust client against a running cluster, with faults injected between the two.

mod admin_duplicates;
mod concurrent_writes;
mod conflicts;
mod copies;
mod default_mode;
mod faults;
mod file_faults;
mod forced_writes;
mod link;
mod manual;
mod outbox;
mod pages;
mod pool;
mod reads;
mod reruns;
mod reservations;
mod retention;
mod rowids;
mod settings;
mod supplied_ids;
mod support;
mod unknown_outcomes;
mod uploads;
mod watches;
mod write_window;
mod writes;
