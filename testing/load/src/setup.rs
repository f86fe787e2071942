//! The untimed setup of a run: builds and imports the databases, and names their volumes.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lazypage_client::admin::Admin;
use lazypage_core::transport::Transport;
use serde::{Deserialize, Serialize};

use crate::database::{
    Variables, compute_content_key, generate_database, open_database, read_constants,
};
use crate::plan::Plan;
use crate::results::CommitCounts;

/// How long an untimed phase waits for the cluster to make progress.
pub const UNTIMED_TIMEOUT: Duration = Duration::from_secs(180);
/// The delay before an untimed phase repeats a request.
pub const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Smaller databases are generated in parallel in under a minute, and would only fill the disk.
const MIN_CACHED_ROW_COUNT: u64 = 1_000_000;

/// Repeats `operation` after transient errors, for at most [`UNTIMED_TIMEOUT`]. The untimed phases
/// saturate the nodes, which then refuse connections.
pub fn retry_transient<T>(
    mut operation: impl FnMut() -> lazypage_core::Result<T>,
) -> lazypage_core::Result<T> {
    let deadline = Instant::now() + UNTIMED_TIMEOUT;
    loop {
        match operation() {
            Err(error) if error.kind.is_transient() && Instant::now() < deadline => {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}

/// The databases of a run. With `--reuse-databases`, a run with no violation saves this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Identifies the generated content of all databases.
    pub content_key: String,
    /// Makes the volume names unique in the cluster.
    pub volume_prefix: String,
    /// The number of earlier runs on these databases. Each run has other random streams.
    pub run_index: u64,
    /// By database index.
    pub constants: BTreeMap<usize, Variables>,
    /// All commits since the import.
    pub commit_counts: CommitCounts,
}

impl Catalog {
    /// Returns the name of the volume of database `database_index`.
    pub fn format_volume_name(&self, plan: &Plan, database_index: usize) -> String {
        format!("{}{}", self.volume_prefix, plan.format_database_name(database_index))
    }

    /// Returns the seed of this run's transactions, links and schedules.
    pub fn get_seed(&self, plan: &Plan) -> u64 {
        plan.workload.seed.wrapping_add(self.run_index << 32)
    }
}

/// An administrator's connection, without an emulated link.
#[derive(Clone)]
pub struct AdminConnection {
    pub transport: Arc<dyn Transport>,
    pub token: String,
}

impl AdminConnection {
    /// Returns the library's handle, with `timeout`.
    pub fn create_admin(&self, timeout: Duration) -> Admin {
        Admin::new(self.transport.clone(), self.token.clone(), timeout)
    }
}

/// What the setup and the check of one database need.
pub struct DatabaseContext<'a> {
    pub plan: &'a Plan,
    pub catalog: &'a Catalog,
    pub connection: &'a AdminConnection,
    pub scratch_directory: &'a Path,
    pub database_index: usize,
}

impl DatabaseContext<'_> {
    /// Returns the name of the database's volume.
    pub fn format_volume_name(&self) -> String {
        self.catalog.format_volume_name(self.plan, self.database_index)
    }

    /// Builds the database, or takes it from `cache_directory`, imports it and returns its constants.
    pub fn import_database(&self, cache_directory: Option<&Path>) -> Result<Variables> {
        let (plan, index) = (self.plan, self.database_index);
        let cache_directory =
            cache_directory.filter(|_| plan.databases[index].row_count >= MIN_CACHED_ROW_COUNT);
        let directory = tempfile::tempdir_in(cache_directory.unwrap_or(self.scratch_directory))?;
        let path: PathBuf = match &plan.get_database_group(index).file {
            Some(file) => file.clone(),
            None => {
                let new_path = directory.path().join("generated.sqlite");
                let file_name = format!("{}.sqlite", compute_content_key(plan, index));
                let path = cache_directory.unwrap_or(directory.path()).join(file_name);
                if !path.exists() {
                    generate_database(plan, index, &new_path)?;
                    fs::rename(&new_path, &path)?;
                }
                path
            }
        };
        let constants = read_constants(&open_database(&path)?, plan.get_schema(index))?;
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        admin.import_file(&path, &self.format_volume_name(), |_| {})?;
        Ok(constants)
    }

    /// Asks for garbage collection of the database, and waits for it.
    pub fn collect_garbage(&self) -> Result<()> {
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        retry_transient(|| admin.collect_garbage(&self.format_volume_name()))
            .map(drop)
            .context("garbage collection")
    }
}
