//! Binds a cluster to one object storage, and that storage to one cluster.
//!
//! A *claim* is a copy of the owner record under the unique name `owners/claims/NUMBER-CLUSTER-RANDOM`.
//! A node votes for a claim only if a listing has it, and no claim of another cluster with that
//! number. So at most one cluster chooses a claim for a number, even without conditional puts.
//!
//! The metadata keeps the chosen name. Invariant: a node stores no layer or checkpoint until it has
//! found that object, so all nodes use the same storage, whatever their settings.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use lazypage_core::{Error, Result, bail, error};
use object_store::{ObjectStoreExt, path::Path};
use tokio::time::{Instant, sleep, timeout};

use super::{
    ClusterId, ClusterMetadata, OwnerRecord, Ownership, create_foreign_error, get_record_path,
    parse_record_number,
};
use crate::checkpoint::convert_storage_error;

const CLAIM_PREFIX: &str = "owners/claims/";
const METADATA_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A node repeats its vote this often, or when the proposals change.
const VOTE_INTERVAL: Duration = Duration::from_secs(1);
/// How long one attempt waits for the votes of the other nodes.
const VOTE_TIMEOUT: Duration = Duration::from_secs(5);
/// `lazypage store` cannot deny an object while one store is silent.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(500);

/// The storage without an owner that a caller may claim. Only a shard's leader may claim any, since
/// it can tell whether the storage has that shard's objects.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Claimable {
    Never,
    IfEmpty,
    /// The objects were written by this cluster under release 0.1.0.
    Always,
}

fn get_claim_path(owner: OwnerRecord, random: u64) -> Path {
    let cluster_id = u128::from_be_bytes(owner.cluster_id);
    format!("{CLAIM_PREFIX}{:08x}-{cluster_id:032x}-{random:016x}", owner.number).into()
}

fn parse_claim(path: &Path) -> Option<(u32, ClusterId)> {
    let mut parts = path.as_ref().strip_prefix(CLAIM_PREFIX)?.split('-');
    let number = u32::from_str_radix(parts.next()?, 16).ok()?;
    Some((number, u128::from_str_radix(parts.next()?, 16).ok()?.to_be_bytes()))
}

/// Returns the object among `paths` that holds the owner's record, as the cluster with `cluster_id`
/// and `chosen_claim` sees it. A claim takes precedence, since a late put may replace a record.
pub(super) fn select_owner_path(
    paths: &BTreeSet<Path>,
    cluster_id: ClusterId,
    chosen_claim: Option<&str>,
) -> Option<Path> {
    let claims = paths.iter().filter_map(|path| Some((parse_claim(path)?, path)));
    let numbers = paths.iter().filter_map(parse_record_number);
    let number = numbers.chain(claims.clone().map(|((number, _), _)| number)).max()?;
    let claim = (claims.filter(|((claimed_number, _), _)| *claimed_number == number))
        .max_by_key(|((_, id), path)| (Some(path.as_ref()) == chosen_claim, *id != cluster_id));
    Some(claim.map_or_else(|| get_record_path(number), |(_, path)| path.clone()))
}

pub(super) async fn wait_for_other_votes(
    metadata: &dyn ClusterMetadata,
    proposed_claims: BTreeSet<String>,
) {
    let deadline = Instant::now() + VOTE_INTERVAL;
    while metadata.get_claim().is_none()
        && metadata.list_proposed_claims() == proposed_claims
        && Instant::now() < deadline
    {
        sleep(METADATA_POLL_INTERVAL).await;
    }
}

pub(super) fn create_other_storage_error(claim: &str) -> Error {
    error!(
        Unavailable,
        "this node's object storage is not that of its cluster: it lacks {claim}; correct the \
         node's storage settings"
    )
}

