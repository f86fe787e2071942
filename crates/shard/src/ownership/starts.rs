//! Tells a cluster from a copy of its nodes' disks, which has the same cluster id.
//!
//! Each node process commits a random *start id* to its cluster's metadata. A start id that is
//! absent from a node's current metadata therefore belongs to another copy. A process deletes no
//! object until it has created its `accepted` marker:
//!
//! 1. It commits the ids of the existing `accepted` markers, its predecessors, and creates `requested`.
//! 2. Each accepted process answers with `approved` if it knows the start id, and else `refused`.
//! 3. It creates `accepted` after an approval, or after [`CHALLENGE_TIMEOUT`] without an answer.
//!    In the second case it first defers deletes (`deferral`). After a refusal it is fenced.
//!
//! Invariant: a process is fenced once it lists an `accepted` marker whose id is not in its
//! metadata, and each sweep lists the markers. So at most one copy deletes objects,
//! whatever the timing. The answers only ensure that this is the copy that was running first.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lazypage_core::{Error, ErrorKind, Result, bail, error};
use object_store::{ObjectStoreExt, path::Path};
use tokio::time::{Instant, sleep};

use super::{
    CHALLENGE_TIMEOUT, Claimable, OwnerRecord, Ownership, POLL_INTERVAL,
    deferral::DEFERRAL_DURATION,
};
use crate::checkpoint::convert_storage_error;

const MARKER_PREFIX: &str = "owners/starts/";
const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Requests and answers are deleted once they have been listed for this long.
const MARKER_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Requested,
    Approved,
    Refused,
    Accepted,
}

impl Stage {
    const ALL: [Self; 4] = [Self::Requested, Self::Approved, Self::Refused, Self::Accepted];

