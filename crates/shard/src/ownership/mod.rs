//! Gives the objects under one storage prefix a single owning cluster.
//!
//! The owner is the cluster in the highest-numbered record `owners/NUMBER`. Records are created
//! conditionally and never deleted, so creating the next one is a compare-and-swap. The owner
//! then confirms its record with a claim (`claims`).
//!
//! Invariant: a cluster deletes no object that its successor adopts, whatever the timing. A sweep
//! stores its checkpoint, then reads the owner, then deletes. A successor creates its record, then
//! reads the newest checkpoint. So the sweep sees the successor, or the successor sees a checkpoint
//! that does not refer to the swept objects.

mod claims;
mod deferral;
mod metadata;
mod starts;
mod takeover;

use std::{
    collections::BTreeSet,
    fmt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

pub(crate) use claims::Claimable;
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use lazypage_core::{Error, Result, UploadPriority, bail, error};
use lazypage_layers::{ObjectId, PendingPuts, create_object};
pub use metadata::ClusterMetadata;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use takeover::Takeover;
use tokio::{
    sync::{OnceCell, SetOnce},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    StoredRevocations,
    checkpoint::{CheckpointId, convert_storage_error},
    faults::FaultTracker,
    format::{append_value, decode_value, split_version},
    naming::extract_generation,
};

const RECORD_VERSION: u8 = 1;
const FORMAT_NAME: &str = "owner record";
/// The object of [`Ownership::probe_put`]. All nodes store the same content.
const PUT_PROBE_PATH: &str = "owners/put-probe";
/// How often each node reads the owner and answers challenges.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How often each node checks that object storage answers. It is well below the time for which a
/// failed leader waits, so that its followers notice a shared outage first.
const PROBE_INTERVAL: Duration = Duration::from_millis(1500);
/// How long a probe that has timed out still waits for its answer.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(55);
/// The poll interval until object storage has answered once.
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a takeover waits for a running owner's answer.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(6);
/// A poll that takes longer counts as failed.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// The first generation is below this, which leaves room for as many rebuilds.
const FIRST_GENERATION_LIMIT: u128 = 1 << 22;

/// The random id that a cluster keeps for life.
pub type ClusterId = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct OwnerRecord {
    number: u32,
    cluster_id: ClusterId,
    /// Above the generation of every earlier owner and of every object that existed before.
    generation: u32,
    shard_count: u32,
}

impl OwnerRecord {
    /// Returns whether the storage had objects but no owner before, as release 0.1.0 leaves it.
    /// On empty storage, release 0.2.0 began with generation 0.
    fn follows_first_release(self) -> bool {
        self.number == 0
            && ![0, derive_first_generation(self.cluster_id)].contains(&self.generation)
    }
}

fn get_record_path(number: u32) -> Path {
    format!("owners/{number:08x}").into()
}

fn get_answer_path(challenge: &Path) -> Path {
    format!("owners/answers/{}", challenge.filename().unwrap_or_default()).into()
}

fn parse_record_number(path: &Path) -> Option<u32> {
    u32::from_str_radix(path.as_ref().strip_prefix("owners/")?, 16).ok()
}

/// With a random start, unrelated clusters do not take each other's objects for their own.
fn derive_first_generation(cluster_id: ClusterId) -> u32 {
    (u128::from_be_bytes(cluster_id) % FIRST_GENERATION_LIMIT) as u32
}

fn create_foreign_error() -> Error {
    error!(
        InvalidArgument,
        "the object storage belongs to another cluster; give this cluster a prefix of its own, or \
         run `lazypage cluster rebuild` if the other one is lost"
    )
}

fn create_superseded_error() -> Error {
    error!(
        Unavailable,
        "another cluster has taken over this cluster's object storage; stop this one"
    )
}

/// A node's view of who owns its object storage, and of whether that storage answers. Clones share
/// it.
#[derive(Clone)]
pub struct Ownership(Arc<Shared>);

struct Shared {
    store: Arc<dyn ObjectStore>,
    shard_count: u32,
    cluster_id: SetOnce<ClusterId>,
    metadata: SetOnce<Arc<dyn ClusterMetadata>>,
    /// The result of this process's first read of the owner.
    first_owner: OnceLock<Option<OwnerRecord>>,
    start: Mutex<starts::StartState>,
    /// Lets the shards of a node share one confirmation of its start.
    start_lock: tokio::sync::Mutex<()>,
    writer_confirmation: OnceCell<()>,
    revocations: StoredRevocations,
    /// The highest-numbered record that this node has read.
    owner: Mutex<Option<OwnerRecord>>,
    /// Lets the shards of a node share one claim, and holds the one that this process has created.
    claim_lock: tokio::sync::Mutex<Option<Path>>,
    /// Whether this process may have voted for its own claim, which must then never be deleted.
    has_proposed_claim: AtomicBool,
    has_found_claim: AtomicBool,
    /// The cluster's claim, if a read has not found it.
    missing_claim: OnceLock<String>,
    /// Whether another cluster was the owner after this one had chosen its claim.
    is_superseded: AtomicBool,
    probe: Mutex<FaultTracker>,
    unanswered_probe_time: Mutex<Option<Instant>>,
    /// When a probe last succeeded after its [`POLL_TIMEOUT`].
    late_answer_time: Mutex<Option<Instant>>,
    pending_puts: PendingPuts<Path>,
}

impl fmt::Debug for Ownership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Ownership").field(&*self.0.owner.lock()).finish()
    }
}

