//! Access tokens: JWTs signed with Ed25519, and the keys that issue and verify them.
//!
//! Each verification key has a highest access level. A token above the level of its key is
//! refused, so the holder of a `submit` key cannot mint an `admin` token.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use lazypage_core::limits::{check_limit, check_name};
use lazypage_core::{Access, Result, bail, error};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::keys::{
    TOKEN_ISSUER_FILE, TOKEN_KEYS_FILE, add_path, read_key_file, write_private_file,
};

/// The entry of [`Claims::volumes`] that matches every volume.
pub const ALL_VOLUMES: &str = "*";
/// The longest token that is issued or accepted.
pub const MAX_TOKEN_BYTES: usize = 8192;
const CACHE_CAPACITY_BYTES: u64 = 32 << 20;
const TOKEN_KEYS_VERSION: u32 = 1;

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
    #[serde(rename = "exp")]
    pub expiry_unix_s: u64,
}

impl Claims {
    /// Returns whether the token names `volume`, or all volumes.
    pub fn includes_volume(&self, volume: &str) -> bool {
        self.volumes.iter().any(|name| name == volume || name == ALL_VOLUMES)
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

/// One entry of [`TOKEN_KEYS_FILE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenKey {
    /// The `kid` header of its tokens: the first eight characters of `public_key`.
    pub id: String,
    /// The Ed25519 public key, in unpadded base64url.
    pub public_key: String,
    /// The highest access level that its tokens may have.
    pub max_access: Access,
}

#[derive(Serialize, Deserialize)]
struct TokenKeysFile {
    version: u32,
    keys: Vec<TokenKey>,
}

/// Returns the verification keys of `key_directory`.
pub fn list_token_keys(key_directory: &Path) -> io::Result<Vec<TokenKey>> {
    let path = key_directory.join(TOKEN_KEYS_FILE);
    let file: TokenKeysFile = toml::from_str(&read_key_file(&path)?)
        .map_err(|error| add_path(&path, io::Error::other(error)))?;
    if file.version != TOKEN_KEYS_VERSION {
        let message =
            format!("version is {}; only {TOKEN_KEYS_VERSION} is supported", file.version);
        return Err(add_path(&path, io::Error::other(message)));
    }
    Ok(file.keys)
}

fn write_token_keys(key_directory: &Path, keys: Vec<TokenKey>) -> io::Result<()> {
    let file = TokenKeysFile { version: TOKEN_KEYS_VERSION, keys };
    let text = toml::to_string(&file).map_err(io::Error::other)?;
    write_private_file(&key_directory.join(TOKEN_KEYS_FILE), &text)
}

/// Generates an issuer key, writes it to `private_key_path` as PKCS#8 PEM, and trusts it up to
/// `max_access`. Returns its id. Nodes read the list of keys when they start.
pub fn add_token_key(
    key_directory: &Path,
    max_access: Access,
    private_key_path: &Path,
) -> io::Result<String> {
    let mut keys = match list_token_keys(key_directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        keys => keys?,
    };
    let key_pair = Ed25519KeyPair::generate().map_err(io::Error::other)?;
    // PKCS#8 version 1, because OpenSSL does not read version 2.
    let document = key_pair.to_pkcs8v1().map_err(io::Error::other)?;
    let body = base64::prelude::BASE64_STANDARD.encode(document);
    let pem = format!("-----BEGIN PRIVATE KEY-----\n{body}\n-----END PRIVATE KEY-----\n");
    write_private_file(private_key_path, &pem)?;
    let (id, public_key) = encode_public_key(&key_pair);
    keys.push(TokenKey { id: id.clone(), public_key, max_access });
    write_token_keys(key_directory, keys)?;
    Ok(id)
}

/// Stops trusting the key `key_id`, and so all of its tokens.
pub fn remove_token_key(key_directory: &Path, key_id: &str) -> io::Result<()> {
    let mut keys = list_token_keys(key_directory)?;
    let index = keys.iter().position(|key| key.id == key_id);
    keys.remove(index.ok_or_else(|| io::Error::other(format!("no token key has id {key_id:?}")))?);
    write_token_keys(key_directory, keys)
}

/// Returns the key id and the public key.
fn encode_public_key(key_pair: &Ed25519KeyPair) -> (String, String) {
    let public_key = BASE64_URL_SAFE_NO_PAD.encode(key_pair.public_key());
    (public_key[..8].to_owned(), public_key)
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
        check_name(&claims.device)?;
        let token = jsonwebtoken::encode(&self.header, claims, &self.key)
            .map_err(|cause| error!(Internal, "cannot sign a token: {cause}"))?;
        check_limit("the token's length in bytes", token.len(), MAX_TOKEN_BYTES)?;
        Ok(token)
    }
}

