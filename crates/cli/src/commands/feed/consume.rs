//! `feed consume`. It acknowledges a batch only once a program has confirmed it. A write to a pipe
//! confirms nothing: it succeeds before the reader has stored the lines.

use std::{
    ffi::OsString,
    io::{self, Read},
    process::Command,
    thread,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use lazypage_client::admin::{
    Admin,
    feed::{Consumer, ConsumerBatch, FeedCommit},
};

use super::{print_commits, write_commits};
use crate::output::UsageError;

const PROGRAM_HINT: &str = "run `feed consume NAME -- PROGRAM`, which acknowledges each batch that \
                            PROGRAM has read before its exit with status 0";

#[derive(Args)]
pub struct ConsumeArguments {
    consumer: String,
    /// Keep passing new commits to PROGRAM
    #[arg(long)]
    follow: bool,
    /// Print one batch, even if more follow, and leave it to `feed acknowledge`
    #[arg(long, conflicts_with_all = ["follow", "program"])]
    no_acknowledge: bool,
    /// Runs for each batch, with the lines as its standard input. Exit status 0 acknowledges them
    #[arg(last = true)]
    program: Vec<OsString>,
}

pub fn run_consume_command(admin: &Admin, arguments: ConsumeArguments) -> Result<()> {
    let ConsumeArguments { consumer, follow, no_acknowledge, program } = arguments;
    let mut consumer = admin.open_consumer(&consumer);
    if !program.is_empty() {
        return deliver_batches(&mut consumer, &program, follow);
    }
    if follow {
        return Err(UsageError(format!("--follow needs a program: {PROGRAM_HINT}")).into());
    }
    let ConsumerBatch { commits, error } = consumer.read_batch()?;
    print_commits(&commits)?;
    error.map_or(Ok(()), Err)?;
    if !no_acknowledge {
        ensure!(
            consumer.has_caught_up(),
            "more commits follow, and the printed ones are not acknowledged; {PROGRAM_HINT}"
        );
        if !commits.is_empty() {
            eprintln!("note: these commits are not acknowledged; {PROGRAM_HINT}");
        }
    }
    Ok(())
}

/// The error of a volume or a shard is printed, and the others continue. Without `follow`, it is also the
/// result once those have no further commit.
fn deliver_batches(consumer: &mut Consumer, program: &[OsString], follow: bool) -> Result<()> {
    let mut printed_kind = None;
    loop {
        let ConsumerBatch { commits, error } = consumer.read_batch()?;
        if !commits.is_empty() {
            run_program(program, &commits)?;
            consumer.acknowledge_commits(&commits)?;
        }
        if !follow && (commits.is_empty() || consumer.has_caught_up()) {
            return Ok(error.map_or(Ok(()), Err)?);
        }
        match error {
            Some(error) if printed_kind.replace(error.kind) != Some(error.kind) => {
                eprintln!("warning: {error}");
            }
            None if consumer.has_caught_up() => printed_kind = None,
            _ => {}
        }
    }
}

/// Fails unless `program` reads all lines of `commits`, and exits with status 0.
fn run_program(program: &[OsString], commits: &[FeedCommit]) -> Result<()> {
    let name = program[0].display();
    let (mut reader, writer) = io::pipe()?;
    let child = Command::new(&program[0]).args(&program[1..]).stdin(reader.try_clone()?).spawn();
    let mut child = child.with_context(|| format!("cannot start {name}"))?;
    thread::scope(|scope| {
        let writer_thread = scope.spawn(|| write_commits(writer, commits));
        let status = child.wait();
        // Emptying the pipe also ends the thread.
        let unread_bytes = io::copy(reader.by_ref(), &mut io::sink())?;
        writer_thread.join().expect("writing does not panic")?;
        let status = status?;
        ensure!(
            status.success(),
            "{name} has ended with {status}, so its batch is not acknowledged"
        );
        ensure!(
            unread_bytes == 0,
            "{name} has left {unread_bytes} bytes of its input unread, so its batch is not acknowledged"
        );
        Ok(())
    })
}