impl Ownership {
    /// Creates the view. Its claims wait until [`Self::run_monitor`] runs.
    pub fn new(store: Arc<dyn ObjectStore>, shard_count: u32) -> Self {
        Self(Arc::new(Shared {
            revocations: StoredRevocations::new(store.clone()),
            store,
            shard_count,
            cluster_id: SetOnce::new(),
            metadata: SetOnce::new(),
            first_owner: OnceLock::new(),
            start: Mutex::default(),
            start_lock: Default::default(),
            writer_confirmation: OnceCell::new(),
            owner: Mutex::default(),
            claim_lock: Default::default(),
            has_proposed_claim: AtomicBool::new(false),
            has_found_claim: AtomicBool::new(false),
            missing_claim: OnceLock::new(),
            is_superseded: AtomicBool::new(false),
            probe: Mutex::default(),
            unanswered_probe_time: Mutex::default(),
            late_answer_time: Mutex::default(),
            pending_puts: PendingPuts::default(),
        }))
    }

    /// Probes object storage, follows its owner and answers challenges, until it is dropped.
    pub async fn run_monitor(&self, metadata: Arc<dyn ClusterMetadata>) {
        _ = self.0.metadata.set(metadata.clone());
        if metadata.get_claim().is_some() {
            self.expect_approval();
        }
        let follow_owner = async {
            _ = self.0.cluster_id.set(metadata.get_cluster_id().await);
            loop {
                // `lazypage store` cannot list for a while after one store has died.
                _ = timeout(POLL_TIMEOUT, self.answer_challenges()).await;
                sleep(POLL_INTERVAL).await;
            }
        };
        // A node that leads no shard must be accepted too, so that it answers start requests.
        let confirm_start = async {
            let mut proposed_claims = BTreeSet::new();
            while self.confirm_start().await.is_err() && self.check_copy_fence().is_ok() {
                sleep(STARTUP_POLL_INTERVAL).await;
                match (self.0.first_owner.get(), metadata.get_claim()) {
                    (None, _) => {}
                    (_, None) => claims::wait_for_other_votes(&*metadata, proposed_claims).await,
                    (_, Some(_)) => sleep(POLL_INTERVAL).await,
                }
                proposed_claims = metadata.list_proposed_claims();
            }
        };
        tokio::join!(follow_owner, confirm_start, self.run_probe_loop());
    }

    /// A probe starts even while earlier ones wait, so all nodes notice the end of an outage within
    /// [`PROBE_INTERVAL`].
    async fn run_probe_loop(&self) {
        let (mut probes, mut next_time, mut has_succeeded) =
            (FuturesUnordered::new(), Instant::now(), false);
        loop {
            tokio::select! {
                biased;
                Some(has_passed) = probes.next() => {
                    if has_passed {
                        (*self.0.unanswered_probe_time.lock(), has_succeeded) = (None, true);
                        probes.clear();
                    } else if !has_succeeded {
                        next_time = next_time.min(Instant::now() + STARTUP_POLL_INTERVAL);
                    }
                }
                () = sleep_until(next_time) => {
                    self.0.unanswered_probe_time.lock().get_or_insert_with(Instant::now);
                    probes.push(self.probe_storage());
                    next_time = Instant::now() + PROBE_INTERVAL;
                }
            }
        }
    }

