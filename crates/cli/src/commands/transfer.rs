//! `import` and `export`, with a progress bar when standard error is a terminal.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use lazypage_client::admin::{Admin, Progress};
use lazypage_core::{Lsn, wire::SnapshotInfo};
use serde_json::json;

use crate::output::Report;

const PROGRESS_TEMPLATE: &str = "{msg} [{wide_bar}] {decimal_bytes}/{decimal_total_bytes} \
    ({decimal_bytes_per_sec}, {eta} left)";

pub fn run_import_command(admin: &Admin, file: &Path, volume: &str) -> Result<Report> {
    report_transfer("import", |on_progress| admin.import_file(file, volume, on_progress))
}

pub fn run_export_command(
    admin: &Admin,
    volume: &str,
    file: &Path,
    lsn: Option<Lsn>,
) -> Result<Report> {
    report_transfer("export", |on_progress| admin.export_file(volume, lsn, file, on_progress))
}

fn report_transfer(
    verb: &'static str,
    run_transfer: impl FnOnce(&(dyn Fn(Progress) + Sync)) -> lazypage_core::Result<SnapshotInfo>,
) -> Result<Report> {
    let style = ProgressStyle::with_template(PROGRESS_TEMPLATE)?.progress_chars("=> ");
    let progress_bar = ProgressBar::no_length().with_style(style).with_message(verb);
    progress_bar.enable_steady_tick(Duration::from_millis(200));
    let started_at = Instant::now();
    let result = run_transfer(&|progress| {
        progress_bar.set_length(progress.total_bytes);
        progress_bar.set_position(progress.completed_bytes);
    });
    progress_bar.finish_and_clear();

    let SnapshotInfo { id, page_size, page_count, .. } = result?;
    let (lsn, seconds) = (id.lsn, started_at.elapsed().as_secs_f64());
    let size = DecimalBytes(u64::from(page_count) * page_size.as_usize() as u64);
    Ok(Report::new(
        json!({ "lsn": lsn, "page_count": page_count, "page_size": page_size, "seconds": seconds }),
        format!("{verb}ed LSN {lsn}: {page_count} pages ({size}) in {seconds:.1} s"),
    ))
}
