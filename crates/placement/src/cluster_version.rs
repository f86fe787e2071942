//! The cluster version, which says which fields of commands and stored records may be written.
//!
//! Invariants:
//! - [`Topology::cluster_version`] never decreases.
//! - It is raised only while every node is live and reports that it supports the new version.
//! - A node that learns of a version above its own stops. It accepts no request from a peer that has
//!   such a version.
//!
//! A release sets a new field only once the topology has that release's cluster version. Until then,
//! everything that it writes is readable by the previous release, so a node can be rolled back.

use crate::{ClusterStatus, Error, Topology};

/// The highest cluster version that this release supports.
pub const MAX_CLUSTER_VERSION: u32 = 5;
/// The version of a cluster whose topology was written before there were cluster versions.
pub(crate) const FIRST_CLUSTER_VERSION: u32 = 4;

impl ClusterStatus {
    /// Fails if the cluster version cannot be raised to `version` now.
    pub(crate) fn check_version_support(&self, version: u32) -> Result<(), Error> {
        if version <= self.topology.cluster_version {
            return Ok(());
        }
        for (node_id, node) in &self.nodes {
            let reason = match node.max_cluster_version {
                _ if !node.is_live => "is not live; start or remove it".to_owned(),
                max_version if max_version < version => format!("supports only {max_version}"),
                _ => continue,
            };
            return Err(Error::Refused(format!(
                "cannot raise the cluster version to {version}: node {node_id} {reason}"
            )));
        }
        Ok(())
    }
}

impl Topology {
    /// Records `refusal` as the result of the change `change_id`, unless that change has a result.
    pub(crate) fn refuse_change(&mut self, change_id: u64, refusal: &Error) {
        if !self.recent_change_ids.contains_id(&change_id)
            && !self.refused_changes.contains_id(&change_id)
        {
            self.refused_changes.insert_id(change_id, refusal.to_string());
        }
    }
}
