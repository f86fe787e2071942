//! `feed`. The commands that read print one JSON line for each commit, with or without `--json`.

mod consume;

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use anyhow::Result;
use clap::Subcommand;
use lazypage_client::{
    admin::{
        Admin,
        feed::{FeedCommit, Row, SchemaChange, SchemaObject},
    },
    json::convert_value,
};
use lazypage_core::{Lsn, VolumeId};
use serde_json::{Map, Value, json};

use crate::output::{Report, format_commit_time, format_duration};

#[derive(Subcommand)]
pub enum FeedCommand {
    /// Print the commits of one volume
    Read {
        volume: String,
        /// Start after this snapshot
        #[arg(long, value_name = "LSN")]
        since: Lsn,
        /// The `volume_id` that came with --since. Needed once the volume is recovered or created again
        #[arg(long, value_name = "UUID")]
        id: Option<VolumeId>,
        /// Keep printing new commits
        #[arg(long)]
        follow: bool,
    },
    /// Start a consumer at the head of all volumes, or change its retention
    Create {
        consumer: String,
        /// How long its unread commits are kept, up to 30d [default: unchanged, or 3d for a new one]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        retention: Option<Duration>,
    },
    /// Print a consumer's unread commits, or pass them to a program and acknowledge them
    Consume(consume::ConsumeArguments),
    /// Release a consumer's commits of one volume
    Acknowledge {
        consumer: String,
        volume: String,
        /// The last commit to release
        #[arg(long)]
        lsn: Lsn,
        /// The `volume_id` of the commit, if the volume is deleted, was recovered, or has a name that was used before
        #[arg(long, value_name = "UUID")]
        id: Option<VolumeId>,
    },
    /// List the consumers
    List,
    /// Delete a consumer, and release its unread commits
    Delete { consumer: String },
}

pub fn run_feed_command(admin: &Admin, command: FeedCommand) -> Result<Report> {
    Ok(match command {
        FeedCommand::Read { volume, since, id, follow } => {
            let mut feed = admin.resume_feed(&volume, id, since)?;
            while print_commits(&feed.read_commits(follow)?)? && (follow || !feed.has_caught_up()) {
            }
            Report::already_printed()
        }
        FeedCommand::Consume(arguments) => {
            consume::run_consume_command(admin, arguments)?;
            Report::already_printed()
        }
        FeedCommand::Create { consumer, retention } => {
            match retention {
                Some(retention) => admin.create_consumer(&consumer, retention)?,
                None => admin.ensure_consumer(&consumer)?,
            }
            Report::new(json!({ "name": consumer }), format!("created consumer {consumer}"))
        }
        FeedCommand::Acknowledge { consumer, volume, lsn, id } => {
            let get_id = || admin.resolve_position(&volume, None, lsn).map(|head| head.volume_id);
            admin
                .open_consumer(&consumer)
                .acknowledge_positions([(id.map_or_else(get_id, Ok)?, lsn)])?;
            Report::new(
                json!({ "lsn": lsn }),
                format!("acknowledged volume {volume} up to LSN {lsn}"),
            )
        }
        FeedCommand::List => {
            let consumers = admin.list_consumers()?.into_iter().map(|consumer| {
                json!({
                    "name": consumer.name,
                    "retention": format_duration(consumer.retention_ms),
                    "unread_commit_count": consumer.unread_commit_count,
                })
            });
            Report::from_list(
                "consumers",
                consumers.collect(),
                &["name", "retention", "unread_commit_count"],
            )
        }
        FeedCommand::Delete { consumer } => {
            admin.delete_consumer(&consumer)?;
            Report::new(json!({ "name": consumer }), format!("deleted consumer {consumer}"))
        }
    })
}

fn write_commits(output: impl Write, commits: &[FeedCommit]) -> io::Result<()> {
    let mut output = BufWriter::new(output);
    commits.iter().try_for_each(|commit| writeln!(output, "{}", convert_commit(commit)))?;
    output.flush()
}

/// Returns false if the reader of the standard output has gone.
fn print_commits(commits: &[FeedCommit]) -> io::Result<bool> {
    match write_commits(io::stdout().lock(), commits) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true),
    }
}

fn convert_row(row: &Row) -> Map<String, Value> {
    row.iter().map(|(name, value)| (name.to_string(), convert_value(value))).collect()
}

fn convert_schema_change(SchemaChange { object_type, old, new }: &SchemaChange) -> Value {
    let convert_object =
        |SchemaObject { name, sql }: &SchemaObject| json!({ "name": name, "sql": sql });
    json!({ "type": object_type, "old": old.as_ref().map(convert_object), "new": new.as_ref().map(convert_object) })
}

fn convert_commit(commit: &FeedCommit) -> Value {
    let changes = commit.changes.iter().map(|change| {
        json!({
            "table": *change.table,
            "operation": change.operation.as_str(),
            "key": convert_row(&change.key),
            "rowid": change.rowid,
            "old": change.old.as_ref().map(convert_row),
            "new": change.new.as_ref().map(convert_row),
        })
    });
    json!({
        "volume": commit.volume,
        "volume_id": commit.volume_id.to_string(),
        "lsn": commit.lsn,
        "time": format_commit_time(commit.time_ms),
        "time_ms": commit.time_ms,
        "device": commit.device,
        "transaction_id": commit.transaction_id.to_string(),
        "events": commit.list_events(),
        "is_complete": commit.omission.is_none(),
        "restored_lsn": commit.get_restored_lsn(),
        "user_version": commit.user_version,
        "schema_changes": Vec::from_iter(commit.schema_changes.iter().map(convert_schema_change)),
        "changes": Vec::from_iter(changes),
    })
}
