//! Tokens, certificates, their rotation, and the client configuration.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{Algorithm, EncodingKey};
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_core::{Access, ErrorKind, Result, TableAction};
use lazypage_transport::keys::*;
use lazypage_transport::server::{DeviceServer, DeviceServerConfig};
use lazypage_transport::token::*;
use lazypage_transport::{ClientConfig, NativeTransport, Protocol};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::support::*;

fn build_claims(access: Access) -> Claims {
    Claims::new("tablet", vec!["jobs".into()], access, 1000)
}

fn verify_at(verifier: &TokenVerifier, token: &str, unix_s: u64) -> Result<Claims, ErrorKind> {
    let result = verifier.verify_token(token, UNIX_EPOCH + Duration::from_secs(unix_s));
    result.map(Arc::unwrap_or_clone).map_err(|error| error.kind)
}

#[test]
fn token_is_valid_until_its_expiry_even_when_cached() {
    let keys = create_key_directory();
    let token =
        TokenIssuer::load(keys.path()).unwrap().issue_token(&build_claims(Access::Write)).unwrap();
    let verifier = TokenVerifier::load(keys.path()).unwrap();
    assert_eq!(verify_at(&verifier, &token, 999), Ok(build_claims(Access::Write)));
    assert_eq!(verify_at(&verifier, &token, 1000), Err(ErrorKind::TokenExpired));
    let other_verifier = TokenVerifier::load(create_key_directory().path()).unwrap();
    assert_eq!(verify_at(&other_verifier, &token, 0), Err(ErrorKind::PermissionDenied));
}

#[test]
fn claims_limit_volume_and_access() {
    let claims = build_claims(Access::Submit);
    assert!(claims.check_access("jobs", Access::Read).is_ok());
    for (volume, access) in
        [("jobs", Access::Write), ("jobs2", Access::Read), (ALL_VOLUMES, Access::Read)]
    {
        assert_eq!(
            claims.check_access(volume, access).unwrap_err().kind,
            ErrorKind::PermissionDenied
        );
    }
}

#[test]
fn capped_key_cannot_exceed_its_level_and_can_be_removed() {
    let keys = create_key_directory();
    let key_path = keys.path().join("backend.pem");
    let key_id = add_token_key(keys.path(), Access::Submit, &key_path).unwrap();
    let issuer = TokenIssuer::load_file(&key_path).unwrap();
    let verify_access = |access| {
        let token = issuer.issue_token(&build_claims(access)).unwrap();
        verify_at(&TokenVerifier::load(keys.path()).unwrap(), &token, 0)
    };
    assert!(verify_access(Access::Submit).is_ok());
    assert_eq!(verify_access(Access::Write), Err(ErrorKind::PermissionDenied));
    remove_token_key(keys.path(), &key_id).unwrap();
    assert_eq!(verify_access(Access::Read), Err(ErrorKind::PermissionDenied));
}

/// Signs a valid token with the fields of `header` and `claims` added, as another library would.
fn sign_foreign_token(key_directory: &Path, header: Value, claims: Value) -> String {
    let key_id = &list_token_keys(key_directory).unwrap()[0].id;
    let parts = [
        (json!({ "alg": "EdDSA", "typ": "JWT", "kid": key_id }), header),
        (json!({ "sub": "tablet", "vol": ["jobs"], "acc": "submit", "exp": 1000 }), claims),
    ];
    let message = parts.map(|(mut part, fields)| {
        part.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        BASE64_URL_SAFE_NO_PAD.encode(part.to_string())
    });
    let message = message.join(".");
    let pem = std::fs::read(key_directory.join(TOKEN_ISSUER_FILE)).unwrap();
    let key = EncodingKey::from_ed_pem(&pem).unwrap();
    let signature = jsonwebtoken::crypto::sign(message.as_bytes(), &key, Algorithm::EdDSA);
    format!("{message}.{}", signature.unwrap())
}

