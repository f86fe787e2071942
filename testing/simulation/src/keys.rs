//! The token key of a run, and the directory for its files.

use std::path::Path;

use lazypage_core::Access;
use lazypage_transport::keys::TOKEN_ISSUER_FILE;
use lazypage_transport::token::{ALL_VOLUMES, Claims, TokenIssuer, add_token_key};

use crate::clock::START_UNIX_TIME;

/// Creates the key. Its randomness is not the seed's, and decides nothing.
pub fn create_token_key(directory: &Path) {
    add_token_key(directory, Access::Admin, &directory.join(TOKEN_ISSUER_FILE)).expect("a new key");
}

pub fn issue_token(directory: &Path, device_name: &str, access: Access) -> String {
    sign_token(directory, device_name, access, 2 * START_UNIX_TIME.as_secs())
}

pub fn issue_expired_token(directory: &Path, access: Access) -> String {
    sign_token(directory, "expired", access, START_UNIX_TIME.as_secs() / 2)
}

fn sign_token(directory: &Path, device_name: &str, access: Access, expiry_unix_s: u64) -> String {
    let claims = Claims::new(device_name, vec![ALL_VOLUMES.into()], access, expiry_unix_s);
    TokenIssuer::load(directory).expect("the key exists").issue_token(&claims).expect("a token")
}
