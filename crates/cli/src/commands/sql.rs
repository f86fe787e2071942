//! `sql`: one transaction, on a replica or on the servers.

use std::{
    fs::File,
    io::{self, BufRead, Read},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result};
use clap::Args;
use lazypage_client::{
    ReadToken, Replica, Rows, Script, TransactionBoundaries, TransactionId, WriteMode,
    WriteOptions, WriteResult, WriteStatus,
    json::{self, add_statistics, convert_write_result, parse_write_mode},
};
use lazypage_core::limits::{MAX_SCRIPT_BYTES, check_limit};
use lazypage_executor::{may_write, split_statements};
use serde_json::json;

use super::{
    shell::{
        self,
        input::{StatementBuffer, read_lines},
    },
    sql_output::{SpooledRows, format_cell},
};
use crate::{
    context::{GlobalArguments, ReplicaArguments},
    output::{Report, UsageError, format_table},
};

/// Escapes and hexadecimal blobs make the text of a script longer than its encoding.
const MAX_INPUT_BYTES: usize = 2 * MAX_SCRIPT_BYTES;
/// A strict transaction with more SQL on standard input runs while it is read.
const MAX_BUFFERED_SQL_BYTES: usize = 1 << 20;

const OUTPUT_FAILURE: &str = "cannot write to standard output";

enum Input {
    Shell,
    Script(Box<Script>),
    /// These bytes, followed by the rest of standard input.
    Stream(Vec<u8>),
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("input").args(["sql", "script"]))]
#[command(mut_arg("replica", |argument| argument.required(false).required_unless_present("remote")))]
pub struct SqlArguments {
    #[command(flatten)]
    pub replica: ReplicaArguments,
    /// Statements, or - to read them from standard input. Without them, a shell opens
    sql: Option<String>,
    /// A JSON file of statements with parameters and bind names, in place of SQL
    #[arg(long, value_name = "FILE.json")]
    script: Option<PathBuf>,
    /// When another commit came first: strict refuses the write; checked commits it if it reads
    /// and changes the same rows; script runs it on the new data [default: strict, or checked
    /// with --offline or a submit token]
    #[arg(long, value_name = "strict|checked|script", value_parser = parse_write_mode)]
    pub mode: Option<WriteMode>,
    /// Run on the servers, with no replica and no lease. With --mode script, an UPDATE or DELETE of
    /// no row is a conflict
    #[arg(long, conflicts_with_all = ["replica", "cache_bytes", "no_sync", "offline", "retry", "reserve", "background"])]
    remote: bool,
    /// Stay on the replica's snapshot, and fetch pages as needed
    #[arg(long)]
    pub no_sync: bool,
    /// Use no network; queue a write for the next sync
    #[arg(long)]
    offline: bool,
    /// Run a stale or conflicting transaction again on the new data, until it commits
    #[arg(long, conflicts_with = "offline")]
    retry: bool,
    /// Delay all other writers until this transaction commits, for a long migration
    #[arg(long, conflicts_with = "offline")]
    reserve: bool,
    /// Let later writes that do not depend on this one commit before it, as for a large photo
    #[arg(long)]
    background: bool,
    /// Refuse the write if the results of the read that returned this token have changed
    #[arg(long, value_name = "READ_TOKEN", requires = "input")]
    based_on: Vec<ReadToken>,
    /// Identifies the write, so that a retry is applied once
    #[arg(long, value_name = "UUID", requires = "input")]
    transaction_id: Option<TransactionId>,
}

impl SqlArguments {
    pub fn build_write_options(&self) -> WriteOptions {
        let merge_tokens = |mut merged: ReadToken, token| {
            merged.merge(token);
            merged
        };
        WriteOptions {
            mode: self.mode,
            based_on: self.based_on.iter().cloned().reduce(merge_tokens),
            transaction_id: self.transaction_id,
            retry: self.retry,
            reserve: self.reserve,
            is_background: self.background,
            ..WriteOptions::default()
        }
    }

