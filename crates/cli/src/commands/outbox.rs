//! `sync` and `outbox`: the queued writes of a replica, and what became of them.

use anyhow::Result;
use clap::Subcommand;
use lazypage_client::{
    ColumnConflict, ConflictToken, ErrorKind, OutboxWrite, Replica, Resolution, RowCause,
    TransactionId, UploadProgress, WriteConflict,
    json::{
        add_statistics, convert_outbox, convert_sync_report, convert_write_conflict,
        convert_write_result, describe_status, parse_resolution,
    },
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
    /// Show each conflict's rows and columns: the base value, mine and theirs
    Conflicts(ReplicaArguments),
    /// Resolve a conflict, and send the writes that it blocked
    #[command(group = clap::ArgGroup::new("resolution").args(["keep", "values"]).required(true))]
    Resolve {
        #[command(flatten)]
        replica: ReplicaArguments,
        /// From `outbox conflicts`. It holds the values that were shown
        token: ConflictToken,
        /// The side whose values to keep
        #[arg(long, value_parser = ["mine", "theirs"])]
        keep: Option<String>,
        /// New values by column name, such as '{"status": "done"}'. Other columns keep mine.
        /// An array has "mine", "theirs" or such an object for each row
        #[arg(long, value_name = "JSON", value_parser = |text: &str| text.parse::<serde_json::Value>())]
        values: Option<serde_json::Value>,
        /// Only queue the result, for the next sync
        #[arg(long)]
        offline: bool,
    },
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
    // The sync has succeeded. Pages that this leaves unverified are checked when they are read.
    if let Err(error) = replica.revalidate_cache() {
        eprintln!("warning: some cached pages are not readable offline yet: {error}");
    }
    for (name, error) in &sync.failed_pins {
        eprintln!("warning: pinned query {name:?} failed: {error}");
    }
    let lsn = sync.snapshot.id.lsn;
    let mut json = add_statistics(convert_sync_report(&sync), replica.get_statistics());
    let mut text =
        format!("synced to LSN {lsn}; {} queued write(s) committed\n", sync.committed.len());
    for (id, snapshot) in &sync.forced {
        text += &format!(
            "another copy of this replica has forced write {id}, at LSN {}\n",
            snapshot.lsn
        );
    }
    if sync.refused.is_empty() {
        return Ok(Report::new(json, text));
    }
    let message =
        format!("{} refused write(s) remain; see `lazypage outbox conflicts`", sync.refused.len());
    let text = format!("{text}{message}\n\n{}", format_writes(&sync.refused));
    (json["error"], json["message"]) = (ErrorKind::Conflict.to_string().into(), message.into());
    Ok(Report { exit_code: get_exit_code(ErrorKind::Conflict), ..Report::new(json, text) })
}

pub fn run_outbox_command(global: &GlobalArguments, command: OutboxCommand) -> Result<Report> {
    match command {
        OutboxCommand::List(replica) => {
            let replica = replica.open_replica(global)?;
            let mut writes = replica.list_outbox();
            for write in writes.iter_mut().filter(|it| global.json && it.has_omitted_parameters) {
                write.script = replica.read_write_script(write.transaction_id)?;
                write.has_omitted_parameters = false;
            }
            let transactions = convert_outbox(&writes);
            Ok(Report::new(json!({ "transactions": transactions }), format_writes(&writes)))
        }
        OutboxCommand::Conflicts(replica) => {
            let conflicts = replica.open_replica(global)?.list_conflicts()?;
            let items: Vec<_> = conflicts.iter().map(convert_write_conflict).collect();
            Ok(Report::new(json!({ "conflicts": items }), format_conflicts(&conflicts)))
        }
        OutboxCommand::Resolve { replica, token, keep, values, offline } => {
            let resolution = parse_resolution(&values.unwrap_or(keep.into()))?;
            let replica = replica.open_replica(global)?;
            replica.set_offline(offline);
            // The servers do not compare a value that the resolution leaves alone.
            if !offline && matches!(resolution, Resolution::KeepTheirs | Resolution::PerRow(_)) {
                replica.sync_before_write(&[])?;
            }
            replica.resolve_conflict(&token, &resolution)?;
            if offline {
                return Ok(Report::new(
                    describe_status(&replica),
                    "resolved; the next sync sends it",
                ));
            }
            run_sync_command(&replica)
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
            let note = if result.is_forced {
                "another copy of this replica has forced this write\n"
            } else {
                ""
            };
            Ok(Report::new(
                convert_write_result(&result),
                format!("{note}{}", format_result(&result)),
            ))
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
        let UploadProgress { sent_bytes, total_bytes } = write.progress;
        if (1..total_bytes).contains(&sent_bytes) {
            rows.push(vec!["  sent".to_owned(), format!("{sent_bytes} of {total_bytes} bytes")]);
        }
        rows.extend(write.error.iter().map(|error| vec!["  error".to_owned(), error.to_string()]));
    }
    if writes.is_empty() { "the outbox is empty\n".to_owned() } else { format_table(rows) }
}

pub fn format_conflicts(conflicts: &[WriteConflict]) -> String {
    let mut lines = Vec::new();
    let mut add_line = |label: &str, text: String| lines.push(vec![label.to_owned(), text]);
    for conflict in conflicts {
        add_line("conflict", conflict.transaction_id.to_string());
        if conflict.rows.iter().all(|row| row.cause >= RowCause::Failed) {
            add_line("  error", conflict.error.to_string());
        }
        for row in &conflict.rows {
            let key: Vec<_> = row.key.iter().map(|(name, it)| format!("{name} = {it}")).collect();
            add_line("  row", format!("{} ({})", row.table, key.join(", ")));
            if row.cause != RowCause::Assigned {
                add_line("    cause", row.cause.as_str().to_owned());
            }
            if row.is_replaced {
                add_line("    replaced", "by another row, which `mine` changes".to_owned());
            } else if row.is_inserted_by_them {
                add_line("    inserted", "by them".to_owned());
            }
            for (is_deleted, side) in
                [(row.is_deleted_by_me, "me"), (row.is_deleted_by_them, "them")]
            {
                if is_deleted {
                    add_line("    deleted", format!("by {side}"));
                }
            }
            for ColumnConflict { name, base, mine, theirs } in &row.columns {
                add_line(
                    &format!("    {name}"),
                    format!("base {base}, mine {mine}, theirs {theirs}"),
                );
            }
        }
        conflict.blocked_ids.iter().for_each(|id| add_line("  blocks", id.to_string()));
        add_line("  token", conflict.token.to_string());
    }
    if conflicts.is_empty() { "there is no conflict\n".to_owned() } else { format_table(lines) }
}
