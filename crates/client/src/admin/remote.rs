//! SQL that runs on the servers, without a replica or a lease.

use lazypage_core::{
    Error, ErrorKind, Outcome, Result, TransactionId, bail,
    script::{Rows, Script},
    wire::{Frame, Operation, QueryRows, RemoteWrite},
};
use lazypage_executor::{UnknownCounters, capture_time_zone, may_write};

use super::{find_frame, generate_id_bytes, reference_by_name};
use crate::{
    Client, QueryResult, Statistics, ViewInfo, WriteMode, WriteOptions, WriteResult, WriteStatus,
};

impl Client {
    /// Runs the read-only `script` on the servers, on a snapshot that has every commit which was
    /// acknowledged before the call. It downloads only the rows, of at most 16 MiB.
    pub fn query_remote(&self, volume: &str, script: &Script) -> Result<QueryResult> {
        let operation = Operation::Query(self.complete_remote_script(script.clone())?);
        let (frames, statistics) = self.send_remote_operation(volume, operation)?;
        let Ok([Frame::Snapshot(snapshot), Frame::Rows(result)]) = <[Frame; 2]>::try_from(frames)
        else {
            bail!(Internal, "the reply to a query is not a Snapshot and a Rows frame");
        };
        let QueryRows { statements, read_token, .. } = *result;
        let mut earlier_rows: Vec<Rows> = statements.into_iter().map(Into::into).collect();
        let rows = earlier_rows.pop().unwrap_or_default();
        let view = ViewInfo { snapshot, ..ViewInfo::default() };
        Ok(QueryResult { rows, earlier_rows, read_token, view, statistics })
    }

    /// Runs `script` on the servers as one transaction, on the latest snapshot.
    ///
    /// Of `options`, it accepts `transaction_id`, `based_on` and the mode `Script`, in which an UPDATE
    /// or DELETE of no row is a conflict. Nothing is queued. If the error has `may_be_applied`, as
    /// `OutcomeUnknown` does after a timeout, repeat the call with the error's `transaction_id`.
    pub fn execute_remote(
        &self,
        volume: &str,
        script: &Script,
        options: &WriteOptions,
    ) -> Result<WriteResult> {
        let needs_replica = options.mode.is_some_and(|mode| mode != WriteMode::Script)
            || options.retry
            || options.reserve
            || options.is_background
            || options.requires_earlier_writes;
        if needs_replica {
            bail!(
                InvalidArgument,
                "a remote write accepts only the options transaction_id, based_on and mode `script`"
            );
        }
        if !script.statements.iter().any(|statement| may_write(&statement.sql)) {
            return self.query_remote(volume, script).map(Into::into);
        }
        let mut script = script.clone();
        if let Some(read_token) = options.based_on.clone() {
            script.based_on.get_or_insert_default().merge(read_token);
        }
        let id = options.transaction_id.unwrap_or_else(|| TransactionId(generate_id_bytes()));
        let write = RemoteWrite {
            transaction_id: id,
            script: self.complete_remote_script(script)?,
            requires_changed_rows: options.mode == Some(WriteMode::Script),
            is_dated: true,
        };
        let send_write = || {
            let (frames, statistics) = self.send_remote_write(volume, write)?;
            let outcome = find_frame(frames, "Outcome", |frame| match frame {
                Frame::Outcome { outcome, .. } => Some(outcome),
                _ => None,
            });
            let (status, lsn, rows) = match outcome.map_err(|it| it.with_possible_effect(true))? {
                Outcome::Committed { snapshot, rows } => {
                    (WriteStatus::Committed(snapshot), snapshot.lsn, rows)
                }
                Outcome::Unchanged { lsn, rows } => (WriteStatus::Unchanged, lsn, rows),
                Outcome::Refused(error) => return Err(error),
            };
            let rows = Rows { effects: None, ..rows };
            Ok(WriteResult {
                status,
                rows,
                ..WriteResult::create_queued(id, Some(lsn), statistics)
            })
        };
        send_write().map_err(|error: Error| match error.may_be_applied {
            true => error.with_unknown_outcome(id),
            false => error.with_transaction_id(id),
        })
    }

    fn send_remote_write(
        &self,
        volume: &str,
        write: RemoteWrite,
    ) -> Result<(Vec<Frame>, Statistics)> {
        match self.send_remote_operation(volume, Operation::Execute(write.clone())) {
            Err(error) if error.kind == ErrorKind::VolumeRecreated && error.may_be_applied => {
                Err(Error { kind: ErrorKind::OutcomeUnknown, ..error })
            }
            // That was the only attempt, so the replaced volume has had none. This clock may be behind.
            Err(error) if error.kind == ErrorKind::VolumeRecreated => {
                let write = RemoteWrite { is_dated: false, ..write };
                self.send_remote_operation(volume, Operation::Execute(write))
            }
            result => result,
        }
    }

    /// Adds this machine's time, a seed and its time zone. Fails if `script` reads a counter of an earlier call.
    fn complete_remote_script(&self, mut script: Script) -> Result<Box<Script>> {
        UnknownCounters::OUTSIDE_CONNECTION.check_script(&script)?;
        self.pin_time_and_seed(&mut script);
        capture_time_zone(&mut script);
        Ok(Box::new(script.to_wire()))
    }

    fn send_remote_operation(
        &self,
        volume: &str,
        operation: Operation,
    ) -> Result<(Vec<Frame>, Statistics)> {
        let start = self.get_statistics();
        let frames =
            self.get_admin().send_operation(&reference_by_name(volume), operation, false)?;
        Ok((frames, self.get_statistics().subtract_earlier(start)))
    }
}
