//! A number by which an application notices that its queries may have other results.

use lazypage_core::Digest;

use crate::Replica;

impl Replica {
    /// Returns a number that changes whenever a read may return other rows, without using the network.
    /// It can also change when none does.
    pub fn get_data_version(&self) -> u128 {
        let state = &self.engine.lock_current().state;
        // The outbox's version covers every change of its live entries but an append.
        let outbox = (state.get_outbox_version(), state.get_live_entry_count());
        let text = format!("{:?}", (state.get_identity(), state.get_snapshot(), outbox));
        u128::from_le_bytes(Digest::hash_bytes(text.as_bytes()).0)
    }
}
