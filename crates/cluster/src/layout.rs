//! Where a local cluster keeps its files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// The paths under a cluster's directory. `data/NAME` holds data only, so it can be deleted or
/// replaced by an older copy to model a lost or restored disk.
#[derive(Clone, Debug)]
pub struct Layout {
    root: PathBuf,
}

impl Layout {
    pub(crate) fn new(root: &Path) -> Result<Self> {
        let root = std::path::absolute(root)
            .with_context(|| format!("invalid cluster directory {:?}", root.display()))?;
        Ok(Self { root })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The client configuration, with an admin token.
    pub fn client_config_file(&self) -> PathBuf {
        self.root.join("client.toml")
    }

    pub fn settings_file(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    pub fn keys_directory(&self) -> PathBuf {
        self.root.join("keys")
    }

    pub fn config_file(&self, process_name: &str) -> PathBuf {
        self.root.join("config").join(format!("{process_name}.toml"))
    }

    pub fn data_directory(&self, process_name: &str) -> PathBuf {
        self.root.join("data").join(process_name)
    }

    pub fn log_file(&self, process_name: &str) -> PathBuf {
        self.root.join("logs").join(format!("{process_name}.log"))
    }

    pub(crate) fn pid_file(&self, process_name: &str) -> PathBuf {
        self.root.join("run").join(format!("{process_name}.pid"))
    }

    pub(crate) fn create_directories(&self) -> Result<()> {
        for name in ["config", "data", "logs", "run"] {
            let directory = self.root.join(name);
            fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        Ok(())
    }

    /// Excludes other launchers from this cluster until the returned file is dropped.
    pub(crate) fn lock_cluster(&self) -> Result<File> {
        let path = self.root.join("run").join("launcher.lock");
        let lock_file = || File::create(&path).and_then(|file| file.lock().map(|()| file));
        lock_file().with_context(|| format!("cannot lock {}", path.display()))
    }
}
