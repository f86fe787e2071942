//! What a command prints, and its exit code.
//!
//! With `--json`, standard output is exactly one JSON value, for a failure too. Progress and logs
//! go to standard error.

use std::{
    io::Write,
    process::ExitCode,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use lazypage_client::json::convert_error;
use lazypage_core::{Error, ErrorKind};
use serde_json::{Value, json};

pub const USAGE_EXIT_CODE: u8 = 2;

/// The result of a command, in both output formats.
pub struct Report {
    pub json: Value,
    pub text: Vec<u8>,
    pub exit_code: u8,
}

impl Report {
    /// A success. A line break is added to non-empty `text`.
    pub fn new(json: Value, text: impl Into<String>) -> Self {
        let mut text = text.into();
        if !text.is_empty() && !text.ends_with('\n') {
            text.push('\n');
        }
        Self { json, text: text.into(), exit_code: 0 }
    }

    /// A success whose command has printed its output itself.
    pub fn already_printed() -> Self {
        Self::new(Value::Null, "")
    }

    /// A list of JSON objects under `field`, shown as a table of `columns`.
    pub fn from_list(field: &str, items: Vec<Value>, columns: &[&str]) -> Self {
        let text = format_objects(&items, columns);
        Self::new(json!({ field: items }), text)
    }

    /// Adds the fields of `other`, and its text after an empty line.
    pub fn append_report(&mut self, other: Self) {
        if let (Value::Object(fields), Value::Object(other_fields)) = (&mut self.json, other.json) {
            fields.extend(other_fields);
        }
        self.text.push(b'\n');
        self.text.extend(other.text);
    }

    /// A JSON object, shown as one line per entry of `fields`.
    pub fn from_fields(json: Value, fields: &[&str]) -> Self {
        let rows = fields.iter().map(|&field| vec![field.to_owned(), format_cell(&json[field])]);
        let text = format_table(rows.collect());
        Self::new(json, text)
    }
}

/// A mistake in the command line that the argument parser cannot detect.
#[derive(Debug)]
pub struct UsageError(pub String);

impl std::fmt::Display for UsageError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for UsageError {}

/// Prints the result of a command and returns its exit code.
pub fn print_result(result: anyhow::Result<Report>, is_json: bool) -> ExitCode {
    let report = result.unwrap_or_else(|error| {
        let report = describe_failure(&error);
        if !is_json {
            let _ = std::io::stderr().write_all(&report.text);
        }
        Report { text: Vec::new(), ..report }
    });
    match ignore_broken_pipe(print_report(&report, is_json)) {
        Err(error) => {
            eprintln!("error: cannot write to standard output: {error}");
            ExitCode::FAILURE
        }
        Ok(()) => ExitCode::from(report.exit_code),
    }
}

/// A reader such as `head` may end before the output does.
pub fn ignore_broken_pipe(result: std::io::Result<()>) -> std::io::Result<()> {
    result.or_else(
        |error| if error.kind() == std::io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) },
    )
}

pub fn print_report(report: &Report, is_json: bool) -> std::io::Result<()> {
    let mut output = std::io::stdout().lock();
    if is_json && !report.json.is_null() {
        output.write_all(format!("{}\n", report.json).as_bytes())?;
    } else {
        output.write_all(&report.text)?;
    }
    output.flush()
}

pub fn describe_failure(failure: &anyhow::Error) -> Report {
    if let Some(UsageError(message)) = failure.downcast_ref() {
        let json = json!({ "error": "Usage", "message": message });
        return Report {
            exit_code: USAGE_EXIT_CODE,
            ..Report::new(json, format!("error: {message}"))
        };
    }
    let error = failure.downcast_ref::<Error>().cloned().unwrap_or_else(|| {
        let is_io = failure.chain().any(|cause| cause.is::<std::io::Error>());
        let kind = if is_io { ErrorKind::Io } else { ErrorKind::InvalidArgument };
        Error::new(kind, format!("{failure:#}"))
    });
    let message = format!("error: {error}");
    let mut text: String = message.lines().map(|it| escape_control_characters(it) + "\n").collect();
    if let Some(advice) = get_advice(&error) {
        text += &format!("hint: {advice}\n");
    }
    Report { exit_code: get_exit_code(error.kind), ..Report::new(convert_error(&error), text) }
}

pub fn get_exit_code(kind: ErrorKind) -> u8 {
    match kind {
        ErrorKind::StaleSnapshot => 3,
        ErrorKind::SnapshotExpired | ErrorKind::VolumeRecreated => 4,
        ErrorKind::Conflict => 5,
        ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::NotResident => 6,
        ErrorKind::PermissionDenied | ErrorKind::TokenExpired => 7,
        ErrorKind::OutcomeUnknown => 8,
        _ => 1,
    }
}

