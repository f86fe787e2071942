//! Markers outside the nodes' disks, which say that a membership may have been replaced.
//!
//! A recovery asks the voters of the newest membership that it knows. That reveals a later
//! membership only if two of those voters have stored it. Two changes lack this property: a sole
//! voter adds others, and an operator replaces one of two voters. Each first stores a marker, and
//! a recovery under such a membership looks for it. A forced replica also stores one for each
//! earlier era, since two voters that had demoted it would recover without it.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::entry::LogId;
use crate::era::get_era_end;
use crate::{BoxError, GroupId, NodeId};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Names the membership of a marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MarkerId {
    /// The group.
    pub group_id: GroupId,
    /// The term of the membership's entry. For a sole voter, the first term of its era.
    pub term: u64,
    /// The index of the membership's entry. For a sole voter, 0. For an era that a force has ended,
    /// `u64::MAX`.
    pub index: u64,
}

impl MarkerId {
    /// Returns whether the marker records the replacement of one of two voters.
    pub fn is_replacement(&self) -> bool {
        (1..u64::MAX).contains(&self.index)
    }
}

/// A replica's request to continue its last incarnation without the reports of all voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumptionClaim {
    /// The marker that a force of the group stores. It also names the group.
    pub era_end: MarkerId,
    /// The replica's node.
    pub node_id: NodeId,
    /// The incarnation to continue.
    pub incarnation: u64,
    /// Tells a repetition of this claim from the claim of another process.
    pub nonce: u64,
}

/// Durable storage for markers, which the loss or rollback of one node's disk does not change.
#[async_trait]
pub trait MarkerStore: Debug + Send + Sync + 'static {
    /// Stores a marker. It succeeds without effect if the marker exists.
    async fn store_marker(&self, id: MarkerId) -> Result<(), BoxError>;

    /// Returns whether a marker exists. It fails if that is not certain.
    async fn has_marker(&self, id: MarkerId) -> Result<bool, BoxError>;

    /// Like [`Self::has_marker`], but the result also holds if a disk of the storage is an older copy
    /// while another one is dead. It may therefore fail for as long as any is dead.
    async fn has_marker_on_any_disk(&self, id: MarkerId) -> Result<bool, BoxError> {
        self.has_marker(id).await
    }

    /// Stores `claim` and returns true, unless its `era_end` exists, or a claim for the same group,
    /// node and incarnation with another nonce. It must work while one failure domain is down.
    async fn claim_resumption(&self, claim: ResumptionClaim) -> Result<bool, BoxError>;

    /// Returns whether the groups may have grown under a release that stored no markers. Each
    /// leader then stores that of its era.
    fn may_lack_markers(&self) -> bool;
}

/// A request that is repeated until it succeeds or is dropped.
pub(crate) struct MarkerRequest<T> {
    result: Arc<OnceLock<T>>,
    _task: Option<AbortOnDropHandle<()>>,
}

impl<T> MarkerRequest<T> {
    pub fn get_result(&self) -> Option<&T> {
        self.result.get()
    }
}

/// The markers of one group. Requests run on the application's runtime, and each tick polls them.
pub(crate) struct Markers {
    group_id: GroupId,
    store: Option<Arc<dyn MarkerStore>>,
    runtime: Handle,
    writes: BTreeMap<LogId, MarkerRequest<()>>,
}

impl Markers {
    pub fn new(group_id: GroupId, store: Option<Arc<dyn MarkerStore>>, runtime: Handle) -> Self {
        Self { group_id, store, runtime, writes: BTreeMap::new() }
    }

    pub fn may_lack_markers(&self) -> bool {
        self.store.as_ref().is_some_and(|store| store.may_lack_markers())
    }

    pub fn start_load(&self, log_id: LogId) -> MarkerRequest<bool> {
        self.start_request(log_id, |store, id| async move { store.has_marker(id).await })
    }

    pub fn start_load_from_all_disks(&self, log_id: LogId) -> MarkerRequest<bool> {
        self.start_request(
            log_id,
            |store, id| async move { store.has_marker_on_any_disk(id).await },
        )
    }

    /// Claims the resumption of `incarnation` in the era of `term`. Without a store, it is refused.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub fn start_claim(&self, node_id: NodeId, incarnation: u64, term: u64) -> MarkerRequest<bool> {
        let nonce = rand::random();
        self.start_request(get_era_end(term), move |store, era_end| async move {
            store.claim_resumption(ResumptionClaim { era_end, node_id, incarnation, nonce }).await
        })
    }

    /// Returns whether the marker `log_id` is stored. The first call starts to store it.
    pub fn ensure_stored(&mut self, log_id: LogId) -> bool {
        if !self.writes.contains_key(&log_id) {
            let request =
                self.start_request(log_id, |store, id| async move { store.store_marker(id).await });
            self.writes.insert(log_id, request);
        }
        self.writes[&log_id].get_result().is_some()
    }

    /// Without a store, the result is the default value.
    fn start_request<T, Attempt>(
        &self,
        LogId { term, index }: LogId,
        start_attempt: impl Fn(Arc<dyn MarkerStore>, MarkerId) -> Attempt + Send + 'static,
    ) -> MarkerRequest<T>
    where
        T: Default + Send + Sync + 'static,
        Attempt: Future<Output = Result<T, BoxError>> + Send,
    {
        let Some(store) = self.store.clone() else {
            return MarkerRequest { result: Arc::new(T::default().into()), _task: None };
        };
        let (id, result) = (MarkerId { group_id: self.group_id, term, index }, Arc::default());
        let output = Arc::<OnceLock<T>>::clone(&result);
        let task = self.runtime.spawn(async move {
            for attempt_index in 0u64.. {
                match start_attempt(store.clone(), id).await {
                    Ok(value) => return drop(output.set(value)),
                    Err(error) if attempt_index == 0 => {
                        tracing::info!(?id, %error, "cannot access a membership marker; retrying");
                    }
                    Err(_) => {}
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        });
        MarkerRequest { result, _task: Some(AbortOnDropHandle::new(task)) }
    }
}
