//! Converts the parts of a replica of release 0.2.0 that [`lazypage_core::version2`] cannot read
//! in place.

use lazypage_core::{ErrorKind, Result, version2::Layout};

use crate::{OutboxEntry, ReplicaState, ledger::Change};

impl ReplicaState {
    /// Encodes each staged skeleton again, since its bytes are uploaded as they are stored.
    pub(crate) fn convert_staged_skeletons(&mut self) -> Result<()> {
        let is_outdated = |entry: &&OutboxEntry| {
            let extent = entry.get_extent();
            extent.is_some_and(|it| it.layout == Layout::Version2 && it.has_staged_skeleton())
        };
        for mut entry in self.iterate_entries().filter(is_outdated).cloned().collect::<Vec<_>>() {
            match self.load_script(&entry) {
                Ok(Some(script)) => {
                    let (stored, byte_count) = self.script_file.store_script(script, true)?;
                    (entry.stored_script, entry.byte_count) = (Some(stored), byte_count);
                    self.ledger.commit_changes(vec![Change::EntryStored(Box::new(entry))])?;
                }
                Ok(None) => {}
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    self.cancel_entry(entry.get_id(), error);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
