//! Tests of object storage, with real stores and disks on loopback.

mod conformance;
mod faults;
mod proxy;
mod rebalancing;
mod seaweedfs;
mod support;
