//! The sender's half of HPKE in base mode (RFC 9180), for the suite of `super::HPKE`.
//!
//! The implementation in rustls takes its ephemeral key from AWS-LC's generator, which a device avoids:
//! see `tls/key_exchange.rs`. A node opens the result with that implementation.

use aws_lc_rs::{aead, hmac};
use rustls::crypto::SupportedKxGroup;

use crate::tls::X25519;

/// DHKEM(X25519, HKDF-SHA256).
const KEM_SUITE: &[u8] = b"KEM\x00\x20";
/// That KEM, HKDF-SHA256 and AES-128-GCM.
const HPKE_SUITE: &[u8] = b"HPKE\x00\x20\x00\x01\x00\x01";
const VERSION_LABEL: &[u8] = b"HPKE-v1";
const BASE_MODE: &[u8] = &[0];

fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> hmac::Tag {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    context.sign()
}

/// `LabeledExtract` of the RFC.
fn extract_key(suite: &[u8], salt: &[u8], label: &[u8], input: &[u8]) -> hmac::Tag {
    compute_hmac(salt, &[VERSION_LABEL, suite, label, input])
}

/// `LabeledExpand` of the RFC. The output is the first `length` bytes of the result, which has 32.
fn expand_key(suite: &[u8], key: &hmac::Tag, label: &[u8], info: &[u8], length: u16) -> hmac::Tag {
    compute_hmac(key.as_ref(), &[&length.to_be_bytes(), VERSION_LABEL, suite, label, info, &[1]])
}

/// Returns the encapsulated key and the ciphertext, or `None` if `public_key` is invalid.
pub(super) fn seal_message(
    public_key: &[u8; 32],
    info: &[u8],
    associated_data: &[u8],
    mut message: Vec<u8>,
) -> Option<([u8; 32], Vec<u8>)> {
    let exchange = X25519.start().ok()?;
    let encapsulated_key: [u8; 32] = exchange.pub_key().try_into().ok()?;
    let agreed_secret = exchange.complete(public_key).ok()?;
    let kem_key = extract_key(KEM_SUITE, b"", b"eae_prk", agreed_secret.secret_bytes());
    let kem_context = [encapsulated_key, *public_key].concat();
    let shared_secret = expand_key(KEM_SUITE, &kem_key, b"shared_secret", &kem_context, 32);

    let psk_id_hash = extract_key(HPKE_SUITE, b"", b"psk_id_hash", b"");
    let info_hash = extract_key(HPKE_SUITE, b"", b"info_hash", info);
    let context = [BASE_MODE, psk_id_hash.as_ref(), info_hash.as_ref()].concat();
    let secret = extract_key(HPKE_SUITE, shared_secret.as_ref(), b"secret", b"");
    let key = expand_key(HPKE_SUITE, &secret, b"key", &context, 16);
    let nonce = expand_key(HPKE_SUITE, &secret, b"base_nonce", &context, 12);

    let key = aead::UnboundKey::new(&aead::AES_128_GCM, &key.as_ref()[..16]).ok()?;
    let nonce = aead::Nonce::try_assume_unique_for_key(&nonce.as_ref()[..12]).ok()?;
    let associated_data = aead::Aad::from(associated_data);
    aead::LessSafeKey::new(key)
        .seal_in_place_append_tag(nonce, associated_data, &mut message)
        .ok()?;
    Some((encapsulated_key, message))
}

#[cfg(test)]
mod tests {
    use rustls::crypto::hpke::EncapsulatedSecret;

    use super::{super::HPKE, *};

    #[test]
    fn rustls_opens_each_sealed_message() {
        let (public_key, private_key) = HPKE.generate_key_pair().unwrap();
        let public_key = public_key.0.try_into().unwrap();
        let mut encapsulated_keys = std::collections::BTreeSet::new();
        for length in 0..100 {
            let (info, message) = (vec![7; length], vec![length as u8; length]);
            let (key, ciphertext) =
                seal_message(&public_key, &info, b"id", message.clone()).unwrap();
            assert!(encapsulated_keys.insert(key));
            let key = EncapsulatedSecret(key.into());
            assert_eq!(HPKE.open(&key, &info, b"id", &ciphertext, &private_key).unwrap(), message);
        }
        assert_eq!(seal_message(&[0; 32], b"", b"", Vec::new()), None);
    }
}
