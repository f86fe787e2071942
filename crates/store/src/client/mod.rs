//! The client of `lazypage store`. It writes the copies itself, so no store forwards anything.

mod adapter;
mod read;
mod write;

use std::fmt;
use std::sync::Arc;

use futures::future::join_all;
use lazypage_core::{Result, bail};
use lazypage_transport::keys::PeerIdentity;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::membership::{ACKNOWLEDGED_COPY_COUNT, Member, Membership};
use crate::topology::Topology;
use crate::{StoreAddress, StoreState, StoreStatus};

/// Implements [`object_store::ObjectStore`] on a set of stores, and administers that set.
///
/// Objects are immutable: a put of an existing name succeeds if the content is the same, and
/// otherwise fails with `AlreadyExists`. Conditional and multipart puts are not supported.
#[derive(Clone)]
pub struct StoreClient {
    topology: Arc<Topology>,
    paced_put_permits: Arc<Semaphore>,
}

/// One store that is not removed.
#[derive(Clone, Debug, Serialize)]
pub struct StoreReport {
    /// The name in its configuration.
    pub name: String,
    /// The address at which this client contacts it.
    pub address: String,
    /// Its role in the membership.
    pub state: StoreState,
    /// `None` if it did not answer.
    pub status: Option<StoreStatus>,
}

impl StoreReport {
    /// Whether it is draining, and each of its objects has all its copies on other stores.
    pub fn is_drained(&self) -> bool {
        let is_confirmed = |status: &StoreStatus| status.unconfirmed_object_count == Some(0);
        self.state == StoreState::Draining && self.status.as_ref().is_some_and(is_confirmed)
    }
}

impl StoreClient {
    /// Creates a client on the current tokio runtime. `stores` need not list every store.
    pub fn new(stores: &[StoreAddress], identity: &PeerIdentity) -> Result<Self> {
        Ok(Self {
            topology: Topology::start(stores, identity, None)?,
            paced_put_permits: Arc::new(Semaphore::new(write::MAX_PACED_PUT_COUNT)),
        })
    }

    /// From the next gossip on, reads the copies of the stores on this machine from their files.
    pub fn enable_local_reads(&self) {
        self.topology.reads_local_files.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Asks every store for its status.
    pub async fn list_stores(&self) -> Result<Vec<StoreReport>> {
        self.topology.refresh_membership().await?;
        // Each store first learns the recorded states, so that its status refers to them.
        let mut changes = self.topology.get_membership();
        changes.0.retain(|_, member| member.version > 0);
        let changes = &changes;
        let reports = self.topology.list_stores().into_iter().map(async |(store, state)| {
            let status = self.topology.exchange_gossip(&store, changes.clone()).await.ok();
            StoreReport { name: store.name.clone(), address: store.address.clone(), state, status }
        });
        Ok(join_all(reports).await)
    }

    /// Drains, removes or reactivates the store `name`. A store joins by starting.
    ///
    /// Removal is refused while the store is reachable and not drained, and no change may leave
    /// fewer than two active stores.
    pub async fn set_store_state(&self, name: &str, state: StoreState) -> Result<()> {
        let reports = self.list_stores().await?;
        let Some(member) = self.topology.get_membership().0.remove(name) else {
            bail!(InvalidArgument, "no store has the name {name:?}");
        };
        let is_other_active =
            |report: &&StoreReport| report.name != name && report.state == StoreState::Active;
        let remaining_count = reports.iter().filter(is_other_active).count();
        if state != StoreState::Active && remaining_count < ACKNOWLEDGED_COPY_COUNT {
            bail!(
                InvalidArgument,
                "only {remaining_count} active stores would remain; add a store first"
            );
        }
        let holds_needed_copies = |report: &StoreReport| {
            report.name == name && report.status.is_some() && !report.is_drained()
        };
        if state == StoreState::Removed && reports.iter().any(holds_needed_copies) {
            bail!(InvalidArgument, "store {name:?} is running and not drained; drain it first");
        }

        let member = Member { version: member.version + 1, state, ..member };
        let change = Membership([(name.to_owned(), member)].into());
        let stores = self.topology.list_stores();
        let updates =
            stores.iter().map(|store| self.topology.exchange_gossip(&store.0, change.clone()));
        let results = join_all(updates).await;
        if results.iter().flatten().count() < ACKNOWLEDGED_COPY_COUNT.min(stores.len()) {
            bail!(Unavailable, "fewer than two stores have recorded the change; repeat it");
        }
        Ok(())
    }
}

impl fmt::Debug for StoreClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for StoreClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("lazypage store")
    }
}
