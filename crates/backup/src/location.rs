//! Where a backup is, and how to open it.

use std::{env, path::PathBuf, sync::Arc};

use lazypage_core::{Result, bail, error};
use lazypage_store::{S3Config, open_remote_bucket};
use object_store::{ObjectStore, local::LocalFileSystem, path::Path};
use serde::{Deserialize, Serialize};
use url::Url;

/// A directory, or a prefix of a bucket with its credentials.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupLocation {
    /// An absolute path.
    Directory(PathBuf),
    /// S3, or a compatible server.
    S3(Box<S3Config>),
}

fn read_variable(names: &[&str]) -> Option<String> {
    names.iter().find_map(|name| env::var(name).ok().filter(|value| !value.is_empty()))
}

fn require_variable(names: &[&str]) -> Result<String> {
    read_variable(names).ok_or_else(|| error!(InvalidArgument, "an s3:// URL needs {}", names[0]))
}

impl BackupLocation {
    /// Parses `s3://BUCKET/PREFIX` or `file:///DIRECTORY`. The other settings of S3 come from the
    /// `AWS_*` environment variables. See [`S3Config::use_credential_chain`] for `use_credential_chain`.
    pub fn parse_url(text: &str, use_credential_chain: bool) -> Result<Self> {
        let describe_error =
            || error!(InvalidArgument, "{text:?} is not s3://BUCKET/PREFIX or file:///DIRECTORY");
        let url = Url::parse(text).map_err(|_| describe_error())?;
        if url.query().is_some() || url.fragment().is_some() || url.port().is_some() {
            return Err(describe_error());
        }
        let bucket = match (url.scheme(), url.host_str()) {
            ("file", None) if text.starts_with("file:///") => {
                return url.to_file_path().map(Self::Directory).map_err(|()| describe_error());
            }
            ("s3", Some(bucket)) if url.username().is_empty() => bucket.to_owned(),
            _ => return Err(describe_error()),
        };
        let prefix = Path::from_url_path(url.path()).map_err(|_| describe_error())?.to_string();
        let endpoint = require_variable(&["AWS_ENDPOINT_URL", "AWS_ENDPOINT"])?;
        let read_key = |name| match use_credential_chain {
            true => Ok(String::new()),
            false => require_variable(&[name]),
        };
        Ok(Self::S3(Box::new(S3Config {
            allow_http: endpoint.starts_with("http://"),
            endpoint,
            region: require_variable(&["AWS_REGION", "AWS_DEFAULT_REGION"])?,
            bucket,
            prefix,
            access_key_id: read_key("AWS_ACCESS_KEY_ID")?,
            secret_access_key: read_key("AWS_SECRET_ACCESS_KEY")?,
            session_token: read_variable(&["AWS_SESSION_TOKEN"]).filter(|_| !use_credential_chain),
            use_credential_chain,
            disable_conditional_put: false,
            timeout: S3Config::DEFAULT_TIMEOUT,
        })))
    }

    /// Creates the directory, for its owner only, if this is one that does not exist.
    pub fn create_directory(&self) -> Result<()> {
        let Self::Directory(path) = self else { return Ok(()) };
        let mut builder = std::fs::DirBuilder::new();
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        let absent_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        let mut changed_parents = path.ancestors().skip(1).take(absent_count);
        (builder.recursive(true).create(path))
            .and_then(|()| changed_parents.try_for_each(|it| std::fs::File::open(it)?.sync_all()))
            .map_err(|cause| error!(Io, "cannot create {}: {cause}", path.display()))
    }

    pub(crate) fn open_store(&self) -> Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Directory(path) => match LocalFileSystem::new_with_prefix(path) {
                Ok(store) => Ok(Arc::new(store.with_fsync(true))),
                Err(cause) => bail!(InvalidArgument, "cannot open the backup's directory: {cause}"),
            },
            Self::S3(config) => open_remote_bucket(config),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_absolute_directories_and_buckets_are_locations() {
        let location = BackupLocation::parse_url("file:///backups/site%20b", false).unwrap();
        assert_eq!(location, BackupLocation::Directory("/backups/site b".into()));
        for text in
            ["/backups", "file://backups", "file:backups", "file:///a#b", "s3:///a", "ftp://a"]
        {
            let error = BackupLocation::parse_url(text, false).unwrap_err();
            assert!(error.message.contains(text), "{error}");
        }
    }
}
