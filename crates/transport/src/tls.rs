//! TLS settings that clients and servers share. All connections use TLS 1.3.

mod key_exchange;

use std::io;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{AlertDescription, RootCertStore};

pub(crate) use self::key_exchange::{SystemRandom, X25519};

/// The name in the certificate that nodes present to devices. It does not depend on the address,
/// so a proxy or load balancer needs no certificate of its own.
pub const DEVICE_SERVER_NAME: &str = "lazypage";
/// The name in the certificate that servers present to each other.
#[cfg(feature = "server")]
pub(crate) const PEER_SERVER_NAME: &str = "lazypage-peer";

/// The alert with which a node refuses an HTTPS connection before its handshake.
pub(crate) const REFUSAL_ALERT: AlertDescription = AlertDescription::UserCanceled;

/// The cryptography of device connections. AES-128 comes first because its Finished messages are
/// shortest. Without `post_quantum`, a client offers no ML-KEM key share, so that its first flight
/// and the server's each fit in one datagram.
pub(crate) fn build_crypto_provider(post_quantum: bool) -> Arc<CryptoProvider> {
    use aws_lc_rs::{cipher_suite, kx_group};
    let mut kx_groups = vec![&X25519, kx_group::SECP256R1];
    if post_quantum {
        kx_groups.insert(0, kx_group::X25519MLKEM768);
    }
    let cipher_suites =
        vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    let secure_random = &SystemRandom;
    Arc::new(CryptoProvider {
        cipher_suites,
        kx_groups,
        secure_random,
        ..aws_lc_rs::default_provider()
    })
}

pub(crate) fn parse_server_name(name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(name.to_owned()).map_err(io::Error::other)
}

/// Parses the certificates of a PEM text, which must hold at least one.
pub(crate) fn parse_certificates(pem: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(io::Error::other)?;
    if certificates.is_empty() {
        return Err(io::Error::other("the PEM text holds no certificate"));
    }
    Ok(certificates)
}

pub(crate) fn parse_roots(pem: &str) -> io::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in parse_certificates(pem)? {
        roots.add(certificate).map_err(io::Error::other)?;
    }
    Ok(Arc::new(roots))
}
