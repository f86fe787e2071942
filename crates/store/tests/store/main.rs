//! Tests of object storage, with real stores and disks on loopback.

mod conformance;
mod faults;
#[cfg(target_os = "linux")]
mod pacing;
mod proxy;
mod readiness;
mod rebalancing;
mod seaweedfs;
mod set_identity;
mod support;
mod zones;