    /// Syncs unless a flag says otherwise, and fetches the pages of `script` in that round trip.
    pub fn sync_replica(&self, replica: &Replica, script: Option<&Script>) -> Result<()> {
        if !self.no_sync && !self.offline {
            // A script-mode write runs on the server and needs no pages.
            let script = script.filter(|_| self.mode != Some(WriteMode::Script));
            replica.sync_before_write(script.map(std::slice::from_ref).unwrap_or_default())?;
        }
        Ok(())
    }

    fn run_script(&self, replica: &Replica, script: &Script) -> Result<WriteResult> {
        self.sync_replica(replica, Some(script))?;
        Ok(replica.execute_script(script, &self.build_write_options())?)
    }

    /// Runs the statements of `input` as one transaction, and holds one of them at a time.
    fn run_stream(&self, replica: &Replica, input: impl BufRead) -> Result<WriteResult> {
        self.sync_replica(replica, None)?;
        let mut transaction = replica.begin_write(&self.build_write_options())?;
        let (mut buffer, mut last_rows) = (StatementBuffer::default(), Rows::default());
        let mut boundaries = TransactionBoundaries::default();
        let mut run_statements = |sql: String, line_number: usize| {
            split_statements(&sql).into_iter().try_for_each(|statement| {
                let result = (boundaries.push_script_statement(statement))
                    .and_then(|()| transaction.execute_script_statement(statement));
                last_rows = result.map_err(|mut error| {
                    error.message +=
                        &format!(" (in the statement that ends in line {line_number})");
                    error
                })?;
                anyhow::Ok(())
            })
        };
        let mut line_count = 0;
        for line in read_lines(input) {
            line_count += 1;
            buffer.push_line(&line?)?.map_or(Ok(()), |sql| run_statements(sql, line_count))?;
        }
        run_statements(buffer.take_text(), line_count)?;
        boundaries.check_closed()?;
        let mut result = transaction.commit()?;
        (result.rows.columns, result.rows.rows) = (last_rows.columns, last_rows.rows);
        Ok(result)
    }

    fn read_input(&self, is_json: bool) -> Result<Input> {
        let sql = match (&self.script, self.sql.as_deref()) {
            (Some(path), _) if path.extension().is_some_and(|it| it == "sql") => {
                let message = format!("--script takes JSON; for SQL, pass - and redirect {path:?}");
                return Err(UsageError(message).into());
            }
            (Some(path), _) => {
                let text = read_text(File::open(path), &path.to_string_lossy())?;
                return Ok(Input::Script(Box::new(json::parse_script(&text)?)));
            }
            (None, None) if !is_json && !self.remote => return Ok(Input::Shell),
            (None, None | Some("-")) => {
                let mut start = Vec::new();
                let mut limited_input = io::stdin().take(MAX_BUFFERED_SQL_BYTES as u64);
                limited_input.read_to_end(&mut start).context("cannot read standard input")?;
                let needs_script = self.mode.is_some_and(|mode| mode != WriteMode::Strict)
                    || self.remote
                    || self.offline
                    || self.retry
                    || self.reserve
                    || self.transaction_id.is_some();
                if start.len() == MAX_BUFFERED_SQL_BYTES && !needs_script {
                    return Ok(Input::Stream(start));
                }
                read_text(Ok(start.chain(io::stdin())), "standard input")?
            }
            (None, Some(sql)) => sql.to_owned(),
        };
        let script = lazypage_client::parse_script(&sql, &[]);
        if script.statements.is_empty() {
            return Err(UsageError("SQL has no statement".into()).into());
        }
        Ok(Input::Script(Box::new(script)))
    }
}

