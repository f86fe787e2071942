//! The client of `lazypage store`. It writes the copies itself, so no store forwards anything.

mod adapter;
mod read;
mod write;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use itertools::Itertools;
use lazypage_core::zones::MIN_ZONE_COUNT;
use lazypage_core::{Result, bail};
use lazypage_transport::keys::PeerIdentity;
use serde::Serialize;
use tokio::sync::Semaphore;

pub use self::read::AbsenceRule;
use crate::membership::{Member, Membership};
use crate::ranking::{ACKNOWLEDGED_COPY_COUNT, COPY_COUNT, RankedStore, count_domains};
use crate::topology::{GOSSIP_TIMEOUT, StoreHandle, Topology};
use crate::{StoreAddress, StoreSetId, StoreState, StoreStatus};

/// How long a listing of the stores waits for the first reply of any store.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_RETRY_DELAY: Duration = Duration::from_millis(100);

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
    /// The zone that it last announced.
    pub zone: Option<String>,
    /// Whether it has found each of its objects outside `zone`, since it joined that zone.
    pub is_zone_verified: bool,
    /// Its role in the membership.
    pub state: StoreState,
    /// `None` if it did not answer.
    pub status: Option<StoreStatus>,
}

/// Counts the failure domains of the active stores that satisfy `predicate`.
fn count_active_domains(
    reports: &[StoreReport],
    predicate: impl Fn(&StoreReport) -> bool,
) -> usize {
    let active =
        reports.iter().filter(|report| report.state == StoreState::Active && predicate(report));
    count_domains(&Vec::from_iter(active.map(|report| (&*report.name, report.zone.as_deref()))))
}

impl StoreClient {
    /// Creates a client on the current tokio runtime. `stores` need not list every store.
    pub fn new(stores: &[StoreAddress], identity: &PeerIdentity) -> Result<Self> {
        Ok(Self {
            topology: Topology::start(stores, identity, None, None)?,
            paced_put_permits: Arc::new(Semaphore::new(write::MAX_PACED_PUT_COUNT)),
        })
    }

