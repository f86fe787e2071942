//! Describes clusters, and runs one on loopback as real `lazypage node` and `lazypage store`
//! processes: for `lazypage cluster`, for tests and for the simulator.
//!
//! ```no_run
//! use lazypage_cluster::{ClusterOptions, LocalCluster};
//!
//! let cluster = LocalCluster::create_temporary(ClusterOptions::for_tests())?;
//! cluster.edit_node_configs(|config| config.tuning.memory_cache_bytes = 1 << 20)?;
//! cluster.start_all()?;
//! cluster.kill_process("node1")?;
//! cluster.start_process("node1")?;
//! # anyhow::Ok(())
//! ```

mod control;
mod credentials;
mod deployment;
mod health;
mod layout;
mod local;
mod options;
mod ports;
mod process;

pub use control::ProcessStatus;
pub use credentials::{AdminSettings, build_claims, issue_token, write_admin_config};
pub use deployment::{Deployment, Machine, Role, read_toml_file};
pub use layout::Layout;
pub use lazypage_node::{NodeConfig, TestHooks, Tuning};
pub use lazypage_store::{ObjectStorageConfig, S3Config, StoreConfig, StoreTuning};
pub use local::{LocalCluster, bootstrap_node, find_lazypage_binary};
pub use options::ClusterOptions;
