//! Runs a transaction of a connection again, after another commit has come first.

use lazypage_core::{Result, bail};

use super::{Connection, Opening, Phase, Transaction};
use crate::{TransactionRunner, WriteResult};

/// A step of [`run_shared_transaction`], which needs the connection to itself.
pub type ConnectionCall<'a> = &'a mut (dyn FnMut(&mut Connection) -> Result<()> + Send);

/// Like [`Replica::run_transaction`](crate::Replica::run_transaction), for a connection behind a
/// lock, which `body` uses too. `lock_connection` runs its argument under that lock.
///
/// The connection's earlier reads are the read token of every attempt. `body` may enclose its
/// statements in BEGIN and COMMIT, as an ORM does. Once it has committed a write, it never runs again.
/// The result is that of the final commit, unless `body` has made that itself.
///
/// A connection has one such call at a time. Another one fails with `InvalidArgument`.
pub fn run_shared_transaction<T, E>(
    lock_connection: impl Fn(ConnectionCall) -> Result<(), E>,
    body: impl FnMut() -> Result<T, E>,
) -> Result<(T, Option<WriteResult>), E> {
    let mut runner = None;
    lock_connection(&mut |connection| connection.create_runner().map(|new| runner = Some(new)))?;
    let mut runner = runner.expect("`lock_connection` runs its argument, or fails");
    let result = run_attempts(&lock_connection, &mut runner, body);
    _ = lock_connection(&mut |connection| {
        connection.has_runner = false;
        Ok(())
    });
    result
}

fn run_attempts<T, E>(
    lock_connection: impl Fn(ConnectionCall) -> Result<(), E>,
    runner: &mut TransactionRunner,
    mut body: impl FnMut() -> Result<T, E>,
) -> Result<(T, Option<WriteResult>), E> {
    loop {
        let (mut write_count, mut commit, mut may_run_again) = (0, None, false);
        lock_connection(&mut |connection| {
            write_count = connection.write_count;
            connection.begin_attempt(runner)
        })?;
        let result = body().and_then(|value| {
            lock_connection(&mut |connection| connection.commit().map(|result| commit = result))?;
            Ok(value)
        });
        // A connection that has been closed has rolled back, and must not hide the result.
        _ = lock_connection(&mut |connection| {
            connection.rollback();
            may_run_again = runner.finish_attempt() && connection.write_count == write_count;
            Ok(())
        });
        match result {
            Ok(value) => return Ok((value, commit.map(|result| runner.count_attempts(result)))),
            Err(error) if !may_run_again => return Err(error),
            Err(_) => {}
        }
    }
}

impl Connection {
    fn create_runner(&mut self) -> Result<TransactionRunner> {
        if self.is_in_transaction() || self.has_runner {
            bail!(InvalidArgument, "`run_transaction` cannot run within a transaction");
        }
        self.sync_once(None)?;
        let options = self.build_write_options(&self.transaction.reads)?;
        let runner = TransactionRunner::new(&self.replica, &options)?;
        self.has_runner = true;
        Ok(runner)
    }

    fn begin_attempt(&mut self, runner: &mut TransactionRunner) -> Result<()> {
        self.rollback();
        let phase = Phase::Writing(Box::new(runner.begin_attempt()?));
        self.transaction = Transaction {
            opening: Some(Opening::Runner),
            is_synced: true,
            view_data_version: Some(self.replica.get_data_version()),
            phase,
            ..Transaction::default()
        };
        Ok(())
    }
}
