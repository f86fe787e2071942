//! Logs on standard error. `LAZYPAGE_LOG` selects levels, in the syntax of `RUST_LOG`.

use std::io::IsTerminal;

use clap::ValueEnum;
use tracing_subscriber::EnvFilter;

const FILTER_VARIABLE: &str = "LAZYPAGE_LOG";
/// The Raft library logs every message at `info`, and every failed send at `warn`.
pub const SERVER_FILTER: &str = "warn,lazypage=info";
pub const CLIENT_FILTER: &str = "error,lazypage_backup=warn";

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    /// One line of text per event
    Text,
    /// One JSON object per event
    Json,
}

/// Without `format`, logs are text on a terminal and JSON elsewhere.
pub fn initialize_logging(default_filter: &str, format: Option<LogFormat>) {
    let filter = EnvFilter::try_from_env(FILTER_VARIABLE).unwrap_or_else(|_| default_filter.into());
    let is_terminal = std::io::stderr().is_terminal();
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    match format.unwrap_or(if is_terminal { LogFormat::Text } else { LogFormat::Json }) {
        LogFormat::Text => builder.with_ansi(is_terminal).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