#[test]
fn tokens_of_other_libraries_are_accepted_unless_they_would_permit_too_much() {
    let keys = create_key_directory();
    let verifier = TokenVerifier::load(keys.path()).unwrap();
    let verify = |header, claims| {
        let token = sign_foreign_token(keys.path(), header, claims);
        verifier.verify_token(&token, UNIX_EPOCH + Duration::from_secs(500))
    };
    verify(json!({ "alg": "Ed25519" }), json!({})).unwrap();
    verify(json!({}), json!({ "aud": "api", "iss": "backend", "iat": 1.5, "nbf": 530.5 })).unwrap();
    verify(json!({}), json!({ "aud": ["api", "sync"] })).unwrap();
    for (issue_time, expected_ms) in [
        (json!(1.5), Some(1500)),
        (json!(2), Some(2999)),
        (json!(1_800_000_000_000u64), None),
        (json!("yesterday"), None),
        (Value::Null, None),
    ] {
        let claims = verify(json!({}), json!({ "iat": issue_time })).unwrap();
        assert_eq!(claims.get_latest_issue_time_ms(), expected_ms, "{issue_time}");
    }
    assert_eq!(verify(json!({}), json!({ "exp": 1000.75 })).unwrap().expiry_unix_s, 1000);
    let claims = verify(json!({}), json!({ "tbl": { "insert": ["Note"], "update": ["*"] } }));
    let tables = claims.unwrap().tables.clone().unwrap();
    assert!(
        tables.permits(TableAction::Insert, "note") && tables.permits(TableAction::Update, "job")
    );
    assert!(
        !tables.permits(TableAction::Insert, "job") && !tables.permits(TableAction::Delete, "note")
    );

    for (header, claims, expected_text) in [
        (json!({ "alg": "none" }), json!({}), "`alg`"),
        (json!({ "crit": ["b64"] }), json!({}), "`crit`"),
        (json!({}), json!({ "exp": 1_800_000_000_000u64 }), "milliseconds"),
        (json!({}), json!({ "nbf": 900 }), "`nbf`"),
        (json!({}), json!({ "tbl": { "inserts": ["note"] } }), "`inserts`"),
        (json!({}), json!({ "acc": "write", "tbl": {} }), "require submit"),
    ] {
        let error = verify(header, claims).unwrap_err();
        assert_eq!(error.kind, ErrorKind::PermissionDenied);
        assert!(error.message.contains(expected_text), "{error}");
    }
}

#[test]
fn reloaded_audience_applies_to_cached_tokens_and_an_invalid_file_changes_nothing() {
    let keys = create_key_directory();
    let verifier = TokenVerifier::load(keys.path()).unwrap();
    let tokens = [json!({}), json!({ "aud": "api" }), json!({ "aud": ["api", "sync"] })]
        .map(|claims| sign_foreign_token(keys.path(), json!({}), claims));
    let list_validity = || tokens.each_ref().map(|token| verify_at(&verifier, token, 0).is_ok());
    assert_eq!(list_validity(), [true; 3]);
    let key_id = &list_token_keys(keys.path()).unwrap()[0].id;
    set_token_key_audience(keys.path(), key_id, Some("sync".into())).unwrap();
    verifier.reload_keys();
    assert_eq!(list_validity(), [false, false, true]);
    std::fs::write(keys.path().join(TOKEN_KEYS_FILE), "version = ").unwrap();
    verifier.reload_keys();
    assert_eq!(list_validity(), [false, false, true]);
    (0..10).for_each(|_| verifier.reload_keys());
    assert_eq!(list_validity(), [false; 3]);
}

#[test]
fn generation_replaces_no_file_whose_partner_is_absent() {
    for (absent_name, kept_name) in
        [("device-server.pem", "device-roots.pem"), (TOKEN_KEYS_FILE, "token-issuer.pem")]
    {
        let keys = tempfile::tempdir().unwrap();
        lazypage_transport::keys::generate_keys(keys.path()).unwrap();
        let expected = std::fs::read(keys.path().join(kept_name)).unwrap();
        std::fs::remove_file(keys.path().join(absent_name)).unwrap();
        lazypage_transport::keys::generate_keys(keys.path()).unwrap();
        assert_eq!(std::fs::read(keys.path().join(kept_name)).unwrap(), expected);
    }
}

#[cfg(unix)]
#[test]
fn rotation_keeps_the_modes_of_the_files() {
    use std::os::unix::fs::PermissionsExt;
    let keys = tempfile::tempdir().unwrap();
    lazypage_transport::keys::generate_keys(keys.path()).unwrap();
    let list_paths = || std::fs::read_dir(keys.path()).unwrap().map(|entry| entry.unwrap().path());
    list_paths()
        .for_each(|path| std::fs::set_permissions(path, PermissionsExt::from_mode(0o640)).unwrap());
    for step in [RotationStep::Stage, RotationStep::Activate, RotationStep::Retire] {
        rotate_certificate(keys.path(), CertificateRole::Peer, step).unwrap();
        for path in list_paths() {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640, "{path:?}");
        }
    }
}

