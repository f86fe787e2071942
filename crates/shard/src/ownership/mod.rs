//! Gives the objects under one storage prefix a single owning cluster.
//!
//! The owner is the cluster in the highest-numbered record `owners/NUMBER`. Records are created
//! conditionally and never deleted, so creating the next one is a compare-and-swap.
//!
//! Invariant: a cluster deletes no object that its successor adopts, whatever the timing. A sweep
//! stores its checkpoint, then reads the owner, then deletes. A successor creates its record, then
//! reads the newest checkpoint. So the sweep sees the successor, or the successor sees a checkpoint
//! that does not refer to the swept objects.
//!
//! A running owner answers each *challenge* object, so that a takeover of it needs `force`.

mod starts;

use std::{
    collections::BTreeSet,
    fmt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use lazypage_core::{Error, Result, UploadPriority, bail, error};
use lazypage_layers::{ObjectId, create_object};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
pub use starts::ClusterMetadata;
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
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
/// How often each node reads the owner and answers challenges.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The poll interval until object storage has answered once.
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a takeover waits for a running owner's answer.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(6);
/// A poll that takes longer counts as failed.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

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

fn get_record_path(number: u32) -> Path {
    format!("owners/{number:08x}").into()
}

fn get_answer_path(challenge: &Path) -> Path {
    format!("owners/answers/{}", challenge.filename().unwrap_or_default()).into()
}

fn parse_record_number(path: &Path) -> Option<u32> {
    u32::from_str_radix(path.as_ref().strip_prefix("owners/")?, 16).ok()
}

fn create_foreign_error() -> Error {
    error!(
        InvalidArgument,
        "the object storage belongs to another cluster; give this cluster a prefix of its own, or \
         run `lazypage cluster rebuild` if the other one is lost"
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
    revocations: StoredRevocations,
    /// The highest-numbered record that this node has read.
    owner: Mutex<Option<OwnerRecord>>,
    /// Lets the shards of a node share one claim.
    claim_lock: tokio::sync::Mutex<()>,
    probe: Mutex<FaultTracker>,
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
            owner: Mutex::default(),
            claim_lock: Default::default(),
            probe: Mutex::default(),
        }))
    }

    /// Probes object storage, follows its owner and answers challenges, until it is dropped.
    pub async fn run_monitor(&self, metadata: Arc<dyn ClusterMetadata>) {
        _ = self.0.metadata.set(metadata.clone());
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
            while self.confirm_start().await.is_err() && self.check_copy_fence().is_ok() {
                let has_read_owner = self.0.first_owner.get().is_some();
                sleep(if has_read_owner { POLL_INTERVAL } else { STARTUP_POLL_INTERVAL }).await;
            }
        };
        tokio::join!(follow_owner, confirm_start, self.run_probe_loop());
    }

    async fn run_probe_loop(&self) {
        let mut has_succeeded = false;
        loop {
            let result = match timeout(POLL_TIMEOUT, self.0.store.get(&get_record_path(0))).await {
                Ok(Ok(_) | Err(object_store::Error::NotFound { .. })) => Ok(()),
                Ok(Err(cause)) => Err(convert_storage_error(cause)),
                Err(_) => Err(error!(
                    Unavailable,
                    "object storage did not answer a read within {POLL_TIMEOUT:?}"
                )),
            };
            self.0.probe.lock().record_result(&result);
            has_succeeded |= result.is_ok();
            sleep(if has_succeeded { POLL_INTERVAL } else { STARTUP_POLL_INTERVAL }).await;
        }
    }

    /// Returns why this node cannot read from object storage, once that has lasted a few seconds.
    pub fn get_read_fault(&self) -> Option<Error> {
        self.0.probe.lock().get_lasting_fault()
    }

    /// Returns the generation of the owner, if it was another cluster at the last poll.
    pub(crate) fn get_foreign_generation(&self) -> Option<u32> {
        let (owner, cluster_id) = ((*self.0.owner.lock())?, *self.0.cluster_id.get()?);
        (owner.cluster_id != cluster_id).then_some(owner.generation)
    }

    /// Returns the generation of this cluster, which owns the storage or did so at the last poll.
    /// It claims storage that has neither an owner nor an object.
    pub(crate) async fn acquire_generation(&self) -> Result<u32> {
        let _claim_guard = self.0.claim_lock.lock().await;
        let known_owner = *self.0.owner.lock();
        match known_owner {
            Some(owner) => self.check_owner(owner).await,
            None => self.read_or_claim_owner(false).await,
        }
    }

    /// Fails unless this cluster owns the storage at some time after the call. Only a shard that
    /// has a generation may call it: storage without an owner was then written by this cluster
    /// under release 0.1.0, and is claimed.
    pub(crate) async fn confirm_owner(&self) -> Result<()> {
        self.confirm_writer().await?;
        let (owner, paths) = self.read_owner().await?;
        let owner = owner.ok_or_else(create_foreign_error)?;
        self.check_owner(owner).await?;
        self.review_starts(owner, &paths).await
    }

    /// Returns once this process may store checkpoints. After the first success it makes no
    /// request. The condition of [`Self::confirm_owner`] applies.
    pub(crate) async fn confirm_writer(&self) -> Result<()> {
        if self.0.owner.lock().is_none() {
            self.read_or_claim_owner(true).await?;
        }
        self.confirm_start().await
    }

    /// Returns the revocations in object storage for a change. Fails unless the storage is this
    /// cluster's own.
    pub async fn acquire_revocations(&self) -> Result<&StoredRevocations> {
        self.acquire_generation().await?;
        self.confirm_start().await?;
        Ok(&self.0.revocations)
    }

    /// Returns the revocations in object storage for reading.
    pub fn get_revocations(&self) -> &StoredRevocations {
        &self.0.revocations
    }

    /// Reads the owner now, and returns it with the paths under `owners/`.
    async fn read_owner(&self) -> Result<(Option<OwnerRecord>, BTreeSet<Path>)> {
        let paths = self.list_paths("owners").await?;
        let Some(number) = paths.iter().filter_map(parse_record_number).max() else {
            self.0.first_owner.get_or_init(|| None);
            return Ok((None, paths));
        };
        let object = self.0.store.get(&get_record_path(number)).await;
        let bytes = object.map_err(convert_storage_error)?.bytes().await;
        let bytes = bytes.map_err(convert_storage_error)?;
        let owner: OwnerRecord =
            decode_value(FORMAT_NAME, split_version(FORMAT_NAME, RECORD_VERSION, &bytes)?.1)?;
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

    async fn check_owner(&self, owner: OwnerRecord) -> Result<u32> {
        let is_own = owner.cluster_id == *self.0.cluster_id.wait().await;
        is_own.then_some(owner.generation).ok_or_else(create_foreign_error)
    }

    async fn read_or_claim_owner(&self, may_adopt_objects: bool) -> Result<u32> {
        if let Some(owner) = self.read_owner().await?.0 {
            return self.check_owner(owner).await;
        }
        if may_adopt_objects || !self.has_objects().await? {
            self.create_next_record(None).await?;
        }
        // The objects may be those of an owner that has appeared since the first read.
        self.check_owner(self.read_owner().await?.0.ok_or_else(create_foreign_error)?).await
    }

    async fn answer_challenges(&self) -> Result<()> {
        let is_accepted = self.is_accepted();
        let (Some(owner), paths) = self.read_owner().await? else { return Ok(()) };
        self.check_owner(owner).await?;
        self.check_copy_fence()?;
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

    /// Makes this cluster the owner, which fences the previous one. Without `force`, it first
    /// waits a few seconds, and fails if the previous owner turns out to be running.
    pub async fn take_over_storage(&self, force: bool) -> Result<()> {
        let previous = self.read_owner().await?.0;
        match previous {
            Some(owner) if self.check_owner(owner).await.is_ok() => return Ok(()),
            Some(owner) => check_shard_count(owner.shard_count, self.0.shard_count)?,
            None => {}
        }
        if !force && self.detect_running_owner().await? {
            bail!(
                InvalidArgument,
                "the cluster that owns the object storage is running; stop it, or pass --force to \
                 fence it and lose its latest commits; --dry-run tests a rebuild without effect"
            );
        }
        self.create_next_record(previous).await?;
        self.check_owner(self.read_owner().await?.0.ok_or_else(create_foreign_error)?).await?;
        tracing::warn!(force, "this cluster has taken over the object storage");
        Ok(())
    }

    /// A cluster of release 0.1.0 answers no challenge, so a new checkpoint counts as an answer.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    async fn detect_running_owner(&self) -> Result<bool> {
        let checkpoints = self.list_paths("checkpoints").await?;
        let challenge = Path::from(format!("owners/challenges/{:032x}", rand::random::<u128>()));
        let answer = get_answer_path(&challenge);
        self.create_marker(&challenge).await?;
        sleep(CHALLENGE_TIMEOUT).await;
        let is_running = self.list_paths("owners").await?.contains(&answer)
            || !self.list_paths("checkpoints").await?.is_subset(&checkpoints);
        for path in [challenge, answer] {
            // A marker that remains has no effect.
            _ = self.0.store.delete(&path).await;
        }
        Ok(is_running)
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
        let record = OwnerRecord {
            number: previous.map_or(0, |owner| owner.number + 1),
            cluster_id: *self.0.cluster_id.wait().await,
            generation: generation.max(epochs.map(extract_generation).max()).map_or(0, |it| it + 1),
            shard_count,
        };
        let (path, content) =
            (get_record_path(record.number), append_value(vec![RECORD_VERSION], &record));
        match create_object(&*self.0.store, &path, content.into(), UploadPriority::Normal).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            result => result.map_err(convert_storage_error),
        }
    }

    async fn create_marker(&self, path: &Path) -> Result<()> {
        let content = Bytes::from_static(&[RECORD_VERSION]);
        let result = create_object(&*self.0.store, path, content, UploadPriority::Normal).await;
        result.map_err(convert_storage_error)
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
pub(crate) fn check_shard_count(lost_count: u32, own_count: u32) -> Result<()> {
    if lost_count != own_count {
        bail!(
            InvalidArgument,
            "the lost cluster had {lost_count} shards and this one has {own_count}; create it \
             with {lost_count}"
        );
    }
    Ok(())
}
