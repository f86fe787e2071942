//! A shard's right to write and delete objects: its generation, and the fence after a takeover.

use lazypage_core::{Result, bail, error};

use crate::{Shard, command::Operation, naming::NameReservation, state::Generation};

impl Shard {
    /// Returns the shard's generation. If it has none, it logs that of the cluster, which must own
    /// the object storage.
    pub(crate) async fn ensure_generation(&self, term: u64) -> Result<Generation> {
        if let Some(generation) = self.lock_state().header.generation {
            return Ok(generation);
        }
        let generation = match &self.config.ownership {
            Some(ownership) => ownership.acquire_generation().await?,
            None => 0,
        };
        let shard_count = self.config.shard_count;
        self.propose_in_term(term, Operation::Initialize { generation, shard_count }).await?;
        let generation = self.lock_state().header.generation;
        generation.ok_or_else(|| error!(Internal, "shard {} has no generation", self.id))
    }

    /// On the leader, returns names for new objects.
    pub(crate) async fn reserve_names(&self) -> Result<NameReservation> {
        let term = self.get_serving_term()?;
        Ok(self.names.reserve_names(self.ensure_generation(term).await?.current, term))
    }

    /// Fails once this node knows that a later cluster, or a copy of this one, has taken over the object storage.
    pub(crate) fn check_fence(&self) -> Result<()> {
        let ownership = self.config.ownership.as_ref();
        ownership.map_or(Ok(()), |it| it.check_copy_fence())?;
        if let Some(foreign_generation) = ownership.and_then(|it| it.get_foreign_generation())
            && self
                .lock_state()
                .header
                .generation
                .is_some_and(|own| own.current < foreign_generation)
        {
            bail!(
                Unavailable,
                "another cluster has taken over this cluster's object storage; stop this one"
            );
        }
        Ok(())
    }

    /// Fails unless the cluster owns the object storage at some time after the call.
    pub(crate) async fn confirm_storage_owner(&self) -> Result<()> {
        match &self.config.ownership {
            Some(ownership) => ownership.confirm_owner().await,
            None => Ok(()),
        }
    }

    /// Returns once this process may store checkpoints. The shard must have a generation.
    pub(crate) async fn confirm_storage_writer(&self) -> Result<()> {
        match &self.config.ownership {
            Some(ownership) => ownership.confirm_writer().await,
            None => Ok(()),
        }
    }

    pub(crate) async fn refresh_storage_owner(&self) -> Result<()> {
        match &self.config.ownership {
            Some(ownership) => ownership.refresh_owner().await,
            None => Ok(()),
        }
    }
}