pub fn run_sql_command(global: &GlobalArguments, arguments: &SqlArguments) -> Result<Report> {
    let input = arguments.read_input(global.json)?;
    if let (true, Input::Script(script)) = (arguments.remote, &input) {
        return run_remote_script(global, arguments, script);
    }
    let replica = arguments.replica.open_replica(global)?;
    replica.set_offline(arguments.offline);
    let mut spool = None;
    let result = match input {
        Input::Shell => return shell::run_shell(&replica, arguments),
        Input::Script(script) if !script.statements.iter().any(|it| may_write(&it.sql)) => {
            let mut settings = replica.get_settings().clone();
            settings.set_row_spool(spool.insert(Arc::new(SpooledRows::new(global.json))).clone());
            arguments.run_script(&replica.with_settings(settings), &script)
        }
        Input::Script(script) => arguments.run_script(&replica, &script),
        Input::Stream(start) => arguments.run_stream(&replica, start.chain(io::stdin().lock())),
    };
    let result = result.map_err(|failure| {
        match (failure.downcast::<lazypage_core::Error>(), arguments.transaction_id) {
            (Ok(error), Some(id)) if error.transaction_id.is_none() => {
                error.with_transaction_id(id).into()
            }
            (Ok(error), _) => error.into(),
            (Err(failure), _) => failure,
        }
    })?;
    replica.wait_for_own_writes();

    let (statistics, status) = (replica.get_statistics(), replica.get_status());
    if status.refused_write_count > 0 {
        let count = status.refused_write_count;
        eprintln!("warning: {count} refused write(s) remain; see `lazypage outbox list`");
    }
    // The last statement may be a COMMIT, which leaves the rows of an earlier one in the spool.
    let spool = spool.filter(|_| !result.rows.columns.is_empty());
    if !global.json {
        let Some(spool) = spool else { return Ok(Report::new(json!({}), format_result(&result))) };
        spool.print_table(result.rows.columns).context(OUTPUT_FAILURE)?;
        return Ok(Report::already_printed());
    }
    let mut json = add_statistics(convert_write_result(&result), statistics);
    json["queued_write_count"] = status.queued_write_count.into();
    json["refused_write_count"] = status.refused_write_count.into();
    let Some(spool) = spool else { return Ok(Report::new(json, "")) };
    spool.print_json(&json).context(OUTPUT_FAILURE)?;
    Ok(Report::already_printed())
}

fn run_remote_script(
    global: &GlobalArguments,
    arguments: &SqlArguments,
    script: &Script,
) -> Result<Report> {
    let ReplicaArguments { volume, user_version, .. } = &arguments.replica;
    let script = Script { user_version: script.user_version.or(*user_version), ..script.clone() };
    let options = arguments.build_write_options();
    let result = global.connect_client()?.execute_remote(volume, &script, &options)?;
    Ok(match global.json {
        true => Report::new(convert_write_result(&result), ""),
        false => Report::new(json!({}), format_result(&result)),
    })
}

pub fn format_result(result: &WriteResult) -> String {
    format_rows(&result.rows) + &format_status(result)
}

/// Returns a line that says how far a write has come, or nothing for a read.
pub fn format_status(result: &WriteResult) -> String {
    match (result.status, result.transaction_id) {
        (WriteStatus::Queued, Some(id)) => format!("queued as {id}\n"),
        (WriteStatus::Committed(_), _) => format!("committed LSN {}\n", result.lsn),
        (WriteStatus::Unchanged, _) => "nothing changed\n".to_owned(),
        _ => String::new(),
    }
}

pub fn format_rows(rows: &Rows) -> String {
    if rows.columns.is_empty() {
        return String::new();
    }
    let body = rows.rows.iter().map(|row| row.iter().map(format_cell).collect());
    format_table(std::iter::once(rows.columns.clone()).chain(body).collect())
}

fn read_text(input: io::Result<impl Read>, input_name: &str) -> Result<String> {
    let mut bytes = Vec::new();
    input
        .and_then(|input| input.take(MAX_INPUT_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {input_name}"))?;
    check_limit("the input size in bytes", bytes.len(), MAX_INPUT_BYTES)?;
    String::from_utf8(bytes).with_context(|| format!("{input_name} is not UTF-8 text"))
}
