//! Random numbers and X25519 keys from the operating system.
//!
//! AWS-LC's own generator seeds itself from CPU jitter at its first use, which takes 65 ms. Only a
//! variable at build time changes that, and a library cannot set it. So a device's handshake never uses
//! that generator (journal/decisions/handshake-randomness.md).

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey};
use rand::{TryRngCore, rngs::OsRng};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};

#[derive(Debug)]
pub(crate) struct SystemRandom;

impl SecureRandom for SystemRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        OsRng.try_fill_bytes(bytes).map_err(|_| GetRandomFailed)
    }
}

#[derive(Debug)]
pub(crate) struct X25519;

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut seed = zeroize::Zeroizing::new([0; 32]);
        SystemRandom.fill(&mut *seed)?;
        let private_key = PrivateKey::from_private_key(&agreement::X25519, &*seed)
            .map_err(|_| GetRandomFailed)?;
        let public_key = private_key.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(KeyPair { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

/// It is used for one exchange.
struct KeyPair {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for KeyPair {
    /// AWS-LC refuses a `peer_key` of low order.
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let error = Error::from(PeerMisbehaved::InvalidKeyShare);
        if peer_key.len() != self.public_key.as_ref().len() {
            return Err(error);
        }
        let peer_key = UnparsedPublicKey::new(&agreement::X25519, peer_key);
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::kx_group;

    use super::*;

    #[test]
    fn exchange_agrees_with_that_of_rustls_and_has_a_new_key_each_time() {
        let (own, peer) = (X25519.start().unwrap(), kx_group::X25519.start().unwrap());
        assert_ne!(own.pub_key(), X25519.start().unwrap().pub_key());
        let (own_key, peer_key) = (own.pub_key().to_vec(), peer.pub_key().to_vec());
        let secrets = [own.complete(&peer_key).unwrap(), peer.complete(&own_key).unwrap()];
        assert_eq!(secrets[0].secret_bytes(), secrets[1].secret_bytes());
    }

    #[test]
    fn invalid_key_share_is_refused() {
        for peer_key in [&[0; 32][..], &[9; 31], &[9; 33], &[]] {
            assert!(X25519.start().unwrap().complete(peer_key).is_err(), "{peer_key:?}");
        }
    }
}