    fn get_name(self) -> &'static str {
        ["requested", "approved", "refused", "accepted"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Marker {
    generation: u32,
    start_id: u64,
    stage: Stage,
}

impl Marker {
    fn to_path(self) -> Path {
        let Self { generation, start_id, stage } = self;
        format!("{MARKER_PREFIX}{generation:08x}-{start_id:016x}-{}", stage.get_name()).into()
    }

    fn parse_path(path: &Path) -> Option<Self> {
        let mut parts = path.as_ref().strip_prefix(MARKER_PREFIX)?.split('-');
        let generation = u32::from_str_radix(parts.next()?, 16).ok()?;
        let start_id = u64::from_str_radix(parts.next()?, 16).ok()?;
        let name = parts.next()?;
        let stage = Stage::ALL.into_iter().find(|stage| stage.get_name() == name)?;
        Some(Self { generation, start_id, stage })
    }

    fn with_stage(self, stage: Stage) -> Self {
        Self { stage, ..self }
    }
}

fn parse_markers(paths: &BTreeSet<Path>) -> BTreeSet<Marker> {
    paths.iter().filter_map(Marker::parse_path).collect()
}

fn is_unanswered_request(marker: &Marker, markers: &BTreeSet<Marker>) -> bool {
    marker.stage == Stage::Requested
        && Stage::ALL[1..].iter().all(|&stage| !markers.contains(&marker.with_stage(stage)))
}

/// What a process knows of its own start and of those of others.
#[derive(Debug, Default)]
pub(super) struct StartState {
    is_accepted: bool,
    is_fenced: bool,
    /// The id of the next request. Attempts share it until one has stored its request.
    start_id: Option<u64>,
    /// Its value at the first attempt. A later activation covers this start.
    activation_count: Option<u64>,
    /// The content of the `accepted` marker, which must be equal in every attempt.
    addresses: Option<BTreeSet<String>>,
    /// Until when [`Ownership::is_awaiting_approval`] holds.
    approval_deadline: Option<Instant>,
    /// The start ids that were found in the metadata, which a force may roll back.
    known_ids: BTreeSet<u64>,
    /// When each request and answer was first listed.
    listing_times: BTreeMap<Marker, Instant>,
}

fn create_copy_error() -> Error {
    error!(
        Unavailable,
        "another cluster that has a copy of this cluster's disks uses its object storage; stop \
         this cluster"
    )
}

impl Ownership {
    /// Fails once this node knows that another copy of its cluster uses the object storage.
    pub(crate) fn check_copy_fence(&self) -> Result<()> {
        if self.0.start.lock().is_fenced { Err(create_copy_error()) } else { Ok(()) }
    }

    pub(super) fn is_accepted(&self) -> bool {
        self.0.start.lock().is_accepted
    }

    /// Returns whether a running node may be about to approve this process's start. If that node were
    /// restarted first, none might remain, and the cluster would defer deletes.
    pub fn is_awaiting_approval(&self) -> bool {
        let start = self.0.start.lock();
        !start.is_accepted && start.approval_deadline.is_some_and(|it| Instant::now() < it)
    }

    pub(super) fn expect_approval(&self) {
        let deadline = Instant::now() + CHALLENGE_TIMEOUT + POLL_INTERVAL;
        self.0.start.lock().approval_deadline = Some(deadline);
    }

    fn fence_process(&self) -> Error {
        let error = create_copy_error();
        if !std::mem::replace(&mut self.0.start.lock().is_fenced, true) {
            tracing::error!(%error);
        }
        error
    }

    /// Returns once this process may delete objects, which can take
    /// [`CHALLENGE_TIMEOUT`] after a restart of all nodes.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub(crate) async fn confirm_start(&self) -> Result<()> {
        let _start_guard = self.0.start_lock.lock().await;
        self.check_copy_fence()?;
        if self.is_accepted() {
            return Ok(());
        }
        self.verify_claim(Claimable::Never).await?;
        let (owner, paths) = self.read_owner().await?;
        let owner = self.check_owner(owner.ok_or_else(super::create_foreign_error)?).await?;
        let mut predecessors = parse_markers(&paths);
        predecessors.retain(|marker| marker.stage == Stage::Accepted);
        let start_id = *self.0.start.lock().start_id.get_or_insert_with(rand::random);
        let request = Marker { generation: owner.generation, start_id, stage: Stage::Requested };
        // A deleted marker may return with a store, so the predecessors are remembered too.
        let start_ids = predecessors.iter().map(|marker| marker.start_id).chain([start_id]);
        let (start_ids, metadata) = (Vec::from_iter(start_ids), self.0.metadata.wait().await);
        metadata.commit_start_ids(start_ids.clone()).await?;
        self.0.start.lock().known_ids.extend(start_ids);
        let activation_count =
            *self.0.start.lock().activation_count.get_or_insert(metadata.get_activation_count());
        // No copy can have used an owner record that is younger than this process.
        let may_be_image = match self.0.first_owner.get() == Some(&Some(owner)) {
            true => !self.request_approval(request).await?,
            false => owner.follows_first_release(),
        };
        match may_be_image {
            true => metadata.commit_deferral(activation_count, DEFERRAL_DURATION).await?,
            // The process that has approved may have begun a deferral.
            false => metadata.commit_start_ids(Vec::new()).await?,
        }
        let addresses =
            self.0.start.lock().addresses.get_or_insert_with(|| metadata.list_addresses()).clone();
        let path = request.with_stage(Stage::Accepted).to_path();
        self.create_record(&path, &addresses).await.map_err(convert_storage_error)?;
        self.0.start.lock().is_accepted = true;
        // The new marker fences every process that those markers fenced.
        self.delete_markers(predecessors).await;
        Ok(())
    }

    /// Returns whether a running process approves `request`, or `false` if none answers.
    async fn request_approval(&self, request: Marker) -> Result<bool> {
        self.create_marker(&request.to_path()).await?;
        self.0.start.lock().start_id = None;
        let deadline = Instant::now() + CHALLENGE_TIMEOUT;
        loop {
            sleep(ANSWER_POLL_INTERVAL).await;
            let is_last_listing = Instant::now() >= deadline;
            let markers = parse_markers(&self.list_paths("owners").await?);
            if markers.contains(&request.with_stage(Stage::Refused)) {
                return Err(self.fence_process());
            }
            if !markers.contains(&request) {
                bail!(Unavailable, "the start request {} has expired", request.to_path());
            }
            // If every node is asking, none can answer.
            let request_count =
                markers.iter().filter(|it| is_unanswered_request(it, &markers)).count();
            if request_count >= self.0.metadata.wait().await.list_addresses().len() {
                self.0.start.lock().approval_deadline = None;
            }
            let is_approved = markers.contains(&request.with_stage(Stage::Approved));
            if is_last_listing || is_approved {
                return Ok(is_approved);
            }
        }
    }

    /// On an accepted process, answers the requests among `paths`, which were listed after the
    /// acceptance. Fails if they show that another copy has taken over.
    pub(super) async fn review_starts(
        &self,
        owner: OwnerRecord,
        paths: &BTreeSet<Path>,
    ) -> Result<()> {
        let markers = parse_markers(paths);
        let current = markers.iter().filter(|marker| marker.generation == owner.generation);
        for marker in current.clone().filter(|marker| marker.stage == Stage::Accepted) {
            let is_known = self.0.start.lock().known_ids.contains(&marker.start_id);
            if !is_known && !self.is_own_start(marker.start_id).await? {
                return Err(self.fence_process());
            }
            self.0.start.lock().known_ids.insert(marker.start_id);
        }
        for request in current.filter(|it| is_unanswered_request(it, &markers)) {
            let is_own = self.is_own_start(request.start_id).await?;
            let stage = if is_own { Stage::Approved } else { Stage::Refused };
            self.create_marker(&request.with_stage(stage).to_path()).await?;
        }
        self.delete_markers(self.select_expired_markers(&markers)).await;
        Ok(())
    }

    /// Returns the peer addresses in the `accepted` markers of `owner`.
    pub(super) async fn read_owner_addresses(
        &self,
        owner: OwnerRecord,
    ) -> Result<BTreeSet<String>> {
        let mut addresses = BTreeSet::new();
        for marker in parse_markers(&self.list_paths("owners").await?) {
            if (marker.generation, marker.stage) == (owner.generation, Stage::Accepted) {
                match self.read_record::<BTreeSet<String>>(&marker.to_path()).await {
                    // The markers of releases 0.2.0 and 0.4.0 are empty.
                    Err(error) if error.kind == ErrorKind::Corrupt => {}
                    result => addresses.extend(result?),
                }
            }
        }
        Ok(addresses)
    }

    async fn is_own_start(&self, start_id: u64) -> Result<bool> {
        let metadata = self.0.metadata.wait().await;
        if !metadata.contains_start_id(start_id) {
            metadata.commit_start_ids(Vec::new()).await?;
        }
        Ok(metadata.contains_start_id(start_id))
    }

    /// The result has a request before its answer, so that a refusal outlives its request.
    fn select_expired_markers(&self, markers: &BTreeSet<Marker>) -> BTreeSet<Marker> {
        let (now, times) = (Instant::now(), &mut self.0.start.lock().listing_times);
        times.retain(|marker, _| markers.contains(marker));
        let temporary = markers.iter().copied().filter(|marker| marker.stage != Stage::Accepted);
        temporary.filter(|&it| now - *times.entry(it).or_insert(now) >= MARKER_LIFETIME).collect()
    }

    /// Stops at the first failure. A later call deletes the remaining markers.
    async fn delete_markers(&self, markers: BTreeSet<Marker>) {
        for marker in markers {
            if self.0.store.delete(&marker.to_path()).await.is_err() {
                return;
            }
        }
    }
}
