//! Verifies tokens against the keys of a key directory.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{Algorithm, DecodingKey};
use lazypage_core::{Error, Result, bail, error};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::{Claims, MAX_TOKEN_BYTES, TokenKey, list_token_keys};
use crate::keys::TOKEN_KEYS_FILE;

/// A file that is being copied is invalid for a moment. One that stays unreadable may lack a key.
const MAX_FAILED_RELOAD_COUNT: u64 = 10;
const CACHE_CAPACITY_BYTES: u64 = 32 << 20;
/// How far the issuer's clock may be ahead when it sets `nbf` to its current time.
const NOT_BEFORE_TOLERANCE_S: f64 = 60.0;

/// Parsed here because `jsonwebtoken` does not know the algorithm name of RFC 9864.
#[derive(Deserialize)]
struct Header {
    alg: String,
    #[serde(default)]
    kid: String,
    crit: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct StartTime {
    nbf: Option<f64>,
}

#[derive(Clone)]
struct TokenWeighter;

impl quick_cache::Weighter<String, Arc<Claims>> for TokenWeighter {
    fn weight(&self, token: &String, claims: &Arc<Claims>) -> u64 {
        let table_count = (claims.tables.as_ref())
            .map_or(0, |tables| tables.insert.len() + tables.update.len() + tables.delete.len());
        let string_count = claims.volumes.len() + claims.audiences.len() + table_count;
        (2 * token.len() + string_count * size_of::<String>()) as u64
    }
}

/// One version of the key list, with the tokens that are known to be signed by its keys.
struct KeySet {
    keys: Vec<TokenKey>,
    decoding_keys: Vec<DecodingKey>,
    cache: Cache<String, Arc<Claims>, TokenWeighter>,
}

/// Checks tokens, and caches those with a valid signature.
pub struct TokenVerifier {
    key_directory: PathBuf,
    key_set: RwLock<KeySet>,
    /// Since the last reload that succeeded.
    failed_reload_count: AtomicU64,
}

impl TokenVerifier {
    /// Reads the key list of `key_directory`.
    pub fn load(key_directory: &Path) -> io::Result<Self> {
        let key_set = KeySet::new(list_token_keys(key_directory)?)?.into();
        Ok(Self { key_directory: key_directory.to_owned(), key_set, failed_reload_count: 0.into() })
    }

    /// Reads the key list again. If it is unreadable, the previous keys stay in effect until
    /// [`Self::check_keys_current`] fails.
    pub fn reload_keys(&self) {
        let replace_keys = || {
            let keys = list_token_keys(&self.key_directory)?;
            if keys != self.key_set.read().keys {
                *self.key_set.write() = KeySet::new(keys)?;
                tracing::info!("reloaded the token keys");
            }
            io::Result::Ok(())
        };
        if let Err(error) = replace_keys() {
            self.failed_reload_count.fetch_add(1, Relaxed);
            tracing::warn!(%error, "cannot reload the token keys");
        } else {
            self.failed_reload_count.store(0, Relaxed);
        }
    }

    /// Fails with `Unavailable`, as every verification then does, if the key list stays unreadable.
    pub fn check_keys_current(&self) -> Result<()> {
        if self.failed_reload_count.load(Relaxed) > MAX_FAILED_RELOAD_COUNT {
            bail!(Unavailable, "the node cannot read {TOKEN_KEYS_FILE}; its log has the cause");
        }
        Ok(())
    }

    /// Returns whether the last reload has failed, so that [`Self::check_keys_current`] may soon fail.
    pub fn has_failed_reload(&self) -> bool {
        self.failed_reload_count.load(Relaxed) > 0
    }