fn get_advice(error: &Error) -> Option<String> {
    let advice = match (error.kind, error.transaction_id) {
        (ErrorKind::Unavailable | ErrorKind::Overloaded, Some(id)) => {
            return Some(format!("the write may yet be applied; retry with --transaction-id {id}"));
        }
        (ErrorKind::Unavailable | ErrorKind::Overloaded, None) if error.may_be_applied => {
            "the change may yet be applied; check that the cluster is running, and then its state"
        }
        (ErrorKind::Unavailable, None) => "check that the cluster is running, or raise --timeout",
        (ErrorKind::StaleSnapshot, _) => "nothing was applied; read the latest snapshot and retry",
        (ErrorKind::NotResident, _) => "run the query once without --offline to fetch its pages",
        (ErrorKind::PermissionDenied | ErrorKind::TokenExpired, _) => {
            "`lazypage token create` makes a token; pass it in LAZYPAGE_TOKEN"
        }
        (ErrorKind::VolumeRecreated, _) => "the next sync resets the replica and keeps its outbox",
        (ErrorKind::OutcomeUnknown, _) => "check the data before you write again under a new id",
        _ => return None,
    };
    Some(advice.to_owned())
}

pub fn format_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(convert_time(unix_time_ms)).to_string()
}

/// Like [`format_time`] with milliseconds, so that `--at` with the result selects that commit.
pub fn format_commit_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_millis(convert_time(unix_time_ms)).to_string()
}

/// Formats a duration as commands accept it, with days as the largest unit.
pub fn format_duration(duration_ms: u64) -> String {
    const DAY_MS: u64 = 24 * 60 * 60 * 1000;
    let rest = humantime::format_duration(Duration::from_millis(duration_ms % DAY_MS));
    match (duration_ms / DAY_MS, duration_ms % DAY_MS) {
        (0, _) => rest.to_string(),
        (day_count, 0) => format!("{day_count}d"),
        (day_count, _) => format!("{day_count}d {rest}"),
    }
}

fn convert_time(unix_time_ms: u64) -> SystemTime {
    // The last millisecond of the year 9999, beyond which RFC 3339 has no representation.
    const MAX_TIME_MS: u64 = 253_402_300_799_999;
    UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(MAX_TIME_MS))
}

/// Formats JSON objects as a table with a header of `columns`.
pub fn format_objects(items: &[Value], columns: &[&str]) -> String {
    let header = columns.iter().map(|&column| column.to_owned()).collect();
    let format_row = |item: &Value| columns.iter().map(|&it| format_cell(&item[it])).collect();
    format_table(std::iter::once(header).chain(items.iter().map(format_row)).collect())
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(format_cell).collect::<Vec<_>>().join(", "),
        value => value.to_string(),
    }
}

/// Aligns columns. Control characters are escaped, so stored text cannot drive the terminal.
pub fn format_table(mut rows: Vec<Vec<String>>) -> String {
    let mut widths = ColumnWidths::default();
    rows.iter_mut().for_each(|row| widths.add_row(row));
    rows.iter().map(|row| widths.format_row(row)).collect()
}

/// The widths of a table's columns, in characters.
#[derive(Default)]
pub struct ColumnWidths(Vec<usize>);

impl ColumnWidths {
    /// One long value must not pad every other row to its length.
    const MAX_PADDED_WIDTH: usize = 60;

    /// Escapes the control characters in `row`, and widens the columns for it.
    pub fn add_row(&mut self, row: &mut [String]) {
        self.0.resize(self.0.len().max(row.len()), 0);
        for (cell, width) in row.iter_mut().zip(&mut self.0) {
            if cell.contains(char::is_control) {
                *cell = escape_control_characters(cell);
            }
            *width = cell.chars().take(Self::MAX_PADDED_WIDTH).count().max(*width);
        }
    }

    /// Returns the line of a `row` that was added.
    pub fn format_row(&self, row: &[impl AsRef<str>]) -> String {
        let mut line = String::new();
        if let Some((last_cell, cells)) = row.split_last() {
            let cells = cells.iter().map(AsRef::as_ref).zip(&self.0);
            line.extend(cells.map(|(cell, width)| format!("{cell:width$}  ")));
            line += last_cell.as_ref();
        }
        line + "\n"
    }
}

fn escape_control_characters(text: &str) -> String {
    let escape = |it: char| if it.is_control() { it.escape_debug().to_string() } else { it.into() };
    text.chars().map(escape).collect()
}
