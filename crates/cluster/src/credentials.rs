//! Tokens with a lifetime, and the administrator's client configuration.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Result, bail};
use lazypage_core::Access;
use lazypage_store::StoreAddress;
use lazypage_transport::{
    ClientConfig, keys,
    token::{ALL_VOLUMES, Claims, TokenIssuer, TokenVerifier},
};
use serde::{Deserialize, Serialize};

use crate::Deployment;

pub(crate) const ADMIN_TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// The keys that an administrator's client configuration has in addition to a device's.
#[derive(Debug, Serialize, Deserialize)]
pub struct AdminSettings {
    /// Where `lazypage token create` finds the issuer key.
    pub key_dir: Option<PathBuf>,
    /// The stores, which the `cluster` commands contact directly, with the peer certificate.
    #[serde(default)]
    pub stores: Vec<StoreAddress>,
}

/// Returns a token with the claims of [`build_claims`].
pub fn issue_token(
    issuer: &TokenIssuer,
    device: &str,
    volumes: &[impl AsRef<str>],
    access: Access,
    lifetime: Duration,
) -> Result<String> {
    Ok(issuer.issue_token(&build_claims(device, volumes, access, lifetime)?)?)
}

/// Returns claims that are valid for at least `lifetime`, and for less than a second more.
pub fn build_claims(
    device: &str,
    volumes: &[impl AsRef<str>],
    access: Access,
    lifetime: Duration,
) -> Result<Claims> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let expiry = now.saturating_add(lifetime);
    let expiry_unix_s = expiry.as_secs().saturating_add((!lifetime.is_zero()).into());
    let volumes = volumes.iter().map(|name| name.as_ref().to_owned()).collect();
    let claims = Claims::new(device, volumes, access, expiry_unix_s);
    // A whole second would count as rounded down.
    let time_ms = now.as_millis() as u64 + u64::from(now.subsec_millis() == 0);
    Ok(Claims { issue_time_ms: (!claims.includes_all_volumes()).then_some(time_ms), ..claims })
}

/// Returns a new admin token, or fails if the key list of `key_directory` would not accept it.
pub(crate) fn issue_admin_token(key_directory: &Path) -> Result<String> {
    let issuer = TokenIssuer::load(key_directory)?;
    let token = issue_token(&issuer, "admin", &[ALL_VOLUMES], Access::Admin, ADMIN_TOKEN_LIFETIME)?;
    if key_directory.join(keys::TOKEN_KEYS_FILE).exists()
        && let Err(error) =
            TokenVerifier::load(key_directory)?.verify_token(&token, SystemTime::now())
    {
        let path = key_directory.join(keys::TOKEN_ISSUER_FILE);
        bail!("replace {} by a current admin issuer's key: {}", path.display(), error.message);
    }
    Ok(token)
}

/// Writes a client configuration with a new admin token, readable by its owner only.
pub fn write_admin_config(path: &Path, deployment: &Deployment) -> Result<()> {
    let (endpoints, key_directory) = (deployment.list_endpoints(), &deployment.key_dir);
    let token = issue_admin_token(key_directory)?;
    let ca = keys::read_device_roots(key_directory)?;
    let config = ClientConfig { endpoints, ca, token, ..ClientConfig::default() };
    let settings = AdminSettings {
        key_dir: Some(std::path::absolute(key_directory)?),
        stores: deployment.list_store_addresses(),
    };
    Ok(keys::write_private_file(path, &(config.encode_toml()? + &toml::to_string(&settings)?))?)
}
