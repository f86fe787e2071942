//! `page` and `changes`: volumes as plain arrays of pages.

use std::{
    collections::BTreeMap,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use lazypage_client::admin::Admin;
use lazypage_core::{Lsn, PageIndex, TransactionId, VolumeId};
use serde_json::json;

use crate::output::{Report, UsageError};

const MAX_PAGE_BYTES: u64 = 65_536;

#[derive(Subcommand)]
pub enum PageCommand {
    /// Make one strict commit; an identical retry returns the original LSN
    Commit {
        volume: String,
        /// The current head; the commit is refused if the head has moved
        #[arg(long, value_name = "LSN")]
        base: Lsn,
        /// Identifies the commit, so that a retry is applied once
        #[arg(long, value_name = "UUID")]
        transaction_id: Option<TransactionId>,
        /// A page index, from 0, and a file that holds exactly one page
        #[arg(required = true, value_name = "INDEX=FILE", value_parser = parse_page_file)]
        pages: Vec<(PageIndex, PathBuf)>,
    },
    /// Write the bytes of one page to standard output
    Read {
        volume: String,
        /// From 0; SQLite's page 1 is index 0
        index: PageIndex,
        /// The snapshot to read [default: the head]
        #[arg(long, value_name = "LSN")]
        snapshot: Option<Lsn>,
    },
}

#[derive(Args)]
pub struct ChangesArguments {
    volume: String,
    /// The older snapshot, which may have expired
    #[arg(long, value_name = "LSN")]
    since: Lsn,
    /// The `volume_id` that came with --since. Needed once the volume is recovered or created again
    #[arg(long, value_name = "UUID")]
    id: Option<VolumeId>,
    /// The newer snapshot [default: the head]
    #[arg(long, value_name = "LSN")]
    until: Option<Lsn>,
}

pub fn run_page_command(admin: &Admin, command: PageCommand) -> Result<Report> {
    match command {
        PageCommand::Commit { volume, base, transaction_id, pages: page_files } => {
            let mut pages = BTreeMap::new();
            for (index, path) in page_files {
                if pages.insert(index, read_page_file(&path)?).is_some() {
                    return Err(UsageError(format!("page index {index} is given twice")).into());
                }
            }
            let lsn = admin.commit_pages(&volume, base, transaction_id, &pages)?.lsn;
            Ok(Report::new(json!({ "lsn": lsn }), format!("committed LSN {lsn}")))
        }
        PageCommand::Read { volume, index, snapshot } => {
            let page = admin.read_page(&volume, index, snapshot)?;
            let json = json!({ "index": index, "hex": hex::encode(&page) });
            Ok(Report { json, text: page.into(), exit_code: 0 })
        }
    }
}

pub fn run_changes_command(admin: &Admin, arguments: ChangesArguments) -> Result<Report> {
    let ChangesArguments { volume, since, id, until } = arguments;
    let (id, summary) = admin.resume_changes(&volume, id, since, until)?;
    let indexes: Vec<PageIndex> = summary.pages.iter().collect();
    let text: String = indexes.iter().map(|index| format!("{index}\n")).collect();
    let encoded_bytes = summary.pages.encode().len();
    let json = json!({
        "volume_id": id.to_string(),
        "lsn": summary.until,
        "pages": indexes,
        "encoded_bytes": encoded_bytes,
    });
    Ok(Report::new(json, text))
}

fn parse_page_file(text: &str) -> Result<(PageIndex, PathBuf)> {
    let (index, path) = text.split_once('=').context("expected INDEX=FILE")?;
    Ok((index.parse().with_context(|| format!("{index:?} is not a page index"))?, path.into()))
}

fn read_page_file(path: &Path) -> Result<Vec<u8>> {
    let mut page = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_PAGE_BYTES + 1).read_to_end(&mut page))
        .with_context(|| format!("cannot read {}", path.display()))?;
    anyhow::ensure!(
        page.len() as u64 <= MAX_PAGE_BYTES,
        "{} is longer than the largest page size, {MAX_PAGE_BYTES} bytes",
        path.display()
    );
    Ok(page)
}
