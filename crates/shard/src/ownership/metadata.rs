//! What the ownership of object storage needs from the rest of the cluster.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use lazypage_core::Result;

use super::ClusterId;

/// The replicated metadata of the node's cluster. After a commit, the node's copy has every earlier
/// commit too.
#[async_trait]
pub trait ClusterMetadata: Send + Sync {
    /// Waits until the cluster has an id, and returns it.
    async fn get_cluster_id(&self) -> ClusterId;
    /// Returns the path of the claim that identifies the cluster's storage, once it is chosen.
    fn get_claim(&self) -> Option<String>;
    /// Lists the claims for which some node has voted.
    fn list_proposed_claims(&self) -> BTreeSet<String>;
    /// Commits that this node's storage has `claim`. The votes of a majority choose it.
    async fn vote_for_claim(&self, claim: String) -> Result<()>;
    /// Commits `start_ids`, which may be empty.
    async fn commit_start_ids(&self, start_ids: Vec<u64>) -> Result<()>;
    /// Returns whether this node knows that `start_id` was committed.
    fn contains_start_id(&self, start_id: u64) -> bool;
    /// Fails while this node's storage settings may lead to a copy of the cluster's objects.
    fn check_storage_address(&self) -> Result<()>;
    /// Fails if all nodes have new addresses or directories, as a copy of the cluster has, until an
    /// operator confirms them.
    async fn check_location(&self) -> Result<()>;
    /// Returns how often [`Self::commit_activation`] has taken effect.
    fn get_activation_count(&self) -> u64;
    /// Commits that deletes are deferred for `duration`, unless `activation_count` is outdated.
    async fn commit_deferral(&self, activation_count: u64, duration: Duration) -> Result<()>;
    /// Commits the end of the deferral, and increments the activation count.
    async fn commit_activation(&self) -> Result<()>;
    /// Returns the Unix time in milliseconds at which the deferral was expected to end when it began,
    /// unless it has ended.
    fn get_deferral_end_ms(&self) -> Option<u64>;
    /// Lists the peer addresses of the cluster's nodes.
    fn list_addresses(&self) -> BTreeSet<String>;
    /// Returns one of another cluster's peer `addresses` that accepts connections, and does not now
    /// belong to a node of this cluster.
    async fn find_listening_address(&self, addresses: BTreeSet<String>) -> Option<String>;
}