impl Ownership {
    /// Succeeds once this node's storage has the cluster's claim. If there is none yet, it takes part
    /// in choosing one, and claims storage without an owner if it is `claimable`.
    pub(crate) async fn verify_claim(&self, claimable: Claimable) -> Result<()> {
        if self.0.has_found_claim.load(Relaxed) {
            return Ok(());
        }
        let metadata = self.0.metadata.wait().await;
        let deadline = Instant::now() + VOTE_TIMEOUT;
        let claim = loop {
            if let Some(claim) = metadata.get_claim() {
                break claim;
            }
            let own_claim = &mut *self.0.claim_lock.lock().await;
            if metadata.get_claim().is_none() {
                if Instant::now() >= deadline {
                    bail!(
                        Unavailable,
                        "no majority of the nodes has confirmed this node's object storage"
                    );
                }
                let proposed_claims = metadata.list_proposed_claims();
                let claim = match self.select_claim(own_claim, claimable).await {
                    Err(error) if error.kind.is_transient() => {
                        self.create_upgrade_claim().await.ok_or(error)
                    }
                    result => result,
                };
                metadata.vote_for_claim(claim?).await?;
                wait_for_other_votes(&**metadata, proposed_claims).await;
            }
        };
        let path = claim.as_str().into();
        let (result, has_successor) =
            tokio::join!(self.0.store.get(&path), self.find_successor(&path));
        match result {
            Ok(_) => {
                self.0.is_superseded.fetch_or(has_successor, Relaxed);
                self.0.has_found_claim.store(true, Relaxed);
            }
            Err(object_store::Error::NotFound { .. }) => {
                let error = create_other_storage_error(&claim);
                self.0.missing_claim.get_or_init(|| {
                    tracing::error!(%error);
                    claim
                });
                return Err(error);
            }
            Err(cause) => return Err(convert_storage_error(cause)),
        }
        Ok(())
    }

    /// Returns whether the record after that of `claim` is found. A cluster that was replaced while it
    /// was stopped thus serves nothing, even if it cannot list the storage.
    async fn find_successor(&self, claim: &Path) -> bool {
        let Some((number, _)) = parse_claim(claim) else { return false };
        let path = get_record_path(number.saturating_add(1));
        matches!(timeout(SUCCESSOR_TIMEOUT, self.0.store.get(&path)).await, Ok(Ok(_)))
    }

    /// Returns the first record if release 0.2.0 created it for this cluster, on empty storage. It needs
    /// no listing, which two dead stores prevent.
    async fn read_upgraded_owner(&self) -> Option<OwnerRecord> {
        let owner: OwnerRecord = self.read_record(&get_record_path(0)).await.ok()?;
        self.check_owner(owner).await.ok().filter(|owner| owner.generation == 0)
    }

    /// Returns whether this is known to be a cluster of release 0.2.0 without a predecessor.
    pub async fn is_upgraded_first_owner(&self) -> bool {
        self.read_upgraded_owner().await.is_some()
    }

    /// Such a cluster has owned the storage before, so its claim competes with no other.
    async fn create_upgrade_claim(&self) -> Option<String> {
        let owner = self.read_upgraded_owner().await?;
        let path = get_claim_path(owner, 0);
        self.create_record(&path, &owner).await.ok().map(|()| path.to_string())
    }

    /// Returns the claim to vote for. `own_claim` is the one that this process has created.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    async fn select_claim(
        &self,
        own_claim: &mut Option<Path>,
        claimable: Claimable,
    ) -> Result<String> {
        let proposed_claims = self.0.metadata.wait().await.list_proposed_claims();
        let known_owner = *self.0.owner.lock();
        // A proposal shows that another node has just taken over the storage.
        let owner = match known_owner.filter(|_| proposed_claims.is_empty()) {
            Some(owner) => self.check_owner(owner).await?,
            None => self.read_or_claim_owner(claimable).await?,
        };
        loop {
            let (current_owner, paths) = self.read_owner().await?;
            if current_owner != Some(owner) {
                // Otherwise the claims of two clusters could block each other for good.
                if let Some(path) = own_claim.take_if(|_| !self.0.has_proposed_claim.load(Relaxed))
                {
                    _ = self.0.store.delete(&path).await;
                }
                return Err(create_foreign_error());
            }
            if let Some(claim) =
                proposed_claims.iter().find(|it| paths.contains(&it.as_str().into()))
            {
                return Ok(claim.clone());
            }
            let path = own_claim.get_or_insert_with(|| get_claim_path(owner, rand::random()));
            if paths.contains(path) {
                self.0.has_proposed_claim.store(true, Relaxed);
                return Ok(path.to_string());
            }
            self.create_record(path, &owner).await.map_err(convert_storage_error)?;
        }
    }

    /// Fails if this node's storage may hold another cluster's checkpoints under this one's names.
    pub(crate) async fn verify_checkpoint_source(&self) -> Result<()> {
        if self.0.metadata.wait().await.get_claim().is_some() {
            return self.verify_claim(Claimable::Never).await;
        }
        // The cluster is of an earlier release, or this node's metadata is outdated.
        let known_owner = *self.0.owner.lock();
        let owner = match known_owner {
            None => match self.read_owner().await {
                Err(error) => Some(self.read_upgraded_owner().await.ok_or(error)?),
                Ok((owner, _)) => owner,
            },
            owner => owner,
        };
        match owner {
            Some(owner) => self.check_owner(owner).await.map(drop),
            None => Ok(()),
        }
    }
}
