//! The interactive SQL shell. A statement outside `BEGIN` and `COMMIT` is its own transaction.

use std::{
    io::{BufRead, IsTerminal, Read, Write},
    ops::ControlFlow,
};

use anyhow::{Context, Result, bail};
use lazypage_client::{
    Replica, Script, Statement, Value, WriteMode, WriteTransaction, parse_script,
};
use lazypage_core::limits::check_limit;
use lazypage_script::{Verb, find_verb, is_complete_sql, split_statements};
use rustyline::{DefaultEditor, error::ReadlineError};

use super::{
    outbox::{format_writes, run_sync_command},
    sql::{MAX_INPUT_BYTES, SqlArguments, format_result, format_rows},
};
use crate::output::{Report, describe_failure};

const BYTE_ORDER_MARK: char = '\u{feff}';
const HELP: &str = "\
End each statement with a semicolon. BEGIN and COMMIT group statements.
.tables          list the tables
.schema [TABLE]  show CREATE statements
.sync            upload queued writes and move to the latest snapshot
.outbox          list queued and refused writes
.status          show the snapshot, resident pages and traffic
.quit            exit
";
const TABLES_SQL: &str = "SELECT name FROM sqlite_schema \
    WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name";
const SCHEMA_SQL: &str = "SELECT sql || ';' FROM sqlite_schema \
    WHERE sql NOT NULL AND (?1 IS NULL OR tbl_name = ?1 COLLATE NOCASE)";

enum Transaction {
    /// Runs each statement as it is entered.
    Interactive(Box<WriteTransaction>),
    /// Runs at `COMMIT`, because the server or a retry needs all statements at once.
    Buffered(Script),
    /// `BEGIN` has failed, or a statement of piped input has. Later statements must not commit.
    Aborted,
}

struct Shell<'a> {
    replica: &'a Replica,
    arguments: &'a SqlArguments,
    is_interactive: bool,
    /// The lines of a statement that is not yet complete.
    input: String,
    transaction: Option<Transaction>,
    first_failure_code: Option<u8>,
}

