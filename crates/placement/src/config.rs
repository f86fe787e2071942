//! Settings of the placement service.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Settings of the placement service.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementConfig {
    /// The interval between a node's heartbeats. It bounds the delay of a revocation.
    #[serde(with = "humantime_serde")]
    pub heartbeat_interval: Duration,
    /// How long a voter is silent before its group's leader demotes it to a learner.
    #[serde(with = "humantime_serde")]
    pub demotion_timeout: Duration,
    /// How long a node is silent before its replicas are moved to other nodes.
    #[serde(with = "humantime_serde")]
    pub dead_node_timeout: Duration,
    /// Whether leadership moves away from busy nodes.
    pub balance_load: bool,
}

impl Default for PlacementConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(500),
            demotion_timeout: Duration::from_secs(5),
            dead_node_timeout: Duration::from_secs(30),
            balance_load: true,
        }
    }
}

impl PlacementConfig {
    pub(crate) fn get_liveness_timeout(&self) -> Duration {
        self.heartbeat_interval * 6
    }
}
