//! The flags that every command accepts, and the connections that they describe.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use clap::Args;
use lazypage_client::{
    Client, ConnectionSettings, FileStore, Replica, ReplicaOptions, admin::Admin,
};
use lazypage_cluster::{AdminSettings, Deployment, read_toml_file};
use lazypage_core::error;
use lazypage_store::StoreAddress;
use lazypage_transport::ClientConfig;

use crate::{logging::LogFormat, output::UsageError};

const CONFIG_VARIABLE: &str = "LAZYPAGE_CONFIG";

#[derive(Args, Clone)]
#[command(next_help_heading = "Global options")]
pub struct GlobalArguments {
    /// The configuration file [default for client commands: $LAZYPAGE_CONFIG]
    #[arg(long, global = true, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Exit with code 6 after this long without progress
    #[arg(long, global = true, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    /// Print one JSON value, for a failure too
    #[arg(long, global = true)]
    pub json: bool,
    /// The format of logs [default: text on a terminal, otherwise json]
    #[arg(long, global = true, value_name = "FORMAT", hide_short_help = true)]
    pub log_format: Option<LogFormat>,
}

impl GlobalArguments {
    /// Returns `--config`, for a command that `LAZYPAGE_CONFIG` does not apply to.
    pub fn get_server_config_path(&self) -> Result<PathBuf> {
        Ok(self.config.clone().ok_or_else(|| UsageError("--config FILE is required".into()))?)
    }

    pub fn get_client_config_path(&self) -> Result<PathBuf> {
        let variable = std::env::var_os(CONFIG_VARIABLE).filter(|path| !path.is_empty());
        Ok(self.config.clone().or(variable.map(PathBuf::from)).ok_or_else(|| {
            UsageError(format!(
                "pass --config FILE or set {CONFIG_VARIABLE}; \
                 `lazypage cluster up` and `lazypage cluster init` write a client.toml"
            ))
        })?)
    }

    pub fn load_client_config(&self) -> Result<ClientConfig> {
        let path = self.get_client_config_path()?;
        ClientConfig::load(&path).map_err(|error| match Deployment::read_file(&path) {
            Ok(_) => {
                let message =
                    "is a cluster file; this command needs the client.toml of that cluster";
                UsageError(format!("{} {message}", path.display())).into()
            }
            Err(_) => error.into(),
        })
    }

    /// Returns the key directory and the stores of an administrator's configuration.
    pub fn load_admin_settings(&self) -> Result<(PathBuf, Vec<StoreAddress>)> {
        let path = self.get_client_config_path()?;
        let AdminSettings { key_dir, stores } = read_toml_file(&path)?;
        let key_directory = key_dir.ok_or_else(|| {
            error!(
                PermissionDenied,
                "{} has no key_dir; use the admin's client.toml",
                path.display()
            )
        })?;
        Ok((path.with_file_name("").join(key_directory), stores))
    }

    pub fn connect_client(&self) -> Result<Client> {
        Ok(Client::connect(&self.load_client_config()?)?.with_timeout(self.timeout))
    }

    pub fn connect_admin(&self) -> Result<Admin> {
        Ok(self.connect_client()?.get_admin())
    }
}

#[derive(Args)]
pub struct ReplicaArguments {
    pub volume: String,
    /// The device's directory for this volume, with its pages and its outbox
    #[arg(long, value_name = "DIR", required = true)]
    replica: Option<PathBuf>,
    /// The size of the replica's page cache, besides pinned queries
    #[arg(long, value_name = "BYTES", default_value_t = ReplicaOptions::default().cache_bytes)]
    cache_bytes: u64,
    /// The schema version that the SQL was written for, which `volume require-user-version` checks
    /// [default: the database's own]
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    pub user_version: Option<i32>,
}

impl ReplicaArguments {
    pub fn get_directory(&self) -> Result<&Path> {
        Ok(self.replica.as_deref().ok_or_else(|| UsageError("--replica DIR is required".into()))?)
    }

    pub fn open_replica(&self, global: &GlobalArguments) -> Result<Replica> {
        // A command waits for the pages before it exits, and its statistics should include them.
        let client = global.connect_client()?.with_early_rows(lazypage_client::EarlyRows::Never);
        let options = ReplicaOptions { cache_bytes: self.cache_bytes, ..ReplicaOptions::default() };
        let store = Arc::new(FileStore::open(self.get_directory()?)?);
        let mut settings = ConnectionSettings::default();
        settings.set_user_version(self.user_version);
        Ok(client.open_replica_in(&self.volume, store, options)?.with_settings(settings))
    }
}