    /// Records the result of one read, and returns whether it has succeeded in time.
    async fn probe_storage(&self) -> bool {
        let mut read = std::pin::pin!(async {
            match self.0.store.get(&get_record_path(0)).await {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(cause) => Err(convert_storage_error(cause)),
            }
        });
        if let Ok(result) = timeout(POLL_TIMEOUT, &mut read).await {
            self.0.probe.lock().record_result(&result);
            return result.is_ok();
        }
        let error =
            error!(Unavailable, "object storage did not answer a read within {POLL_TIMEOUT:?}");
        self.0.probe.lock().record_result(&Result::<()>::Err(error));
        if let Ok(Ok(())) = timeout(LATE_ANSWER_TIMEOUT, read).await {
            *self.0.late_answer_time.lock() = Some(Instant::now());
        }
        false
    }

    /// Fails unless object storage is this cluster's, and accepts a put from this node. The put is
    /// conditional, so only the first one stores an object; S3 checks the permission before the condition.
    pub async fn probe_put(&self) -> Result<()> {
        self.check_fence()?;
        if !self.has_found_claim() {
            bail!(Unavailable, "this node has not found its cluster's claim");
        }
        let (path, content) = (PUT_PROBE_PATH.into(), vec![RECORD_VERSION].into());
        let put = create_object(&*self.0.store, &path, content, UploadPriority::Normal);
        put.await.map_err(convert_storage_error)
    }

    /// Returns whether object storage is slow, but has recently answered a probe.
    pub(crate) fn has_late_answer(&self) -> bool {
        self.0.late_answer_time.lock().is_some_and(|time| time.elapsed() < POLL_TIMEOUT * 2)
    }

    /// Returns the time since the start of the first probe after the last one that succeeded.
    pub fn get_probe_delay(&self) -> Duration {
        self.0.unanswered_probe_time.lock().map(|time| time.elapsed()).unwrap_or_default()
    }

    /// Returns why this node cannot read from object storage, once that has lasted a few seconds.
    pub fn get_read_fault(&self) -> Option<Error> {
        self.0.probe.lock().get_lasting_fault()
    }

    /// Lists the records and markers whose puts are overdue.
    pub(crate) fn list_overdue_puts(&self) -> Vec<Path> {
        self.0.pending_puts.list_overdue_puts()
    }

    /// Fails once this node knows that it must not serve from its object storage: that is not its
    /// cluster's, or a later cluster or a copy of this one has taken it over.
    pub fn check_fence(&self) -> Result<()> {
        self.check_copy_fence()?;
        if let Some(claim) = self.0.missing_claim.get()
            && !self.0.has_found_claim.load(Relaxed)
        {
            return Err(claims::create_other_storage_error(claim));
        }
        if self.0.is_superseded.load(Relaxed) {
            return Err(create_superseded_error());
        }
        self.0.metadata.get().map_or(Ok(()), |metadata| metadata.check_storage_address())
    }

    /// Returns whether this process has found its cluster's claim in the storage.
    pub fn has_found_claim(&self) -> bool {
        self.0.has_found_claim.load(Relaxed)
    }

    /// Fails if another cluster with `generation` or a later one was the owner at the last poll. This
    /// fences a cluster of an earlier release, which has no claim.
    pub(crate) fn check_generation(&self, generation: u32) -> Result<()> {
        match self.0.owner.lock().zip(self.0.cluster_id.get()) {
            Some((owner, id)) if owner.cluster_id != *id && owner.generation >= generation => {
                Err(create_superseded_error())
            }
            _ => Ok(()),
        }
    }

