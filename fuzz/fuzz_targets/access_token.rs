//! Access tokens: only signed ones within their key's level pass, and a client reads that level.
#![no_main]
#![allow(unexpected_cfgs, reason = "the included module names a feature of the client")]

#[allow(dead_code, unfulfilled_lint_expectations)]
#[path = "../../crates/client/src/token.rs"]
mod client_token;

use std::{sync::LazyLock, time::UNIX_EPOCH};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use client_token::Token;
use jsonwebtoken::{Algorithm, EncodingKey};
use lazypage_core::{Access, ErrorKind, limits::check_name};
use lazypage_transport::token::{TokenVerifier, add_token_key};

/// A valid JWT header, its `submit` key, and a verifier that trusts the key.
static CREDENTIALS: LazyLock<(String, EncodingKey, TokenVerifier)> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("issuer.pem");
    let key_id = add_token_key(directory.path(), Access::Submit, &key_path).unwrap();
    let key = EncodingKey::from_ed_pem(&std::fs::read(key_path).unwrap()).unwrap();
    let header = format!(r#"{{"alg":"EdDSA","kid":"{key_id}"}}"#);
    (header, key, TokenVerifier::load(directory.path()).unwrap())
});

libfuzzer_sys::fuzz_target!(|input: ([u8; 4], &[u8])| {
    let ([access_index, part_index, offset, length], replacement) = input;
    let (header, key, verifier) = &*CREDENTIALS;
    let unsigned = String::from_utf8_lossy(replacement);
    Token::parse(&unsigned);
    let error = verifier.verify_token(&unsigned, UNIX_EPOCH).unwrap_err();
    assert_eq!(error.kind, ErrorKind::PermissionDenied);

    // Replaces a range of a valid header or of valid claims, and then signs both.
    let access = ["read", "submit", "write", "admin"][usize::from(access_index % 4)];
    let claims = format!(r#"{{"sub":"d","vol":["v"],"acc":"{access}","exp":1}}"#);
    let mut parts = [header.clone(), claims].map(String::into_bytes);
    let part = &mut parts[usize::from(part_index % 2)];
    let start = usize::from(offset) % part.len();
    part.splice(start..part.len().min(start + usize::from(length)), replacement.iter().copied());
    let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
    let signature = jsonwebtoken::crypto::sign(message.as_bytes(), key, Algorithm::EdDSA).unwrap();
    let token = format!("{message}.{signature}");
    let client_access = Token::parse(&token).access;
    match verifier.verify_token(&token, UNIX_EPOCH) {
        Ok(claims) => {
            assert!(claims.access <= Access::Submit && claims.expiry_unix_s > 0);
            assert_eq!(client_access, Some(claims.access));
            check_name(&claims.device).unwrap();
        }
        Err(error) => {
            assert!(matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::TokenExpired));
        }
    }
});
