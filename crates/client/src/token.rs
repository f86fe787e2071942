//! The client's token, and the access level and the device that it states. Only the servers verify it.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lazypage_core::Access;
use serde::Deserialize;

pub(crate) struct Token {
    pub text: Arc<str>,
    /// Absent if `text` is not a JWT with the claim `acc`.
    pub access: Option<Access>,
    /// The claim `sub`.
    #[cfg_attr(not(feature = "native"), expect(dead_code))]
    pub device: Option<String>,
}

#[derive(Deserialize)]
struct Claims {
    #[serde(rename = "acc")]
    access: Access,
    #[serde(rename = "sub")]
    device: Option<String>,
}

impl Token {
    pub fn parse(text: &str) -> Self {
        let payload =
            text.split('.').nth(1).and_then(|part| BASE64_URL_SAFE_NO_PAD.decode(part).ok());
        let claim = payload.and_then(|json| serde_json::from_slice::<Claims>(&json).ok());
        let (access, device) = claim.map(|claim| (claim.access, claim.device)).unzip();
        Self { text: text.into(), access, device: device.flatten() }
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