    /// Returns the generation of this cluster, which owns the storage or did so at the last poll.
    /// It claims storage that has neither an owner nor an object.
    pub(crate) async fn acquire_generation(&self) -> Result<u32> {
        self.verify_claim(Claimable::IfEmpty).await?;
        let known_owner = *self.0.owner.lock();
        match known_owner {
            Some(owner) if self.check_owner(owner).await.is_ok() => Ok(owner.generation),
            _ => Ok(self.read_or_claim_owner(Claimable::Never).await?.generation),
        }
    }

    /// Returns whether this cluster got its `generation` on empty storage. Earlier releases used 0.
    pub(crate) async fn is_first_generation(&self, generation: u32) -> bool {
        generation == 0 || generation == derive_first_generation(self.get_cluster_id().await)
    }

    /// Waits until this node knows the id of its cluster.
    pub(crate) async fn get_cluster_id(&self) -> ClusterId {
        *self.0.cluster_id.wait().await
    }

    /// Fails unless this cluster owns the storage at some time after the call.
    pub(crate) async fn confirm_owner(&self) -> Result<()> {
        self.confirm_start().await?;
        let (owner, paths) = self.read_owner().await?;
        let owner = self.check_owner(owner.ok_or_else(create_foreign_error)?).await?;
        self.review_starts(owner, &paths).await?;
        self.check_location().await
    }

    /// Fails if this node may belong to a copy of its cluster that runs elsewhere.
    pub async fn check_location(&self) -> Result<()> {
        self.0.metadata.wait().await.check_location().await
    }

    /// Returns once this process may store checkpoints and revocations. A possible copy may not, since a
    /// rebuild would adopt them. An accepted start needs a listing and the metadata group, so one
    /// attempt at that suffices.
    pub(crate) async fn confirm_writer(&self) -> Result<()> {
        self.verify_claim(Claimable::Never).await?;
        let confirm = || async {
            self.check_location().await?;
            _ = timeout(CHALLENGE_TIMEOUT + POLL_TIMEOUT, self.confirm_start()).await;
            Result::<()>::Ok(())
        };
        self.0.writer_confirmation.get_or_try_init(confirm).await?;
        self.check_fence()
    }

    /// Fails unless this node's object storage is that of its cluster.
    pub async fn verify_storage(&self) -> Result<()> {
        self.verify_claim(Claimable::Never).await
    }

    /// Returns the revocations in object storage for a change. Fails unless the storage is this
    /// cluster's own.
    pub async fn acquire_revocations(&self) -> Result<&StoredRevocations> {
        self.confirm_writer().await?;
        Ok(&self.0.revocations)
    }

    /// Returns the revocations in object storage for reading.
    pub fn get_revocations(&self) -> &StoredRevocations {
        &self.0.revocations
    }

    /// Reads the owner now, and returns it with the paths under `owners/`.
    async fn read_owner(&self) -> Result<(Option<OwnerRecord>, BTreeSet<Path>)> {
        let claim = self.0.metadata.wait().await.get_claim();
        let paths = self.list_paths("owners").await?;
        // A cluster of release 0.1.0 has no id until its metadata group serves.
        let cluster_id =
            if paths.is_empty() { ClusterId::default() } else { *self.0.cluster_id.wait().await };
        let Some(path) = claims::select_owner_path(&paths, cluster_id, claim.as_deref()) else {
            self.0.first_owner.get_or_init(|| None);
            return Ok((None, paths));
        };
        let owner: OwnerRecord = self.read_record(&path).await?;
        if claim.is_some() && owner.cluster_id != cluster_id {
            self.0.is_superseded.store(true, Relaxed);
        }
        self.0.first_owner.get_or_init(|| Some(owner));
        let mut known_owner = self.0.owner.lock();
        if known_owner.is_none_or(|known| known.number <= owner.number) {
            *known_owner = Some(owner);
        }
        Ok((Some(owner), paths))
    }

    /// Brings the view up to date.
    pub(crate) async fn refresh_owner(&self) -> Result<()> {
        self.read_owner().await.map(drop)
    }

    async fn check_owner(&self, owner: OwnerRecord) -> Result<OwnerRecord> {
        let is_own = owner.cluster_id == *self.0.cluster_id.wait().await;
        is_own.then_some(owner).ok_or_else(create_foreign_error)
    }

