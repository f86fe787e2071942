//! Lets a volume live on another shard than the *home shard*, which the hash of its name selects.
//!
//! The home shard *delegates* the name to a *holder*. Invariant: a volume has a name only on its
//! holder, or on its home shard if there is none. So at most one volume has each name.
//!
//! - A shard reads its *name fence*, asks for the delegation, and then names the volume with a
//!   command that is refused if the fence has risen.
//! - To take a name back, the home shard reads the version of the delegation. It has the holder raise
//!   its fence and confirm that no volume has the name. It then replaces that version.
//!
//! For example, shard 1 is slow to name a fork while the home shard takes the name back. If shard 1
//! read its fence before the rise, its command is refused. Otherwise it asked for the delegation
//! after the home shard read the version, so the replacement is refused or has come first.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{Result, bail};
use serde::{Deserialize, Serialize};

use super::ShardState;

/// What a home shard knows of one name. The default stands for a name that is not delegated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// The only shard on which a volume may have the name, unless that is the home shard.
    pub holder: Option<u32>,
    /// The holder, and the other shards that may have a deleted volume of this name.
    pub shard_ids: BTreeSet<u32>,
    /// Differs after each change.
    pub version: u64,
}

/// A shard's part in the delegation of names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NameDirectory {
    pub delegations: BTreeMap<String, Delegation>,
    last_version: u64,
    pub fence: u64,
}

impl ShardState {
    pub fn has_named_volume(&self, name: &str) -> bool {
        self.indexes.names.contains_key(name)
    }

    /// Returns the delegation of `name`, whose home shard this is.
    pub fn get_delegation(&self, name: &str) -> Delegation {
        let delegation =
            self.header.name_directory.delegations.get(name).cloned().unwrap_or_default();
        // A rebuild can adopt a volume whose name is already delegated.
        let holder = delegation.holder.filter(|_| !self.has_named_volume(name));
        Delegation { holder, ..delegation }
    }

    pub(super) fn set_delegation(&mut self, name: String, delegation: Delegation) -> Result<()> {
        if self.get_delegation(&name).version != delegation.version {
            bail!(Unavailable, "another request has changed the delegation of the name {name:?}");
        }
        if delegation.holder.is_some() {
            self.check_name_is_unused(&name)?;
        }
        let directory = &mut self.header.name_directory;
        directory.last_version += 1;
        if delegation.shard_ids.is_empty() {
            directory.delegations.remove(&name);
        } else {
            let version = directory.last_version;
            directory.delegations.insert(name, Delegation { version, ..delegation });
        }
        Ok(())
    }

    /// Refuses a name that a volume has, on this shard or perhaps on its holder.
    pub(super) fn check_name_is_free(&self, name: &str) -> Result<()> {
        self.check_name_is_unused(name)?;
        if self.get_delegation(name).holder.is_some() {
            bail!(VolumeExists, "volume {name:?} already exists, as a fork");
        }
        Ok(())
    }

    pub(super) fn check_name_fence(&self, fence: u64) -> Result<()> {
        if fence != self.header.name_directory.fence {
            bail!(Unavailable, "another shard has taken back a name meanwhile");
        }
        Ok(())
    }
}
