//! Makes a new cluster the owner of a lost cluster's object storage.
//!
//! An owner that cannot reach the storage looks like a stopped one, so the operator declares that
//! it has stopped. A running owner answers each *challenge* object, which refutes that declaration.
//! So does a server that listens at one of the peer addresses in the owner's start markers.

use lazypage_core::{Result, bail};
use object_store::{ObjectStoreExt, path::Path};
use tokio::time::sleep;

use super::{
    CHALLENGE_TIMEOUT, Claimable, OwnerRecord, Ownership, check_shard_count, create_foreign_error,
    get_answer_path, get_record_path,
};

/// Exists once storage of release 0.1.0, which stored no revocation, has a record of each one.
const COMPLETE_REVOCATIONS_PATH: &str = "owners/complete-revocations";

/// An operator's request for [`Ownership::take_over_storage`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Takeover<'a> {
    /// Skips the challenge and the probe of the owner's addresses.
    pub force: bool,
    /// The devices that the previous owner had revoked. Required if the storage may lack some.
    pub revoked_devices: Option<&'a [String]>,
}

impl Ownership {
    /// Makes this cluster the owner, which fences the previous one. The caller asserts that this one
    /// has stopped. Without `force`, it first waits a few seconds, and fails if that owner answers.
    pub async fn take_over_storage(&self, takeover: Takeover<'_>) -> Result<()> {
        let Takeover { force, revoked_devices } = takeover;
        let (previous, _) = self.read_owner().await?;
        self.check_fence()?;
        match previous {
            Some(owner) if self.check_owner(owner).await.is_ok() => {
                self.verify_claim(Claimable::Never).await?;
                return self.store_revocations(revoked_devices.unwrap_or_default()).await;
            }
            Some(owner) => check_shard_count(owner.shard_count, self.0.shard_count)?,
            None => {}
        }
        if revoked_devices.is_none() && self.may_lack_revocations().await? {
            bail!(
                InvalidArgument,
                "release 0.1.0 created this object storage, and stored no revocation in it; pass \
                 --revoked-device NAME for each revoked device, or --no-revoked-devices"
            );
        }
        // If the owner has changed, a concurrent call may have taken over, and answered the challenge.
        if !force
            && let Some(evidence) = self.find_running_owner(previous).await?
            && self.read_owner().await?.0 == previous
        {
            bail!(
                InvalidArgument,
                "the cluster that owns the object storage {evidence}; stop its nodes; --force \
                 fences it and loses any commit after its last checkpoint; --dry-run tests a \
                 rebuild without effect"
            );
        }
        // The records precede the owner record, so an interrupted takeover loses none.
        self.store_revocations(revoked_devices.unwrap_or_default()).await?;
        self.create_next_record(previous).await?;
        self.check_owner(self.read_owner().await?.0.ok_or_else(create_foreign_error)?).await?;
        tracing::warn!(force, "this cluster has taken over the object storage");
        self.verify_claim(Claimable::Never).await
    }

    /// Returns whether a running node of the owner answers through this node's storage.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub async fn send_challenge(&self) -> Result<bool> {
        let challenge = Path::from(format!("owners/challenges/{:032x}", rand::random::<u128>()));
        let answer = get_answer_path(&challenge);
        self.create_marker(&challenge).await?;
        sleep(CHALLENGE_TIMEOUT).await;
        let is_answered = self.list_paths("owners").await.map(|paths| paths.contains(&answer));
        for path in [challenge, answer] {
            // A marker that remains has no effect.
            _ = self.0.store.delete(&path).await;
        }
        is_answered
    }

    /// Describes the evidence that `owner` runs, if there is any. A cluster of release 0.1.0 answers no
    /// challenge, so a new checkpoint counts as an answer.
    async fn find_running_owner(&self, owner: Option<OwnerRecord>) -> Result<Option<String>> {
        let checkpoints = self.list_paths("checkpoints").await?;
        if self.send_challenge().await?
            || !self.list_paths("checkpoints").await?.is_subset(&checkpoints)
        {
            return Ok(Some("is running".to_owned()));
        }
        let Some(owner) = owner else { return Ok(None) };
        let addresses = self.read_owner_addresses(owner).await?;
        let address = self.0.metadata.wait().await.find_listening_address(addresses).await;
        Ok(address.map(|it| format!("may be running, since a server listens at its address {it}")))
    }

    async fn store_revocations(&self, devices: &[String]) -> Result<()> {
        if devices.is_empty() {
            return Ok(());
        }
        let listing = self.0.revocations.list_devices().await?;
        let sequence = listing.max_sequence.saturating_add(1);
        for device in devices.iter().filter(|device| !listing.devices.contains_key(*device)) {
            self.0.revocations.store_record(device, sequence, true).await?;
        }
        Ok(())
    }

    /// Returns whether release 0.1.0 created the storage, and no later one has completed its
    /// revocations.
    async fn may_lack_revocations(&self) -> Result<bool> {
        let paths = self.list_paths("owners").await?;
        if paths.contains(&COMPLETE_REVOCATIONS_PATH.into()) {
            return Ok(false);
        }
        if !paths.contains(&get_record_path(0)) {
            return self.has_objects().await;
        }
        Ok(self.read_record::<OwnerRecord>(&get_record_path(0)).await?.follows_first_release())
    }

    /// Records that the storage has every revocation of this cluster, which must be its owner.
    pub async fn mark_revocations_complete(&self) -> Result<()> {
        if self.may_lack_revocations().await? {
            self.create_marker(&COMPLETE_REVOCATIONS_PATH.into()).await?;
        }
        Ok(())
    }
}
