//! The outcomes of the latest writes with supplied ids, which answer a repetition offline.

use std::collections::VecDeque;

use lazypage_core::{Digest, Outcome, TransactionId, count_message_bytes, script::Rows};
use serde::{Deserialize, Serialize};

use crate::{EntryState, OutboxEntry, ReplicaState};

/// The encoded size of all outcomes. One without rows takes about 64 bytes.
const MAX_RECENT_OUTCOME_BYTES: usize = 32 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecentOutcomes {
    /// Oldest first.
    outcomes: VecDeque<(TransactionId, Digest, Outcome)>,
    byte_count: usize,
}

impl RecentOutcomes {
    /// Adds the outcome of `entry`, if it has a supplied id and has succeeded with `state`.
    pub fn add_outcome(&mut self, entry: &OutboxEntry, state: &EntryState, rows: &Rows) {
        if !entry.reference.is_supplied {
            return;
        }
        let rows = Rows { effects: None, ..rows.clone() };
        let outcome = match *state {
            EntryState::Committed { snapshot } => Outcome::Committed { snapshot, rows },
            EntryState::Unchanged { lsn } => Outcome::Unchanged { lsn, rows },
            _ => return,
        };
        let record = (entry.get_id(), entry.digest, outcome);
        self.byte_count = self.byte_count.saturating_add(count_message_bytes(&record));
        self.outcomes.push_back(record);
        while self.byte_count > MAX_RECENT_OUTCOME_BYTES
            && let Some(oldest) = self.outcomes.pop_front()
        {
            self.byte_count = self.byte_count.saturating_sub(count_message_bytes(&oldest));
        }
    }
}

impl ReplicaState {
    /// Returns the success of the write with the supplied `id` and `digest`, if it is still stored.
    pub fn find_recent_outcome(&self, id: TransactionId, digest: Digest) -> Option<Outcome> {
        let mut outcomes = self.ledger.recent_outcomes.outcomes.iter();
        outcomes.rfind(|it| (it.0, it.1) == (id, digest)).map(|(_, _, outcome)| outcome.clone())
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::wire::WriteRef;

    use super::*;
    use crate::WriteMode;

    #[test]
    fn oldest_outcomes_are_dropped_at_the_size_limit() {
        let (mut recent, state) = (RecentOutcomes::default(), EntryState::Unchanged { lsn: 1 });
        let ids = Vec::from_iter((0..2000u128).map(|index| TransactionId(index.to_le_bytes())));
        for &id in &ids {
            let reference = WriteRef { id, is_supplied: true, ..WriteRef::default() };
            let entry = OutboxEntry::new(reference, Digest([0; 16]), WriteMode::Script);
            recent.add_outcome(&entry, &state, &Rows::default());
        }
        let kept_ids = Vec::from_iter(recent.outcomes.iter().map(|it| it.0));
        assert!(kept_ids.len() >= 500 && ids.ends_with(&kept_ids));
        let byte_count: usize = recent.outcomes.iter().map(count_message_bytes).sum();
        assert!(byte_count <= MAX_RECENT_OUTCOME_BYTES);
    }
}
