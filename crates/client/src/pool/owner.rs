//! The owner of a slot's outbox: the device and the rights of the token that has queued its writes.
//!
//! Invariant: the pool uploads a write in a shared location only with a token that has the same device,
//! access level and table lists. Another token could bypass a revocation or a table list, or make
//! the servers refuse a permitted write.

use std::{fs, io::Write as _, path::Path};

use atomic_write_file::AtomicWriteFile;
use lazypage_core::{Access, Result, TablePermissions, TransactionId, error};
use serde::{Deserialize, Serialize};

use crate::{Client, file_store::OWNER_NAME};

/// The content of a slot's owner file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub volume: String,
    pub device: Option<String>,
    access: Option<Access>,
    /// Each list is sorted and in lowercase. `None` permits all tables.
    #[serde(default)]
    tables: Option<TablePermissions>,
    /// `false` in a file of release 0.4.0, which did not store `tables`.
    #[serde(default)]
    has_exact_rights: bool,
}

impl Owner {
    /// Returns the owner of the writes that `client` queues for `volume`.
    pub fn from_client(client: &Client, volume: &str) -> Self {
        let token = client.get_parsed_token();
        let mut tables = token.tables;
        for names in
            tables.iter_mut().flat_map(|it| [&mut it.insert, &mut it.update, &mut it.delete])
        {
            names.iter_mut().for_each(|name| name.make_ascii_lowercase());
            names.sort();
            names.dedup();
        }
        let (volume, device, access) = (volume.to_owned(), token.device, token.access);
        Self { volume, device, access, tables, has_exact_rights: true }
    }

    /// Returns whether `client` may upload this owner's writes.
    pub fn permits_upload(&self, client: &Client) -> bool {
        let other = Self::from_client(client, &self.volume);
        match self.has_exact_rights {
            true => other == *self,
            // A `submit` token would withdraw `strict` writes.
            false => {
                other.device == self.device && other.access >= self.access.min(Some(Access::Write))
            }
        }
    }

    /// Returns whether `token create` has chosen the device name. Such a name does not tell a renewed
    /// token from that of another user.
    pub fn has_generated_name(&self) -> bool {
        let suffix = self.device.as_deref().and_then(|name| name.strip_prefix("device-"));
        suffix.is_some_and(|suffix| suffix.parse::<TransactionId>().is_ok())
    }

    /// Returns a text that is equal for tokens with equal rights.
    pub fn format_rights(&self) -> String {
        format!("{:?} {:?}", self.access, self.tables)
    }

    /// Returns `None` if `slot` has no owner file.
    pub fn read_file(slot: &Path) -> Result<Option<Self>> {
        let path = slot.join(OWNER_NAME);
        let read_owner = || Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read_owner().map(Some).or_else(|cause: std::io::Error| match cause.kind() {
            std::io::ErrorKind::NotFound => Ok(None),
            _ => Err(error!(Io, "{}: {cause}", path.display())),
        })
    }

    /// Durably makes this the owner of the locked `slot`.
    pub fn write_file(&self, slot: &Path) -> Result<()> {
        if Self::read_file(slot).is_ok_and(|owner| owner.as_ref() == Some(self)) {
            return Ok(());
        }
        let write_owner = || {
            let mut file = AtomicWriteFile::open(slot.join(OWNER_NAME))?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.commit()
        };
        write_owner().map_err(|cause| error!(Io, "{}: {cause}", slot.display()))
    }
}