    /// From the next gossip on, reads the copies of the stores on this machine from their files.
    pub fn enable_local_reads(&self) {
        self.topology.reads_local_files.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    /// Returns the id of the set of stores, if it has one and that is known.
    pub fn get_set_id(&self) -> Option<StoreSetId> {
        self.topology.set_identity.get_id()
    }

    /// Refuses the stores of any set but `set_id` from now on. A store without an id joins it.
    pub fn require_set_id(&self, set_id: StoreSetId) {
        self.topology.require_set_id(set_id);
    }

    /// Sends the id of [`Self::require_set_id`] to every store, which saves it before it answers.
    /// Fails unless as many stores answer as a put needs.
    pub async fn distribute_set_id(&self) -> Result<()> {
        let reports = self.list_stores().await?;
        let answer_count = reports.iter().filter(|report| report.status.is_some()).count();
        if answer_count < ACKNOWLEDGED_COPY_COUNT.min(reports.len()) {
            bail!(Unavailable, "only {answer_count} stores have saved the id of their set");
        }
        Ok(())
    }

    /// Also asks `stores` for the membership, unless some store has answered.
    pub fn add_seeds(&self, stores: &[StoreAddress]) {
        if !self.topology.has_heard_from_store() {
            self.topology.add_seeds(stores);
        }
    }

    /// Once a store has answered, lists those that are not removed. Each has the last reported
    /// [fingerprint](crate::read_directory_fingerprint) of its directory. It sends no request.
    pub fn list_known_stores(&self) -> Option<Vec<(StoreAddress, Option<u64>)>> {
        self.topology.has_heard_from_store().then(|| {
            Vec::from_iter(self.topology.list_stores().into_iter().map(|(store, _)| {
                let (name, address) = (store.name.clone(), store.address.clone());
                (StoreAddress { name, address }, store.get_directory_fingerprint())
            }))
        })
    }

    /// Returns whether active stores in enough failure domains for a put answered the last gossip.
    pub fn reaches_enough_stores(&self) -> bool {
        let stores = self.topology.list_active_stores();
        let count_stores = |is_counted: fn(&StoreHandle) -> bool| {
            stores.iter().filter(|it| is_counted(it)).map(|it| it.get_domain()).unique().count()
        };
        count_stores(StoreHandle::is_reachable)
            >= count_stores(|_| true).min(ACKNOWLEDGED_COPY_COUNT)
    }

    /// Returns the state of the store `name`, also if it is removed.
    pub async fn get_store_state(&self, name: &str) -> Result<Option<StoreState>> {
        self.list_stores().await.map(|_| self.topology.get_state(name))
    }

    /// Repeats a refresh that has timed out, as on an overloaded machine. Refused connections fail at once.
    async fn refresh_with_retries(&self) -> Result<()> {
        let start_time = Instant::now();
        loop {
            let result = self.topology.refresh_membership().await;
            if result.is_ok() || !(GOSSIP_TIMEOUT..REFRESH_TIMEOUT).contains(&start_time.elapsed())
            {
                return result;
            }
            tokio::time::sleep(REFRESH_RETRY_DELAY).await;
        }
    }

    /// Asks every store for its status.
    pub async fn list_stores(&self) -> Result<Vec<StoreReport>> {
        self.refresh_with_retries().await?;
        // Each store first learns the recorded states, so that its status refers to them.
        let mut changes = self.topology.get_membership();
        changes.members.retain(|_, member| member.version > 0);
        let changes = &changes;
        let reports = self.topology.list_stores().into_iter().map(async |(store, state)| {
            let status = self.topology.exchange_gossip(&store, changes.clone()).await.ok();
            (store, state, status)
        });
        let (reports, membership) = (join_all(reports).await, self.topology.get_membership());
        let reports = reports.into_iter().map(|(store, state, status)| {
            let entry = membership.zones.get(&store.name).cloned().unwrap_or_default();
            let (name, address) = (store.name.clone(), store.address.clone());
            let (zone, is_zone_verified) = (entry.zone, entry.is_verified);
            StoreReport { name, address, zone, is_zone_verified, state, status }
        });
        Ok(reports.collect())
    }

    /// Returns what the drain of the store `name` waits for, or `None` if it is complete.
    /// If concurrent drains have left too few active stores, it activates the store again, and fails.
    pub async fn check_drain(&self, name: &str) -> Result<Option<String>> {
        let reports = self.list_stores().await?;
        let active_count = count_active_domains(&reports, |_| true);
        if self.topology.get_state(name) == Some(StoreState::Active) {
            bail!(InvalidArgument, "store {name:?} has been activated during its drain");
        }
        if active_count < ACKNOWLEDGED_COPY_COUNT {
            self.set_store_state(name, StoreState::Active).await?;
            bail!(
                InvalidArgument,
                "another drain left {active_count} active stores; {name:?} is active again"
            );
        }
        Ok(self.describe_incomplete_drain(&reports, name))
    }

    /// No store can count an object whose copies are all on silent stores.
    fn check_silent_stores(&self, reports: &[StoreReport]) -> Result<()> {
        let silent = reports.iter().filter(|report| report.status.is_none());
        let names = Vec::from_iter(silent.map(|report| &report.name));
        let membership = self.topology.get_membership();
        let domains = names.iter().map(|name| membership.get_verified_domain(name)).unique();
        if domains.count() >= COPY_COUNT {
            bail!(
                Unavailable,
                "the stores {names:?} do not answer, and may hold all copies of an object; start \
                 them, on an empty directory if their disks are lost"
            );
        }
        Ok(())
    }

    /// The store `name` may be silent or have lost its copies, so its own count is not enough.
    /// Every other store must have found all its objects on their placements, since the drain began.
    fn describe_incomplete_drain(&self, reports: &[StoreReport], name: &str) -> Option<String> {
        match reports.iter().find(|report| report.name == name)?.state {
            StoreState::Draining => {}
            _ => return Some(format!("{name} is not draining")),
        }
        if let Err(error) = self.check_silent_stores(reports) {
            return Some(error.message);
        }
        let stores = self.topology.list_stores();
        let is_dead =
            |name| stores.iter().any(|it| it.0.name == name && self.topology.is_dead(&it.0));
        reports.iter().find_map(|report| {
            let other_name = report.name.as_str();
            match report.status.as_ref().map(|status| status.unconfirmed_object_count) {
                None if other_name == name || is_dead(other_name) => None,
                None => Some(format!("{other_name} does not answer")),
                Some(None) => Some(format!("{other_name} is checking its objects")),
                Some(Some(0)) => None,
                Some(Some(count)) => Some(format!("{count} objects of {other_name} lack a copy")),
            }
        })
    }

    /// Drains, removes or reactivates the store `name`. A store joins by starting.
    ///
    /// Removal is refused until the store is drained. No change may leave fewer than two active
    /// stores, and no drain fewer than three zones.
    pub async fn set_store_state(&self, name: &str, state: StoreState) -> Result<()> {
        let reports = self.list_stores().await?;
        let Some(member) = self.topology.get_membership().members.remove(name) else {
            bail!(InvalidArgument, "no store has the name {name:?}");
        };
        if state == StoreState::Draining {
            self.check_silent_stores(&reports)?;
        }
        let other_zone_count = count_active_domains(&reports, |report| report.name != name);
        if state != StoreState::Active
            && other_zone_count < count_active_domains(&reports, |_| true).min(MIN_ZONE_COUNT)
            && let Some(zone) = self.topology.get_membership().get_zone(name)
        {
            bail!(
                InvalidArgument,
                "without {name}, fewer than {MIN_ZONE_COUNT} zones would have an active store; first \
                 add a store in zone {zone:?} or in a new zone"
            );
        }
        // A store that falls silent during a drain only delays it.
        let remaining_count = count_active_domains(&reports, |report| {
            report.name != name && (report.status.is_some() || member.state != StoreState::Active)
        });
        if state != StoreState::Active && remaining_count < ACKNOWLEDGED_COPY_COUNT {
            bail!(
                InvalidArgument,
                "only {remaining_count} active, reachable stores would remain; add a store first"
            );
        }
        if state == StoreState::Removed
            && let Some(reason) = self.describe_incomplete_drain(&reports, name)
        {
            bail!(Unavailable, "store {name:?} is not drained: {reason}");
        }

        let member = Member { version: member.version + 1, state, ..member };
        let change = Membership::from_members([(name.to_owned(), member)]);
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
