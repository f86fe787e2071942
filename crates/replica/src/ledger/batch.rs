//! Stores the changes of several steps as one journal record.

use lazypage_core::{
    Result,
    format::{Input, encode_value},
};

use super::Content;
use crate::ReplicaState;

impl ReplicaState {
    /// Runs `update`, and makes all its changes of the ledger durable, or undoes all of them.
    ///
    /// `update` must not act on the durability of a change, for example by reclaiming space.
    pub(crate) fn commit_atomically<T>(
        &mut self,
        update: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.ledger.batch.is_some() {
            return update(self);
        }
        self.ledger.prepare_journal()?;
        let previous_bytes = encode_value(&self.ledger.content);
        self.ledger.batch = Some(Vec::new());
        let result = update(self);
        let (changes, journal) =
            (self.ledger.batch.take().unwrap_or_default(), &mut self.ledger.journal);
        let result = result.and_then(|value| journal.append_durably(&changes).map(|()| value));
        if result.is_ok() {
            // As in `commit_changes`, an empty record says that the previous one was durable.
            let _ = journal.append(&&changes[..0]);
        } else {
            let mut content: Content =
                Input::Record.decode_value(&previous_bytes).expect("the state was just encoded");
            content.entries.rebuild_index();
            content.entries.ended_entries = self.ledger.get_ended_entries().take();
            self.ledger.content = content;
        }
        result
    }
}
