//! Access tokens: JWTs signed with Ed25519, and the keys that issue and verify them.
//!
//! Each verification key has a highest access level. A token above the level of its key is
//! refused, so the holder of a `submit` key cannot mint an `admin` token.

mod key_list;
mod verifier;

use std::io;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use lazypage_core::limits::{check_limit, check_name};
use lazypage_core::{Access, Result, TablePermissions, bail, error};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::IgnoredAny};

use key_list::encode_public_key;
pub use key_list::{
    TokenKey, add_token_key, list_token_keys, remove_token_key, set_token_key_audience,
};
pub use verifier::{TokenVerifier, read_unverified_device};

use crate::keys::{TOKEN_ISSUER_FILE, add_path, read_key_file};

/// The entry of [`Claims::volumes`] that matches every volume.
pub const ALL_VOLUMES: &str = "*";
/// The longest token that is issued or accepted.
pub const MAX_TOKEN_BYTES: usize = 8192;
/// In the year 5138. Every time since 1973 is above it when it is given in milliseconds.
const MAX_EXPIRY_UNIX_S: u64 = 100_000_000_000;

/// What a token states. The JSON names are short because every request carries the token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The name of the device, recorded in its commits and leases.
    #[serde(rename = "sub")]
    pub device: String,
    /// Exact volume names, or [`ALL_VOLUMES`].
    #[serde(rename = "vol")]
    pub volumes: Vec<String>,
    /// What the device may do on those volumes.
    #[serde(rename = "acc")]
    pub access: Access,
    /// Seconds since the Unix epoch from which the token is refused.
    #[serde(rename = "exp", deserialize_with = "deserialize_numeric_date")]
    pub expiry_unix_s: u64,
    /// The tables that a `submit` token may change. `None` permits all.
    #[serde(rename = "tbl", default, skip_serializing_if = "Option::is_none")]
    pub tables: Option<Arc<TablePermissions>>,
    /// The services that the token is meant for. See [`TokenKey::audience`].
    #[serde(rename = "aud", default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_audiences")]
    pub audiences: Vec<String>,
    /// The Unix time of issue. A volume refuses a token that may be for an earlier volume of its name.
    #[serde(rename = "iat", default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "serialize_issue_time", deserialize_with = "deserialize_issue_time")]
    pub issue_time_ms: Option<u64>,
}

fn serialize_issue_time<S: Serializer>(
    time_ms: &Option<u64>,
    output: S,
) -> Result<S::Ok, S::Error> {
    time_ms.map(|time_ms| time_ms as f64 / 1000.0).serialize(output)
}

/// Reads a NumericDate. Any other value counts as absent, as does a time in milliseconds.
fn deserialize_issue_time<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum IssueTime {
        Seconds(f64),
        Other(IgnoredAny),
    }
    Ok(match IssueTime::deserialize(input)? {
        IssueTime::Seconds(seconds) if seconds <= MAX_EXPIRY_UNIX_S as f64 => {
            Some((seconds * 1000.0).round() as u64)
        }
        _ => None,
    })
}

/// Reads a NumericDate of RFC 7519, which may have a fraction, and rounds it down.
fn deserialize_numeric_date<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Ok(f64::deserialize(deserializer)? as u64)
}

/// Reads one string or a list of strings.
fn deserialize_audiences<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Audiences {
        One(String),
        Many(Vec<String>),
    }
    Ok(match Audiences::deserialize(deserializer)? {
        Audiences::One(audience) => vec![audience],
        Audiences::Many(audiences) => audiences,
    })
}

impl Claims {
    /// Returns claims that name no tables, no audience and no time of issue.
    pub fn new(device: &str, volumes: Vec<String>, access: Access, expiry_unix_s: u64) -> Self {
        let device = device.to_owned();
        Self {
            device,
            volumes,
            access,
            expiry_unix_s,
            tables: None,
            audiences: Vec::new(),
            issue_time_ms: None,
        }
    }

    /// Refuses claims that would permit more than their issuer can have meant.
    fn validate(&self) -> Result<()> {
        check_name(&self.device)?;
        if self.expiry_unix_s > MAX_EXPIRY_UNIX_S {
            let expiry = self.expiry_unix_s;
            bail!(InvalidArgument, "`exp` is {expiry}; it must be in seconds, not milliseconds");
        }
        if self.tables.is_some() && self.access != Access::Submit {
            let access = self.access;
            bail!(InvalidArgument, "table permissions require submit access, not {access}");
        }
        Ok(())
    }

    /// Returns whether the token names `volume`, or all volumes.
    pub fn includes_volume(&self, volume: &str) -> bool {
        self.volumes.iter().any(|name| name == volume || name == ALL_VOLUMES)
    }

    /// Returns whether the token is for all volumes.
    pub fn includes_all_volumes(&self) -> bool {
        self.includes_volume(ALL_VOLUMES)
    }

    /// Returns the latest Unix time at which the token can have been issued. Most issuers round `iat` down
    /// to whole seconds.
    pub fn get_latest_issue_time_ms(&self) -> Option<u64> {
        self.issue_time_ms.map(|time_ms| time_ms + if time_ms % 1000 == 0 { 999 } else { 0 })
    }

    /// Fails with `PermissionDenied` unless the token permits `required` on `volume`.
    /// For an operation on the whole cluster, pass [`ALL_VOLUMES`].
    pub fn check_access(&self, volume: &str, required: Access) -> Result<()> {
        if !self.includes_volume(volume) {
            bail!(PermissionDenied, "the token does not include volume {volume:?}");
        }
        if self.access < required {
            bail!(PermissionDenied, "the token has {} access; {required} is required", self.access);
        }
        Ok(())
    }
}

/// Signs tokens with one private key.
pub struct TokenIssuer {
    header: Header,
    key: EncodingKey,
}

impl TokenIssuer {
    /// Loads the administrator's key, [`TOKEN_ISSUER_FILE`].
    pub fn load(key_directory: &Path) -> io::Result<Self> {
        Self::load_file(&key_directory.join(TOKEN_ISSUER_FILE))
    }

    /// Loads a key that [`add_token_key`] wrote.
    pub fn load_file(private_key_path: &Path) -> io::Result<Self> {
        let build_error =
            || add_path(private_key_path, io::Error::other("not an Ed25519 key in PKCS#8 PEM"));
        let pem = read_key_file(private_key_path)?;
        let der = PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| build_error())?;
        let der = der.secret_pkcs8_der();
        let key_pair = Ed25519KeyPair::from_pkcs8(der).map_err(|_| build_error())?;
        let mut header = Header::new(Algorithm::EdDSA);
        header.typ = None;
        header.kid = Some(encode_public_key(&key_pair).0);
        Ok(Self { header, key: EncodingKey::from_ed_der(der) })
    }

    /// Returns the signed token.
    pub fn issue_token(&self, claims: &Claims) -> Result<String> {
        claims.validate()?;
        let token = jsonwebtoken::encode(&self.header, claims, &self.key)
            .map_err(|cause| error!(Internal, "cannot sign a token: {cause}"))?;
        check_limit("the token's length in bytes", token.len(), MAX_TOKEN_BYTES)?;
        Ok(token)
    }
}
