//! The interactive SQL shell. A statement outside `BEGIN` and `COMMIT` is its own transaction.

pub(super) mod input;
mod pipe;

use std::{
    io::{IsTerminal, Write},
    ops::ControlFlow,
};

use anyhow::{Result, bail};
use input::{StatementBuffer, read_lines};
use lazypage_client::{Connection, ConnectionOptions, Parameters, Replica, Value};
use lazypage_executor::split_statements;
use rustyline::{DefaultEditor, error::ReadlineError};

use super::{
    outbox::{format_conflicts, format_writes, run_sync_command},
    sql::{SqlArguments, format_rows, format_status},
};
use crate::output::{Report, describe_failure};

const BYTE_ORDER_MARK: char = '\u{feff}';
const HELP: &str = "\
End each statement with a semicolon. BEGIN and COMMIT group statements.
.tables          list the tables
.schema [TABLE]  show CREATE statements
.sync            upload queued writes and move to the latest snapshot
.outbox          list queued and refused writes
.conflicts       show the rows and columns of each conflict
.status          show the snapshot, resident pages and traffic
.quit            exit
";
const TABLES_SQL: &str = "SELECT name FROM sqlite_schema \
    WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name";
const SCHEMA_SQL: &str = "SELECT sql || ';' FROM sqlite_schema \
    WHERE sql NOT NULL AND (?1 IS NULL OR tbl_name = ?1 COLLATE NOCASE)";

enum Command {
    Statement(String),
    Dot(String),
}

#[derive(PartialEq)]
enum StopReason {
    /// A command has failed on a terminal.
    Failure,
    Quit,
}

struct Shell<'a> {
    connection: Connection,
    volume: &'a str,
    is_interactive: bool,
    input: StatementBuffer,
    pipe: pipe::PipeState,
    first_failure_code: Option<u8>,
}

/// With piped input, the exit code is that of the first failed statement.
pub fn run_shell(replica: &Replica, arguments: &SqlArguments) -> Result<Report> {
    arguments.sync_replica(replica, None)?;
    let options = ConnectionOptions {
        write_options: arguments.build_write_options(),
        syncs_before_transaction: !arguments.no_sync,
        ..ConnectionOptions::default()
    };
    let mut shell = Shell {
        connection: Connection::new(replica.clone(), options),
        volume: &arguments.replica.volume,
        is_interactive: std::io::stdin().is_terminal(),
        input: StatementBuffer::default(),
        pipe: Default::default(),
        first_failure_code: None,
    };
    let result = if shell.is_interactive { shell.read_terminal() } else { shell.read_pipe() };
    if shell.connection.is_in_transaction() {
        shell.connection.rollback();
        shell.print_outcome(Err(anyhow::anyhow!("no COMMIT follows BEGIN; rolled back")))?;
    }
    replica.wait_for_own_writes();
    result?;
    let exit_code = shell.first_failure_code.filter(|_| !shell.is_interactive).unwrap_or(0);
    Ok(Report { exit_code, ..Report::already_printed() })
}

