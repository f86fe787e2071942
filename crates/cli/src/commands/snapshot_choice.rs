//! Selects a snapshot by its LSN or by a time.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use clap::Args;
use lazypage_client::admin::Admin;
use lazypage_core::Lsn;
use serde_json::json;

use crate::output::{Report, format_commit_time};

#[derive(Args)]
pub struct SnapshotChoice {
    /// The snapshot [default: the head]
    #[arg(long, value_name = "LSN", conflicts_with = "at")]
    pub snapshot: Option<Lsn>,
    /// The newest retained snapshot at or before this time: RFC 3339, or a duration before now
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub at: Option<SystemTime>,
}

impl SnapshotChoice {
    /// Runs `command` on the chosen LSN. With a time, it adds the snapshot's own time to the report.
    pub fn run_command(
        &self,
        admin: &Admin,
        volume: &str,
        command: impl FnOnce(Option<Lsn>) -> Result<Report>,
    ) -> Result<Report> {
        let Some(time) = self.at else { return command(self.snapshot) };
        let commit = admin.find_snapshot_by_time(volume, time)?;
        let mut report = command(Some(commit.lsn))?;
        let time = format_commit_time(commit.time_ms);
        report.text.extend(format!("LSN {} was committed at {time}\n", commit.lsn).bytes());
        (report.json["time"], report.json["time_ms"]) = (json!(time), json!(commit.time_ms));
        Ok(report)
    }
}

pub fn parse_time(text: &str) -> Result<SystemTime> {
    if let Ok(age) = humantime::parse_duration(text) {
        return Ok(SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH));
    }
    chrono::DateTime::parse_from_rfc3339(text).map(Into::into).map_err(|_| {
        anyhow!("expected a time such as 2027-01-31T09:30:00+01:00, or a duration such as 20m")
    })
}
