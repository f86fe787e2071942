//! The client's token, and the rights and the device that it states. Only the servers verify it.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lazypage_core::{Access, TablePermissions};
use serde::Deserialize;

#[derive(Clone)]
#[cfg_attr(not(feature = "native"), expect(dead_code, reason = "only the pool compares tokens"))]
pub(crate) struct Token {
    pub text: Arc<str>,
    /// Absent if `text` is not a JWT with the claim `acc`.
    pub access: Option<Access>,
    /// The claim `sub`.
    pub device: Option<String>,
    /// The claim `tbl`. `None` permits all tables.
    pub tables: Option<TablePermissions>,
    /// The claim `vol`.
    volumes: Option<Arc<[String]>>,
}

#[derive(Default, Deserialize)]
struct Claims {
    #[serde(rename = "acc")]
    access: Option<Access>,
    #[serde(rename = "sub")]
    device: Option<String>,
    #[serde(rename = "tbl")]
    tables: Option<TablePermissions>,
    #[serde(rename = "vol")]
    volumes: Option<Vec<String>>,
}

impl Token {
    pub fn parse(text: &str) -> Self {
        let payload =
            text.split('.').nth(1).and_then(|part| BASE64_URL_SAFE_NO_PAD.decode(part).ok());
        let claims = payload.and_then(|json| serde_json::from_slice::<Claims>(&json).ok());
        let Claims { access, device, tables, volumes } = claims.unwrap_or_default();
        Self { text: text.into(), access, device, tables, volumes: volumes.map(Into::into) }
    }

    /// Returns `false` if the claim `vol` excludes `volume`.
    #[cfg(feature = "native")]
    pub fn covers_volume(&self, volume: &str) -> bool {
        let is_match = |name: &String| name == volume || name == "*";
        self.volumes.as_ref().is_none_or(|names| names.iter().any(is_match))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn access_is_read_only_from_complete_claims(device: String, length: prop::sample::Index) {
            let claims = serde_json::json!({ "sub": device, "acc": "submit" });
            let payload = BASE64_URL_SAFE_NO_PAD.encode(claims.to_string());
            let parse_access = |payload| Token::parse(&format!("header.{payload}.signature")).access;
            prop_assert_eq!(parse_access(&payload[..]), Some(Access::Submit));
            prop_assert_eq!(parse_access(&payload[..length.index(payload.len())]), None);
            prop_assert_eq!(parse_access(&device), None);
        }
    }
}