    /// Returns the claims, or fails with `PermissionDenied` or `TokenExpired`.
    pub fn verify_token(&self, token: &str, now: SystemTime) -> Result<Arc<Claims>> {
        self.check_keys_current()?;
        // A token that was read from a file may end with a line break.
        let token = token.trim_ascii();
        if token.len() > MAX_TOKEN_BYTES {
            bail!(PermissionDenied, "the token is longer than {MAX_TOKEN_BYTES} bytes");
        }
        let now_unix_s = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let key_set = self.key_set.read();
        let claims = match key_set.cache.get(token) {
            Some(claims) => claims,
            None => {
                let claims = Arc::new(key_set.decode_token(token, now_unix_s)?);
                key_set.cache.insert(token.to_owned(), claims.clone());
                claims
            }
        };
        if now_unix_s >= claims.expiry_unix_s {
            bail!(TokenExpired, "the token expired {} s ago", now_unix_s - claims.expiry_unix_s);
        }
        Ok(claims)
    }
}

impl KeySet {
    fn new(keys: Vec<TokenKey>) -> io::Result<Self> {
        let decode_key = |key: &TokenKey| {
            DecodingKey::from_ed_components(&key.public_key)
                .map_err(|cause| io::Error::other(format!("token key {:?}: {cause}", key.id)))
        };
        let decoding_keys = keys.iter().map(decode_key).collect::<io::Result<_>>()?;
        let cache = Cache::with_weighter(65_536, CACHE_CAPACITY_BYTES, TokenWeighter);
        Ok(Self { keys, decoding_keys, cache })
    }

    /// Checks everything but the expiry.
    fn decode_token(&self, token: &str, now_unix_s: u64) -> Result<Claims> {
        let [header, payload, signature] = token.split('.').collect::<Vec<_>>()[..] else {
            return Err(build_error("it is not a JWT of three parts"));
        };
        let signed_bytes = &token.as_bytes()[..header.len() + 1 + payload.len()];
        let Header { alg: algorithm, kid: key_id, crit } = decode_part(header)?;
        if !["EdDSA", "Ed25519"].contains(&algorithm.as_str()) {
            return Err(build_error(format!("`alg` is {algorithm:?}, not EdDSA or Ed25519")));
        }
        if crit.is_some() {
            return Err(build_error("its header has `crit`, and no extension is supported"));
        }
        let Some(index) = self.keys.iter().position(|key| key.id == key_id) else {
            bail!(PermissionDenied, "this cluster does not trust the token's key {key_id:?}");
        };
        let decoding_key = &self.decoding_keys[index];
        if !jsonwebtoken::crypto::verify(signature, signed_bytes, decoding_key, Algorithm::EdDSA)
            .map_err(build_error)?
        {
            return Err(build_error("its signature is wrong"));
        }

        let claims: Claims = decode_part(payload)?;
        claims.validate().map_err(|cause| build_error(cause.message))?;
        if let StartTime { nbf: Some(start_unix_s) } = decode_part(payload)?
            && start_unix_s > now_unix_s as f64 + NOT_BEFORE_TOLERANCE_S
        {
            return Err(build_error(format!(
                "`nbf` is {start_unix_s}, and the time is {now_unix_s}"
            )));
        }
        let TokenKey { max_access, audience, .. } = &self.keys[index];
        if claims.access > *max_access {
            let access = claims.access;
            bail!(PermissionDenied, "key {key_id:?} may grant {max_access} at most, not {access}");
        }
        if let Some(audience) = audience
            && !claims.audiences.contains(audience)
        {
            bail!(PermissionDenied, "key {key_id:?} requires {audience:?} in the token's `aud`");
        }
        Ok(claims)
    }
}

/// Returns the device that `token` names, whether or not it is valid.
pub fn read_unverified_device(token: &str) -> Option<String> {
    decode_part::<Claims>(token.split('.').nth(1)?).ok().map(|claims| claims.device)
}

fn decode_part<T: DeserializeOwned>(part: &str) -> Result<T> {
    let json = BASE64_URL_SAFE_NO_PAD.decode(part).map_err(build_error)?;
    serde_json::from_slice(&json).map_err(build_error)
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    error!(PermissionDenied, "the token is invalid: {cause}")
}
