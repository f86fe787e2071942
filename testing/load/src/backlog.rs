//! Commits a database's backlog: the transactions that its warm devices missed.

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use futures::executor::block_on_stream;
use lazypage_core::transport::CallOptions;
use lazypage_core::wire::{
    Envelope, Exchange, Frame, Operation, Request, VolumeRef, Write, WriteBody, WriteRef,
};
use lazypage_core::{Lsn, Outcome, TransactionId, limits};
use rand::Rng;

use crate::random::create_stream;
use crate::results::CommitCounts;
use crate::setup::{DatabaseContext, RETRY_DELAY, UNTIMED_TIMEOUT, retry_transient};
use crate::transaction::{DrawnTransaction, EmptyResult, TransactionSource};

/// A backlog that is skipped this often in a row will never be complete.
const MAX_CONSECUTIVE_SKIP_COUNT: u64 = 10_000;

impl DatabaseContext<'_> {
    /// Commits the backlog transactions `first_index..end_index`, one commit each and in order.
    /// Whatever the run's mode, they are sent as scripts, a full exchange at a time.
    pub fn commit_backlog(&self, first_index: u64, end_index: u64) -> Result<CommitCounts> {
        let (plan, index) = (self.plan, self.database_index);
        let mut counts = CommitCounts::default();
        let step = plan.get_database_group(index).backlog.as_ref();
        let Some(step) = step.filter(|_| first_index < end_index) else { return Ok(counts) };
        let (seed, name) = (self.catalog.get_seed(plan), plan.format_database_name(index));
        let random = &mut create_stream(seed, "backlog", &name, first_index);
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        let mut lsn =
            retry_transient(|| admin.get_volume_info(&self.format_volume_name()))?.head.id.lsn;
        let (mut remaining_count, mut consecutive_skip_count) = (end_index - first_index, 0);
        while remaining_count > 0 {
            let draw_transaction = |_| {
                let (schema, constants) = (plan.get_schema(index), &self.catalog.constants[&index]);
                let device_index = random.random_range(0..1 << 31);
                TransactionSource { schema, constants, device_index }
                    .draw_transaction(step, 0.0, random)
            };
            let batch_size = remaining_count.min(limits::MAX_WRITES_PER_EXCHANGE as u64);
            let batch: Vec<_> = (0..batch_size).map(draw_transaction).collect::<Result<_>>()?;
            for (transaction, outcome) in batch.iter().zip(self.send_batch(&batch, lsn)?) {
                match outcome {
                    Outcome::Refused(error) => {
                        let is_skip = transaction.classify_conflict(&error) == EmptyResult::Skip;
                        ensure!(
                            is_skip,
                            "backlog transaction {} failed: {error}",
                            transaction.name
                        );
                        consecutive_skip_count += 1;
                        continue;
                    }
                    Outcome::Committed { snapshot, .. } => lsn = snapshot.lsn,
                    Outcome::Unchanged { .. } => {}
                }
                counts.add_commits(index, &transaction.name, 1);
                (remaining_count, consecutive_skip_count) = (remaining_count - 1, 0);
            }
            ensure!(
                consecutive_skip_count < MAX_CONSECUTIVE_SKIP_COUNT,
                "{step} is always skipped"
            );
        }
        Ok(counts)
    }

    /// Returns the outcome of each transaction. `lsn` is a snapshot before all of them.
    fn send_batch(&self, batch: &[DrawnTransaction], lsn: Lsn) -> Result<Vec<Outcome>> {
        let create_write = |transaction: &DrawnTransaction| Write {
            reference: WriteRef {
                id: TransactionId(rand::random()),
                created_lsn: Some(lsn),
                is_supplied: false,
            },
            digest: transaction.script.compute_digest(),
            after: None,
            requires: Vec::new(),
            body: WriteBody::Script(transaction.script.clone().into()),
        };
        let writes: Vec<Write> = batch.iter().map(create_write).collect();
        let volume = VolumeRef { name: self.format_volume_name(), id: None };
        let mut outcomes = Vec::new();
        let mut deadline = Instant::now() + UNTIMED_TIMEOUT;
        while outcomes.len() < writes.len() {
            let exchange =
                Exchange { writes: writes[outcomes.len()..].to_vec(), ..Exchange::default() };
            let request = Request::Volume {
                volume: volume.clone(),
                operation: Operation::Exchange(exchange),
            };
            let envelope = Envelope { token: self.connection.token.clone(), request };
            let options = CallOptions { is_bulk: true, ..CallOptions::new(UNTIMED_TIMEOUT) };
            for frame in block_on_stream(self.connection.transport.start_call(envelope, options)) {
                let next_id = writes.get(outcomes.len()).map(|write| write.reference.id);
                match frame {
                    Ok(Frame::Outcome { id, outcome }) if Some(id) == next_id => {
                        outcomes.push(outcome);
                        deadline = Instant::now() + UNTIMED_TIMEOUT;
                    }
                    Ok(Frame::Undecided { error, .. }) | Err(error) => {
                        ensure!(error.kind.is_transient() && Instant::now() < deadline, error);
                        std::thread::sleep(RETRY_DELAY);
                        break;
                    }
                    Ok(frame) => bail!("unexpected frame in the reply to a backlog: {frame:?}"),
                }
            }
        }
        Ok(outcomes)
    }
}