    async fn read_or_claim_owner(&self, claimable: Claimable) -> Result<OwnerRecord> {
        if let Some(owner) = self.read_owner().await?.0 {
            return self.check_owner(owner).await;
        }
        if claimable == Claimable::Never {
            bail!(Unavailable, "the object storage has no owner record");
        }
        if claimable == Claimable::Always || !self.has_objects().await? {
            self.create_next_record(None).await?;
        }
        // The objects may be those of an owner that has appeared since the first read.
        self.check_owner(self.read_owner().await?.0.ok_or_else(create_foreign_error)?).await
    }

    async fn answer_challenges(&self) -> Result<()> {
        let is_accepted = self.is_accepted();
        let (Some(owner), paths) = self.read_owner().await? else { return Ok(()) };
        self.check_owner(owner).await?;
        self.check_fence()?;
        for challenge in paths.iter().filter(|it| it.as_ref().starts_with("owners/challenges/")) {
            let answer = get_answer_path(challenge);
            if !paths.contains(&answer) {
                self.create_marker(&answer).await?;
            }
        }
        if is_accepted {
            self.review_starts(owner, &paths).await?;
        }
        Ok(())
    }

    /// Succeeds also if another claim wins, so the caller reads the owner afterwards.
    async fn create_next_record(&self, previous: Option<OwnerRecord>) -> Result<()> {
        let (shard_count, mut generation) = (self.0.shard_count, previous.map(|it| it.generation));
        let layers = self.list_paths("layers").await?;
        for object in layers.iter().filter_map(ObjectId::from_path) {
            if object.shard >= shard_count {
                bail!(
                    InvalidArgument,
                    "the object storage has shard {}, but shard_count is {shard_count}",
                    object.shard
                );
            }
            generation = generation.max(Some(extract_generation(object.term)));
        }
        let checkpoints = self.list_paths("checkpoints").await?;
        let epochs = checkpoints.iter().filter_map(CheckpointId::parse_path).map(|id| id.epoch);
        let cluster_id = *self.0.cluster_id.wait().await;
        let generation = generation.max(epochs.map(extract_generation).max());
        let record = OwnerRecord {
            number: previous.map_or(0, |owner| owner.number + 1),
            cluster_id,
            generation: generation.map_or(derive_first_generation(cluster_id), |it| it + 1),
            shard_count,
        };
        match self.create_record(&get_record_path(record.number), &record).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            result => result.map_err(convert_storage_error),
        }
    }

    async fn create_record(
        &self,
        path: &Path,
        value: &(impl Serialize + Sync),
    ) -> object_store::Result<()> {
        let content = append_value(vec![RECORD_VERSION], value);
        let _put_guard = self.0.pending_puts.register_put(path.clone(), content.len());
        create_object(&*self.0.store, path, content.into(), UploadPriority::Normal).await
    }

    async fn read_record<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        let read = async { self.0.store.get(path).await?.bytes().await };
        let bytes = read.await.map_err(convert_storage_error)?;
        decode_value(FORMAT_NAME, split_version(FORMAT_NAME, RECORD_VERSION, &bytes)?.1)
    }

    async fn create_marker(&self, path: &Path) -> Result<()> {
        self.create_record(path, &()).await.map_err(convert_storage_error)
    }

    async fn has_objects(&self) -> Result<bool> {
        let listings = ["checkpoints", "layers"].map(|it| self.0.store.list(Some(&it.into())));
        let first_object = futures::stream::iter(listings).flatten().try_next().await;
        Ok(first_object.map_err(convert_storage_error)?.is_some())
    }

    async fn list_paths(&self, prefix: &str) -> Result<BTreeSet<Path>> {
        let paths = self.0.store.list(Some(&prefix.into())).map_ok(|meta| meta.location);
        paths.try_collect().await.map_err(convert_storage_error)
    }
}

/// Names hash to shards, so a rebuild needs the lost cluster's number of shards.
pub fn check_shard_count(lost_count: u32, own_count: u32) -> Result<()> {
    if lost_count != own_count {
        bail!(
            InvalidArgument,
            "the lost cluster had {lost_count} shards and this one has {own_count}; create it \
             with {lost_count}"
        );
    }
    Ok(())
}