/// With piped input, the exit code is that of the first failed statement.
pub fn run_shell(replica: &Replica, arguments: &SqlArguments) -> Result<Report> {
    arguments.sync_replica(replica, None)?;
    let mut shell = Shell {
        replica,
        arguments,
        is_interactive: std::io::stdin().is_terminal(),
        input: String::new(),
        transaction: None,
        first_failure_code: None,
    };
    let result = if shell.is_interactive { shell.read_terminal() } else { shell.read_pipe() };
    if shell.transaction.take().is_some() {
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
        loop {
            let prompt = match (self.input.trim().is_empty(), &self.transaction) {
                (false, _) => "...> ".to_owned(),
                (true, None) => format!("{}> ", self.arguments.replica.volume),
                (true, Some(_)) => format!("{}*> ", self.arguments.replica.volume),
            };
            match editor.readline(&prompt) {
                Ok(line) => {
                    let entry = format!("{}{line}", self.input);
                    if self.handle_line(&(line + "\n"))?.is_break() {
                        return Ok(());
                    }
                    if self.input.is_empty() {
                        editor.add_history_entry(entry.trim())?;
                    }
                }
                Err(ReadlineError::Interrupted) => self.input.clear(),
                Err(ReadlineError::Eof) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The line editor would drop carriage returns and apply backspaces, in string literals too.
    fn read_pipe(&mut self) -> Result<()> {
        let mut stdin = std::io::stdin().lock();
        for line_number in 1.. {
            let mut bytes = Vec::new();
            if (&mut stdin).take(MAX_INPUT_BYTES as u64 + 1).read_until(b'\n', &mut bytes)? == 0 {
                break;
            }
            check_limit(
                "a statement's size in bytes",
                self.input.len() + bytes.len(),
                MAX_INPUT_BYTES,
            )?;
            let line = String::from_utf8(bytes).with_context(|| {
                format!("line {line_number} of standard input is not UTF-8 text")
            })?;
            if self.handle_line(&line)?.is_break() {
                break;
            }
        }
        self.run_input()
    }

    /// `line` includes its line break.
    fn handle_line(&mut self, line: &str) -> Result<ControlFlow<()>> {
        let command = line.trim_start_matches(BYTE_ORDER_MARK).trim();
        // Comments may precede a command, unless they are still open.
        if command.starts_with('.') && split_statements(&format!("{}.", self.input)) == ["."] {
            self.input.clear();
            if matches!(command, ".quit" | ".exit") {
                return Ok(ControlFlow::Break(()));
            }
            let result = self.run_dot_command(command);
            self.print_outcome(result)?;
        } else {
            self.input += line;
            if line.contains(';') && is_complete_sql(&self.input) {
                self.run_input()?;
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn run_input(&mut self) -> Result<()> {
        for statement in split_statements(&std::mem::take(&mut self.input)) {
            let result = self.run_statement(statement);
            // Nobody reads the error before the COMMIT that follows in a file.
            if result.is_err() && !self.is_interactive && self.transaction.is_some() {
                self.transaction = Some(Transaction::Aborted);
            }
            self.print_outcome(result)?;
        }
        Ok(())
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

    fn run_statement(&mut self, sql: &str) -> Result<String> {
        match (find_verb(sql), &mut self.transaction) {
            (Verb::Begin, Some(_)) => bail!("a transaction is already open"),
            (Verb::Begin, None) => {
                self.transaction = Some(Transaction::Aborted);
                self.transaction = Some(self.begin_transaction()?);
            }
            (Verb::Commit | Verb::Rollback, None) => bail!("no transaction is open"),
            (Verb::Rollback, Some(_)) => self.transaction = None,
            (Verb::Commit, Some(_)) => return self.commit_transaction(),
            (_, None) => return self.run_script(&parse_script(sql, &[])),
            (_, Some(Transaction::Interactive(transaction))) => {
                return Ok(format_rows(&transaction.execute(sql, &[])?));
            }
            (_, Some(Transaction::Buffered(script))) => script.statements.push(Statement::new(sql)),
            (_, Some(Transaction::Aborted)) => bail!("the transaction has failed; enter ROLLBACK"),
        }
        Ok(String::new())
    }

    fn begin_transaction(&self) -> Result<Transaction> {
        let options = self.arguments.build_write_options();
        if options.mode == Some(WriteMode::Script) || options.retry || options.reserve {
            return Ok(Transaction::Buffered(Script::default()));
        }
        self.arguments.sync_replica(self.replica, None)?;
        Ok(Transaction::Interactive(Box::new(self.replica.begin_write(&options)?)))
    }

    fn commit_transaction(&mut self) -> Result<String> {
        match self.transaction.take() {
            Some(Transaction::Interactive(transaction)) => {
                Ok(format_result(&transaction.commit()?))
            }
            Some(Transaction::Buffered(script)) => self.run_script(&script),
            Some(Transaction::Aborted) | None => {
                bail!("the transaction has failed; nothing was committed")
            }
        }
    }

    fn run_script(&self, script: &Script) -> Result<String> {
        Ok(format_result(&self.arguments.run_transaction(self.replica, script)?))
    }

    fn run_dot_command(&mut self, line: &str) -> Result<String> {
        let (command, argument) = line.split_once(' ').unwrap_or((line, ""));
        let argument = Some(argument.trim()).filter(|text| !text.is_empty());
        match command {
            ".help" => Ok(HELP.to_owned()),
            ".tables" => self.list_first_column(TABLES_SQL, &[]),
            ".schema" => self.list_first_column(SCHEMA_SQL, &[argument.into()]),
            ".outbox" => Ok(format_writes(&self.replica.list_outbox())),
            ".sync" => Ok(String::from_utf8(run_sync_command(self.replica)?.text)?),
            ".status" => {
                let (status, traffic) = (self.replica.get_status(), self.replica.get_statistics());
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
        let rows = match &mut self.transaction {
            Some(Transaction::Interactive(transaction)) => transaction.execute(sql, parameters)?,
            _ => self.replica.query(sql, parameters)?.rows,
        };
        let lines = rows.rows.iter().flat_map(|row| match row.first() {
            Some(Value::Text(text)) => text.lines(),
            _ => "".lines(),
        });
        Ok(crate::output::format_table(
            lines.map(|line| vec![line.replace('\t', "    ")]).collect(),
        ))
    }
}