#[test]
fn changed_or_arbitrary_token_is_refused() {
    let keys = create_key_directory();
    let token =
        TokenIssuer::load(keys.path()).unwrap().issue_token(&build_claims(Access::Read)).unwrap();
    let verifier = TokenVerifier::load(keys.path()).unwrap();
    verify_at(&verifier, &token, 0).unwrap();
    proptest!(|(index in 0..token.len(), replacement in "[A-Za-z0-9._-]?", arbitrary: String)| {
        let mut changed = token.clone();
        changed.replace_range(index..=index, &replacement);
        prop_assume!(changed != token);
        for candidate in [changed, arbitrary, token[..index].to_owned()] {
            prop_assert_eq!(verify_at(&verifier, &candidate, 0), Err(ErrorKind::PermissionDenied));
        }
    });
}

/// Starts a server from `key_directory`, and calls it with a client that trusts `ca`.
async fn call_new_server(key_directory: &Path, ca: &str, protocol: Protocol) -> Result<()> {
    let server_config = DeviceServerConfig::new(([127, 0, 0, 1], 0).into(), key_directory);
    let server = DeviceServer::bind(server_config, Arc::<ScriptedHandler>::default()).await?;
    let endpoints = vec![server.get_local_address().to_string()];
    let config = ClientConfig { endpoints, ca: ca.to_owned(), protocol, ..ClientConfig::default() };
    let transport = NativeTransport::new(&config)?;
    // An unverified certificate is retried until the timeout.
    let options = CallOptions::new(Duration::from_secs(5));
    verify_reply(transport.start_call(build_envelope(1, 1), options), 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_keeps_updated_devices_working_and_others_get_a_clear_error() {
    let keys = create_key_directory();
    let rotate = |step| rotate_certificate(keys.path(), CertificateRole::Device, step);
    let old_roots = read_device_roots(keys.path()).unwrap();
    rotate(RotationStep::Activate).unwrap_err();
    rotate(RotationStep::Stage).unwrap();
    let both_roots = read_device_roots(keys.path()).unwrap();
    call_new_server(keys.path(), &old_roots, Protocol::Auto).await.unwrap();
    call_new_server(keys.path(), &both_roots, Protocol::Auto).await.unwrap();

    rotate(RotationStep::Activate).unwrap();
    call_new_server(keys.path(), &both_roots, Protocol::Auto).await.unwrap();
    for protocol in [Protocol::Auto, Protocol::Quic, Protocol::Https] {
        let error = call_new_server(keys.path(), &old_roots, protocol).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
        assert!(error.message.contains("not signed by the configured `ca`"), "{error}");
    }
    rotate(RotationStep::Retire).unwrap();
    let new_roots = read_device_roots(keys.path()).unwrap();
    assert!(!new_roots.contains(&old_roots));
    generate_keys(keys.path()).unwrap();
    call_new_server(keys.path(), &new_roots, Protocol::Auto).await.unwrap();
}

#[test]
fn client_config_round_trips_and_never_prints_the_token() {
    let config = ClientConfig {
        endpoints: vec!["node1.example:7400".into(), "[::1]:7400".into()],
        ca: "line 1\nline 2\n".into(),
        token: "secret".into(),
        ..ClientConfig::default()
    };
    let text = config.encode_toml().unwrap();
    assert_eq!(ClientConfig::parse_toml(&text), Ok(config.clone()));
    assert!(!format!("{config:?}").contains("secret"));
    for invalid_text in [text.replace("\"secret\"", "\"secret"), text.replace(":7400", "")] {
        assert!(!ClientConfig::parse_toml(&invalid_text).unwrap_err().message.contains("secret"));
    }
    let misspelled = ClientConfig::parse_toml(&text.replace("post_quantum", "post_quantom"));
    assert!(misspelled.unwrap_err().message.contains("unknown key \"post_quantom\""));
    let unquoted = ClientConfig::parse_toml("endpoints = []\r\nca = roots.pem\r\n");
    assert!(unquoted.unwrap_err().message.starts_with("line 2:"));
    assert_eq!(NativeTransport::new(&config).err().unwrap().kind, ErrorKind::InvalidArgument);
}