impl Shell<'_> {
    fn read_terminal(&mut self) -> Result<()> {
        eprintln!("Enter SQL, or .help");
        let mut editor = DefaultEditor::new()?;
        let mut entry = String::new();
        loop {
            let prompt = match (self.input.is_empty(), self.connection.is_in_transaction()) {
                (false, _) => "...> ".to_owned(),
                (true, false) => format!("{}> ", self.volume),
                (true, true) => format!("{}*> ", self.volume),
            };
            match editor.readline(&prompt) {
                Ok(text) => {
                    let text = text + "\n";
                    entry += &text;
                    // A paste has several lines. A failure skips the rest, which may be a COMMIT.
                    let mut lines = text.split_inclusive('\n');
                    for line in lines.by_ref() {
                        match self.handle_line(line)? {
                            ControlFlow::Continue(()) => {}
                            ControlFlow::Break(StopReason::Failure) => break,
                            ControlFlow::Break(StopReason::Quit) => return Ok(()),
                        }
                    }
                    if let Some(line) = lines.map(str::trim).find(|line| !line.is_empty()) {
                        eprintln!("Skipped the rest of the pasted text, from {line:?}");
                    }
                    if self.input.is_empty() {
                        editor.add_history_entry(std::mem::take(&mut entry).trim())?;
                    }
                }
                Err(ReadlineError::Interrupted) => (self.input, entry) = Default::default(),
                Err(ReadlineError::Eof) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The line editor would drop carriage returns and apply backspaces, in string literals too.
    fn read_pipe(&mut self) -> Result<()> {
        for line in read_lines(std::io::stdin().lock()) {
            if self.handle_line(&line?)? == ControlFlow::Break(StopReason::Quit) {
                break;
            }
        }
        let sql = self.input.take_text();
        let _ = self.run_statements(&sql)?;
        self.finish_pipe()
    }

    /// `line` includes its line break.
    fn handle_line(&mut self, line: &str) -> Result<ControlFlow<StopReason>> {
        let command = line.trim_start_matches(BYTE_ORDER_MARK).trim();
        if command.starts_with('.') && self.input.is_empty() {
            if matches!(command.split_whitespace().next(), Some(".q" | ".quit" | ".exit")) {
                return Ok(ControlFlow::Break(StopReason::Quit));
            }
            return self.handle_command(Command::Dot(command.to_owned()));
        } else if command.starts_with('#') && self.input.is_empty() {
            // A comment, as in the `sqlite3` shell.
        } else if let Some(sql) = self.input.push_line(line)? {
            return self.run_statements(&sql);
        }
        Ok(ControlFlow::Continue(()))
    }

    /// On a terminal, a failure skips the rest of `sql`, as in the `sqlite3` shell.
    fn run_statements(&mut self, sql: &str) -> Result<ControlFlow<StopReason>> {
        for sql in split_statements(sql) {
            let flow = self.handle_command(Command::Statement(sql.to_owned()))?;
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn handle_command(&mut self, command: Command) -> Result<ControlFlow<StopReason>> {
        if !self.is_interactive {
            return self.handle_piped_command(command).map(ControlFlow::Continue);
        }
        let result = self.run_command(&command);
        let flow = if result.is_ok() {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(StopReason::Failure)
        };
        self.print_outcome(result)?;
        Ok(flow)
    }

    /// Returns the text to print.
    fn run_command(&mut self, command: &Command) -> Result<String> {
        let result = match command {
            Command::Dot(line) => return self.run_dot_command(line),
            Command::Statement(sql) => self.connection.execute(sql, Parameters::default())?,
        };
        if result.rows.is_truncated && result.commit.is_none() {
            self.connection.rollback();
            let message = "a transaction that runs at its COMMIT has no RETURNING rows before that, \
                           and is rolled back; run the statement outside BEGIN, or use --mode checked";
            return Err(
                lazypage_core::Error::new(lazypage_core::ErrorKind::Unsupported, message).into()
            );
        }
        Ok(format_rows(&result.rows) + &result.commit.as_ref().map_or(String::new(), format_status))
    }

    fn print_outcome(&mut self, result: Result<String>) -> std::io::Result<()> {
        match result {
            Ok(text) => std::io::stdout().write_all(text.as_bytes()),
            Err(error) => {
                let report = describe_failure(&error);
                self.first_failure_code.get_or_insert(report.exit_code);
                std::io::stderr().write_all(&report.text)
            }
        }
    }

    fn run_dot_command(&mut self, line: &str) -> Result<String> {
        let (command, argument) = line.split_once(' ').unwrap_or((line, ""));
        let argument = Some(argument.trim()).filter(|text| !text.is_empty());
        let replica = self.connection.get_replica();
        match command {
            ".help" => Ok(HELP.to_owned()),
            ".tables" => self.list_first_column(TABLES_SQL, &[]),
            ".schema" => self.list_first_column(SCHEMA_SQL, &[argument.into()]),
            ".outbox" => Ok(format_writes(&replica.list_outbox())),
            ".conflicts" => Ok(format_conflicts(&replica.list_conflicts()?)),
            ".sync" => Ok(String::from_utf8(run_sync_command(replica)?.text)?),
            ".status" => {
                let (status, traffic) = (replica.get_status(), replica.get_statistics());
                let snapshot = status.snapshot.unwrap_or_default();
                Ok(format!(
                    "LSN {}; {} pages resident of {}; fetched {} pages ({} bytes) in {} round trips\n",
                    snapshot.id.lsn,
                    status.resident_page_count,
                    snapshot.page_count,
                    traffic.pages_fetched,
                    traffic.bytes_down,
                    traffic.round_trips
                ))
            }
            _ => bail!("unknown command {command}; .help lists the commands"),
        }
    }

    fn list_first_column(&mut self, sql: &str, parameters: &[Value]) -> Result<String> {
        let rows = self.connection.execute(sql, parameters.into())?.rows;
        let lines = rows.rows.iter().flat_map(|row| match row.first() {
            Some(Value::Text(text)) => text.lines(),
            _ => "".lines(),
        });
        Ok(crate::output::format_table(
            lines.map(|line| vec![line.replace('\t', "    ")]).collect(),
        ))
    }
}
