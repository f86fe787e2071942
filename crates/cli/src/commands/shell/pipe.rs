//! Runs piped input, whose author does not see an error before the statements that follow it.
//!
//! Invariant: no statement commits if anything in its transaction has failed. The text alone
//! determines the transactions.

use anyhow::{Result, anyhow};
use lazypage_client::TransactionBoundaries;
use lazypage_core::{limits::check_limit, script::tokens::tokenize};
use lazypage_executor::{Verb, find_verb, may_write};

use super::{Command, Shell};

const MAX_DEFERRED_BYTES: usize = 256 << 20;
/// SQLite gives these errors of its parser no code of their own.
const SYNTAX_ERROR_TEXTS: [&str; 2] = ["syntax error", "unrecognized token"];

#[derive(Default)]
pub(super) struct PipeState {
    boundaries: TransactionBoundaries,
    phase: Phase,
    is_running_deferred: bool,
}

#[derive(Default)]
enum Phase {
    #[default]
    Running,
    /// The rest of the transaction is skipped.
    Failed,
    /// A statement with a syntax error may have been or contained a BEGIN. The commands from the
    /// next write on are deferred: a COMMIT discards them, and a BEGIN or the input's end runs them.
    Undecided { commands: Vec<Command>, byte_count: usize },
}

impl Shell<'_> {
    pub(super) fn handle_piped_command(&mut self, command: Command) -> Result<()> {
        let (Command::Statement(text) | Command::Dot(text)) = &command;
        if let Command::Statement(sql) = &command {
            let was_autocommit = match (find_verb(sql), &self.pipe.phase) {
                (Verb::Commit, Phase::Undecided { commands, .. }) => begins_transaction(commands),
                (verb, _) => verb == Verb::Begin,
            };
            if was_autocommit {
                self.run_deferred_commands()?;
            }
            self.pipe.boundaries.push_statement(sql);
        }
        match &mut self.pipe.phase {
            Phase::Running => {}
            _ if !self.pipe.boundaries.is_open() => {
                self.pipe.phase = Phase::Running;
                let error = anyhow!("the transaction has failed; nothing was committed");
                return Ok(self.print_outcome(Err(error))?);
            }
            Phase::Failed => {
                self.pipe.boundaries.mark_statement_failed(text);
                return Ok(());
            }
            Phase::Undecided { commands, byte_count } => {
                let is_read = match &command {
                    Command::Statement(sql) => {
                        !may_write(sql) && !begins_transaction(std::slice::from_ref(&command))
                    }
                    Command::Dot(_) => true,
                };
                if !is_read || !commands.is_empty() {
                    *byte_count += size_of::<Command>() + text.len();
                    let description = "the input size in bytes after a syntax error";
                    check_limit(description, *byte_count, MAX_DEFERRED_BYTES)?;
                    commands.push(command);
                    return Ok(());
                }
                let result = self.run_command(&command);
                return Ok(self.print_outcome(result)?);
            }
        }
        let result = self.run_command(&command);
        if let Err(error) = &result {
            if self.pipe.boundaries.is_open() {
                self.connection.rollback();
                self.pipe.boundaries.mark_statement_failed(text);
                self.pipe.phase = Phase::Failed;
            } else if !self.pipe.is_running_deferred && may_hide_begin(text, error) {
                self.pipe.boundaries.push_statement("BEGIN");
                self.pipe.phase = Phase::Undecided { commands: Vec::new(), byte_count: 0 };
            }
        }
        Ok(self.print_outcome(result)?)
    }

    pub(super) fn finish_pipe(&mut self) -> Result<()> {
        self.run_deferred_commands()?;
        self.connection.rollback();
        let result = self.pipe.boundaries.check_closed();
        Ok(self.print_outcome(result.map(|()| String::new()).map_err(Into::into))?)
    }

    fn run_deferred_commands(&mut self) -> Result<()> {
        let Phase::Undecided { commands, .. } = &mut self.pipe.phase else { return Ok(()) };
        let commands = std::mem::take(commands);
        self.pipe = PipeState { is_running_deferred: true, ..PipeState::default() };
        commands.into_iter().try_for_each(|command| self.handle_piped_command(command))?;
        self.pipe.is_running_deferred = false;
        Ok(())
    }
}

fn may_hide_begin(sql: &str, error: &anyhow::Error) -> bool {
    SYNTAX_ERROR_TEXTS.iter().any(|text| error.to_string().contains(text))
        || tokenize(sql).any(|token| token.is_keyword("BEGIN") || token.is_keyword("SAVEPOINT"))
}

fn begins_transaction(commands: &[Command]) -> bool {
    let mut boundaries = TransactionBoundaries::default();
    for command in commands {
        if let Command::Statement(sql) = command {
            boundaries.push_statement(sql);
        }
    }
    boundaries.is_open()
}