#[derive(Clone)]
struct TokenWeighter;

impl quick_cache::Weighter<String, Arc<Claims>> for TokenWeighter {
    fn weight(&self, token: &String, claims: &Arc<Claims>) -> u64 {
        (2 * token.len() + claims.volumes.len() * size_of::<String>()) as u64
    }
}

/// Checks tokens, and caches those with a valid signature.
pub struct TokenVerifier {
    keys: HashMap<String, (DecodingKey, Access)>,
    validation: Validation,
    cache: quick_cache::sync::Cache<String, Arc<Claims>, TokenWeighter>,
}

impl TokenVerifier {
    /// Reads [`TOKEN_KEYS_FILE`].
    pub fn load(key_directory: &Path) -> io::Result<Self> {
        let mut keys = HashMap::new();
        for key in list_token_keys(key_directory)? {
            let decoding_key = DecodingKey::from_ed_components(&key.public_key)
                .map_err(|cause| io::Error::other(format!("token key {:?}: {cause}", key.id)))?;
            keys.insert(key.id, (decoding_key, key.max_access));
        }
        let mut validation = Validation::new(Algorithm::EdDSA);
        // `verify_token` checks the expiry against its caller's clock, also on a cache hit.
        validation.validate_exp = false;
        validation.validate_nbf = true;
        let cache =
            quick_cache::sync::Cache::with_weighter(65_536, CACHE_CAPACITY_BYTES, TokenWeighter);
        Ok(Self { keys, validation, cache })
    }

    /// Returns the claims, or fails with `PermissionDenied` or `TokenExpired`.
    pub fn verify_token(&self, token: &str, now: SystemTime) -> Result<Arc<Claims>> {
        // A token that was read from a file may end with a line break.
        let token = token.trim_ascii();
        if token.len() > MAX_TOKEN_BYTES {
            bail!(PermissionDenied, "the token is longer than {MAX_TOKEN_BYTES} bytes");
        }
        let claims = match self.cache.get(token) {
            Some(claims) => claims,
            None => {
                let claims = Arc::new(self.verify_signature(token)?);
                self.cache.insert(token.to_owned(), claims.clone());
                claims
            }
        };
        let now_unix_s = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if now_unix_s >= claims.expiry_unix_s {
            bail!(TokenExpired, "the token expired {} s ago", now_unix_s - claims.expiry_unix_s);
        }
        Ok(claims)
    }

    fn verify_signature(&self, token: &str) -> Result<Claims> {
        let build_error = |cause| error!(PermissionDenied, "the token is invalid: {cause}");
        let key_id =
            jsonwebtoken::decode_header(token).map_err(build_error)?.kid.unwrap_or_default();
        let Some((key, max_access)) = self.keys.get(&key_id) else {
            bail!(PermissionDenied, "this cluster does not trust the token's key {key_id:?}");
        };
        let claims: Claims =
            jsonwebtoken::decode(token, key, &self.validation).map_err(build_error)?.claims;
        if claims.access > *max_access {
            let access = claims.access;
            bail!(PermissionDenied, "key {key_id:?} may grant {max_access} at most, not {access}");
        }
        check_name(&claims.device)
            .map_err(|cause| error!(PermissionDenied, "the token's device: {}", cause.message))?;
        Ok(claims)
    }
}
