//! Evaluates the [`WriteGuard`]s of one exchange.

use lazypage_core::{Error, Outcome, Result, TransactionId, error, wire::WriteGuard};
use lazypage_sequencer::Disposition;

use super::write::Writer;

pub struct Guards {
    /// The guards whose earlier write has not been examined.
    pending: Vec<WriteGuard>,
    /// The lowest `first_index` of a guard that does not hold, with its earlier write.
    first_failure: Option<(u16, TransactionId)>,
}

impl Guards {
    pub fn new(pending: Vec<WriteGuard>) -> Self {
        Self { pending, first_failure: None }
    }

    fn record_result(&mut self, guard: &WriteGuard, is_satisfied: bool) {
        let failure = (!is_satisfied).then_some((guard.first_index, guard.earlier.id));
        self.first_failure = self.first_failure.into_iter().chain(failure).min();
    }

    /// Examines the write `id` of this exchange, which has no `outcome` if it is undecided.
    pub fn record_outcome(&mut self, id: TransactionId, outcome: Option<&Outcome>) {
        for guard in Vec::from_iter(self.pending.extract_if(.., |guard| guard.earlier.id == id)) {
            self.record_result(&guard, outcome.is_some_and(|it| guard.is_satisfied_by(it)));
        }
    }

    /// Returns why the write at `index` must stay undecided, if it must.
    pub async fn find_failure(
        &mut self,
        writer: &Writer<'_>,
        index: usize,
    ) -> Result<Option<Error>> {
        let is_due = |guard: &mut WriteGuard| usize::from(guard.first_index) <= index;
        for guard in Vec::from_iter(self.pending.extract_if(.., is_due)) {
            let mut is_satisfied =
                writer.wait_for_predecessor(guard.earlier).await? == Disposition::Success;
            if is_satisfied && !guard.row_hashes.is_empty() {
                writer.wait_until_applied(writer.sequencer.get_head().outcome_count).await?;
                let lookup = writer.context.shard.find_outcome(writer.volume_id, guard.earlier);
                is_satisfied =
                    lookup.await?.record.is_some_and(|it| guard.is_satisfied_by(&it.outcome));
            }
            self.record_result(&guard, is_satisfied);
        }
        let failure = self.first_failure.filter(|(first, _)| usize::from(*first) <= index);
        Ok(failure
            .map(|(_, id)| error!(Blocked, "the device must first apply the outcome of {id}")))
    }
}
