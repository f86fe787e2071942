//! `import` and `export`, with a progress bar when standard error is a terminal.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Result;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use lazypage_client::admin::{Admin, ImportKind, Progress};
use lazypage_core::{Digest, Lsn, wire::SnapshotInfo};
use serde_json::json;

use crate::output::Report;

const PROGRESS_TEMPLATE: &str = "{msg} [{wide_bar}] {decimal_bytes}/{decimal_total_bytes} \
    ({decimal_bytes_per_sec}, {eta} left)";

pub fn run_import_command(
    admin: &Admin,
    file: &Path,
    volume: &str,
    kind: ImportKind,
) -> Result<Report> {
    let resume_path = get_resume_path(file, volume).map(|path| match kind {
        ImportKind::Undeclared => path,
        ImportKind::Restore => path.with_extension("restore"),
        ImportKind::New => path.with_extension("new"),
    });
    report_transfer("import", |on_progress| {
        admin.import_file_resumably(file, volume, resume_path.as_deref(), kind, on_progress)
    })
}

/// Returns a path in the user's cache directory that a repetition of the command also gets.
fn get_resume_path(file: &Path, volume: &str) -> Option<PathBuf> {
    let variable = std::env::var_os("XDG_CACHE_HOME").filter(|path| !path.is_empty());
    let cache_directory =
        variable.map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(".cache")))?;
    let key = Digest::hash_bytes(format!("{volume:?} {:?}", file.canonicalize().ok()?).as_bytes());
    Some(cache_directory.join("lazypage/imports").join(key.to_string()))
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
