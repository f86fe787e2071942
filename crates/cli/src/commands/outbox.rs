//! `sync` and `outbox`: the queued writes of a replica, and what became of them.

use anyhow::Result;
use clap::Subcommand;
use lazypage_client::{
    ErrorKind, OutboxWrite, Replica, SyncReport, TransactionId,
    json::{add_statistics, convert_outbox, convert_sync_report, convert_write_result},
};
use serde_json::json;

use super::sql::format_result;
use crate::{
    context::{GlobalArguments, ReplicaArguments},
    output::{Report, format_table, get_exit_code},
};

#[derive(Subcommand)]
pub enum OutboxCommand {
    /// List the writes that are queued, refused, blocked or unknown
    List(ReplicaArguments),
    /// Send a refused write again, with its original expectations
    Retry {
        #[command(flatten)]
        replica: ReplicaArguments,
        #[arg(value_name = "ID")]
        transaction_id: TransactionId,
        /// Drop the expectations, and so overwrite what has changed
        #[arg(long)]
        force: bool,
        /// Only queue it, for the next sync
        #[arg(long)]
        offline: bool,
    },
    /// Delete a write that is refused, or that was never sent
    Discard {
        #[command(flatten)]
        replica: ReplicaArguments,
        #[arg(value_name = "ID")]
        transaction_id: TransactionId,
    },
}

pub fn run_sync_command(replica: &Replica) -> Result<Report> {
    let sync = replica.sync()?;
    warn_of_reassigned_rowids(&sync);
    // The sync has succeeded. Pages that this leaves unverified are checked when they are read.
    if let Err(error) = replica.revalidate_cache() {
        eprintln!("warning: some cached pages are not readable offline yet: {error}");
    }
    for (name, error) in &sync.failed_pins {
        eprintln!("warning: pinned query {name:?} failed: {error}");
    }
    let lsn = sync.snapshot.id.lsn;
    let mut json = add_statistics(convert_sync_report(&sync), replica.get_statistics());
    let text = format!("synced to LSN {lsn}; {} queued write(s) committed\n", sync.committed.len());
    if sync.refused.is_empty() {
        return Ok(Report::new(json, text));
    }
    let message = format!(
        "{} refused write(s) remain; resolve each with `lazypage outbox retry` or `discard`",
        sync.refused.len()
    );
    let text = format!("{text}{message}\n\n{}", format_writes(&sync.refused));
    (json["error"], json["message"]) = (ErrorKind::Conflict.to_string().into(), message.into());
    Ok(Report { exit_code: get_exit_code(ErrorKind::Conflict), ..Report::new(json, text) })
}

pub fn run_outbox_command(global: &GlobalArguments, command: OutboxCommand) -> Result<Report> {
    match command {
        OutboxCommand::List(replica) => {
            let writes = replica.open_replica(global)?.list_outbox();
            let transactions = convert_outbox(&writes);
            Ok(Report::new(json!({ "transactions": transactions }), format_writes(&writes)))
        }
        OutboxCommand::Retry { replica, transaction_id, force, offline } => {
            let replica = replica.open_replica(global)?;
            let retry_write = if force { Replica::force_write } else { Replica::retry_write };
            let id = retry_write(&replica, transaction_id)?;
            let pending = replica.watch_write(id);
            let pending =
                pending.ok_or_else(|| lazypage_core::error!(Internal, "write {id} is lost"))?;
            let result = if offline { pending.get_local_result() } else { pending.wait()? };
            replica.wait_for_own_writes();
            Ok(Report::new(convert_write_result(&result), format_result(&result)))
        }
        OutboxCommand::Discard { replica, transaction_id } => {
            replica.open_replica(global)?.discard_write(transaction_id)?;
            let json = json!({ "transaction_id": transaction_id.to_string() });
            Ok(Report::new(json, format!("discarded {transaction_id}")))
        }
    }
}

pub fn format_writes(writes: &[OutboxWrite]) -> String {
    let mut rows = Vec::new();
    for write in writes {
        rows.push(vec![write.state.as_str().to_owned(), write.transaction_id.to_string()]);
        let statements = write.script.iter().flat_map(|script| &script.statements);
        rows.extend(statements.map(|statement| vec!["  sql".to_owned(), statement.sql.clone()]));
        rows.extend(write.error.iter().map(|error| vec!["  error".to_owned(), error.to_string()]));
    }
    if writes.is_empty() { "the outbox is empty\n".to_owned() } else { format_table(rows) }
}

pub fn warn_of_reassigned_rowids(sync: &SyncReport) {
    for (id, range) in &sync.reassigned_rowids {
        eprintln!(
            "warning: write {id} committed, but not with the rowids {} to {} of {:?} that a read showed",
            range.first, range.last, range.table
        );
    }
}
