//! The file of public keys that may sign tokens.

use std::io;
use std::path::Path;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lazypage_core::Access;
use serde::{Deserialize, Serialize};

use crate::keys::{TOKEN_KEYS_FILE, add_path, read_key_file, write_key_file, write_private_file};

const TOKEN_KEYS_VERSION: u32 = 1;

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
    /// If set, its tokens must name this in `aud`. Otherwise `aud` is ignored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audience: Option<String>,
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
    let path = key_directory.join(TOKEN_KEYS_FILE);
    write_key_file(&path, &text, Some(&path))
}

/// Generates an issuer key, writes it to `private_key_path` as PKCS#8 PEM, and trusts it up to
/// `max_access`. Returns its id.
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
    keys.push(TokenKey { id: id.clone(), public_key, max_access, audience: None });
    write_token_keys(key_directory, keys)?;
    Ok(id)
}

/// Stops trusting the key `key_id`, and so all of its tokens.
pub fn remove_token_key(key_directory: &Path, key_id: &str) -> io::Result<()> {
    let mut keys = list_token_keys(key_directory)?;
    keys.remove(find_key_index(&keys, key_id)?);
    write_token_keys(key_directory, keys)
}

/// Sets or clears [`TokenKey::audience`] of the key `key_id`.
pub fn set_token_key_audience(
    key_directory: &Path,
    key_id: &str,
    audience: Option<String>,
) -> io::Result<()> {
    let mut keys = list_token_keys(key_directory)?;
    let index = find_key_index(&keys, key_id)?;
    keys[index].audience = audience;
    write_token_keys(key_directory, keys)
}

fn find_key_index(keys: &[TokenKey], key_id: &str) -> io::Result<usize> {
    let index = keys.iter().position(|key| key.id == key_id);
    index.ok_or_else(|| io::Error::other(format!("no token key has id {key_id:?}")))
}

/// Returns the key id and the public key.
pub(super) fn encode_public_key(key_pair: &Ed25519KeyPair) -> (String, String) {
    let public_key = BASE64_URL_SAFE_NO_PAD.encode(key_pair.public_key());
    (public_key[..8].to_owned(), public_key)
}
