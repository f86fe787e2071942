//! `lazypage`: the servers, local clusters and the client, in one executable. See docs/reference/cli.md.

mod allocator;
mod commands;
mod context;
#[cfg(target_os = "linux")]
mod idle_memory;
mod interruption;
mod logging;
mod memory_setup;
mod memory_sizing;
mod output;

use std::process::ExitCode;

use clap::Parser;
use lazypage_node::LimitedAllocator;

use crate::{commands::Command, context::GlobalArguments, output::UsageError};

#[global_allocator]
static ALLOCATOR: LimitedAllocator<allocator::Allocator> = LimitedAllocator(allocator::Allocator);

const AFTER_HELP: &str = "\
Getting started:
  lazypage demo
  lazypage cluster up --data-dir cluster --detach
  export LAZYPAGE_CONFIG=cluster/client.toml
  lazypage import jobs.db jobs
  lazypage sql jobs 'SELECT count(*) FROM sqlite_schema' --replica tablet

Exit codes:
  1 error   2 usage   3 stale snapshot   4 snapshot expired or volume re-created   5 conflict
  6 unavailable, overloaded or not resident   7 permission denied   8 outcome unknown";

/// SQLite databases that devices replicate lazily, page by page
#[derive(Parser)]
#[command(name = "lazypage", version, after_help = AFTER_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    global: GlobalArguments,
}

fn main() -> ExitCode {
    if std::env::args_os().nth(1).is_some_and(|it| it == lazypage_node::WORKER_COMMAND) {
        memory_setup::purge_whole_huge_pages();
        // A node starts its workers so, and reports the exit status of one that fails.
        let Err(_) = lazypage_node::run_sql_worker();
        return ExitCode::FAILURE;
    }
    let Arguments { command, global } = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() && std::env::args_os().any(|it| it == "--json") => {
            let message = error.to_string().trim_start_matches("error: ").trim_end().to_owned();
            return output::print_result(Err(UsageError(message).into()), true);
        }
        Err(error) => error.exit(),
    };
    let filter = if command.is_server() { logging::SERVER_FILTER } else { logging::CLIENT_FILTER };
    logging::initialize_logging(filter, global.log_format);
    output::print_result(commands::run_command(command, &global), global.json)
}
