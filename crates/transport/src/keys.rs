//! The key directory: generation, loading and certificate rotation. docs/operating/security.md lists its files.
//!
//! Devices and peers trust different roots, so the identity that a node shows to devices cannot
//! authenticate a peer. A root signs one certificate, and its private key is never stored.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use atomic_write_file::AtomicWriteFile;
use lazypage_core::Access;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyPair, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::WebPkiClientVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::tls::{
    DEVICE_SERVER_NAME, PEER_SERVER_NAME, build_crypto_provider, parse_certificates, parse_roots,
};
use crate::token::add_token_key;

/// The root certificates that devices trust. Public.
pub const DEVICE_ROOTS_FILE: &str = "device-roots.pem";
/// The certificate and private key that nodes present to devices.
pub const DEVICE_SERVER_FILE: &str = "device-server.pem";
/// The root certificates that servers trust for each other. Public.
pub const PEER_ROOTS_FILE: &str = "peer-roots.pem";
/// The certificate and private key that servers present to each other.
pub const PEER_FILE: &str = "peer.pem";
/// The public keys that verify tokens, each with its highest access level.
pub const TOKEN_KEYS_FILE: &str = "token-keys.toml";
/// The private key that signs tokens of any access level. Servers do not read it.
pub const TOKEN_ISSUER_FILE: &str = "token-issuer.pem";

const PEER_ALPN: &[u8] = b"lazypage-peer/4";

/// Which certificate to rotate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateRole {
    /// Presented by nodes to devices.
    Device,
    /// Presented by servers to each other.
    Peer,
}

/// The steps of a rotation, in order. Distribute the changed files after each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Generates a new root and certificate, and trusts both the old and the new root.
    Stage,
    /// Presents the new certificate.
    Activate,
    /// Stops trusting the old root.
    Retire,
}

impl CertificateRole {
    /// Returns (roots file, identity file, subject name).
    fn get_names(self) -> (&'static str, &'static str, &'static str) {
        match self {
            Self::Device => (DEVICE_ROOTS_FILE, DEVICE_SERVER_FILE, DEVICE_SERVER_NAME),
            Self::Peer => (PEER_ROOTS_FILE, PEER_FILE, PEER_SERVER_NAME),
        }
    }
}

/// Creates the missing keys of a cluster in `key_directory`. Existing keys are never replaced.
pub fn generate_keys(key_directory: &Path) -> io::Result<()> {
    std::fs::create_dir_all(key_directory).map_err(|error| add_path(key_directory, error))?;
    // A machine has only the files that it needs, so half of a pair may be absent.
    let are_absent = |names: [&str; 2]| names.iter().all(|name| !key_directory.join(name).exists());
    for role in [CertificateRole::Device, CertificateRole::Peer] {
        let (roots_file, identity_file, _) = role.get_names();
        if are_absent([identity_file, roots_file]) {
            let (root, identity) = generate_certificate(role).map_err(io::Error::other)?;
            write_private_file(&key_directory.join(roots_file), &root)?;
            write_private_file(&key_directory.join(identity_file), &identity)?;
        }
    }
    if are_absent([TOKEN_KEYS_FILE, TOKEN_ISSUER_FILE]) {
        add_token_key(key_directory, Access::Admin, &key_directory.join(TOKEN_ISSUER_FILE))?;
    }
    Ok(())
}

/// Returns the PEM text for `ClientConfig::ca`.
pub fn read_device_roots(key_directory: &Path) -> io::Result<String> {
    read_key_file(&key_directory.join(DEVICE_ROOTS_FILE))
}

/// Performs one step of a certificate rotation. A step that is out of order is refused.
pub fn rotate_certificate(
    key_directory: &Path,
    role: CertificateRole,
    step: RotationStep,
) -> io::Result<()> {
    let (roots_file, identity_file, _) = role.get_names();
    let roots_path = key_directory.join(roots_file);
    let identity_path = key_directory.join(identity_file);
    let next_root_path = key_directory.join(format!("next-{roots_file}"));
    let next_identity_path = key_directory.join(format!("next-{identity_file}"));
    let expected_step = match (next_identity_path.exists(), next_root_path.exists()) {
        (_, false) => RotationStep::Stage,
        (true, true) => RotationStep::Activate,
        (false, true) => RotationStep::Retire,
    };
    if step != expected_step {
        return Err(io::Error::other(format!(
            "the next rotation step of the {role:?} certificate is {expected_step:?}, not {step:?}"
        )));
    }
    match step {
        RotationStep::Stage => {
            let (root, identity) = generate_certificate(role).map_err(io::Error::other)?;
            write_key_file(&roots_path, &(read_key_file(&roots_path)? + &root), Some(&roots_path))?;
            write_key_file(&next_identity_path, &identity, Some(&identity_path))?;
            write_key_file(&next_root_path, &root, Some(&roots_path))
        }
        RotationStep::Activate => move_key_file(&next_identity_path, &identity_path),
        RotationStep::Retire => move_key_file(&next_root_path, &roots_path),
    }
}

/// Returns the PEM texts of a new root, and of a certificate followed by its private key.
/// The validity period is unbounded in practice, so a wrong device clock cannot prevent a sync.
fn generate_certificate(role: CertificateRole) -> Result<(String, String), rcgen::Error> {
    let mut root = CertificateParams::default();
    root.distinguished_name = DistinguishedName::new();
    root.distinguished_name.push(DnType::CommonName, "lazypage root");
    root.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let root = CertifiedIssuer::self_signed(root, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)?;

    let (_, _, subject_name) = role.get_names();
    let mut leaf = CertificateParams::new([subject_name.to_owned()])?;
    leaf.distinguished_name = DistinguishedName::new();
    leaf.distinguished_name.push(DnType::CommonName, subject_name);
    leaf.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    if role == CertificateRole::Peer {
        leaf.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    }
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok((root.pem(), leaf.signed_by(&key, &root)?.pem() + &key.serialize_pem()))
}

/// The mutual TLS credentials of a server, as a caller and as a listener.
#[derive(Clone, Debug)]
pub struct PeerIdentity {
    pub(crate) client_config: Arc<rustls::ClientConfig>,
    pub(crate) server_config: Arc<rustls::ServerConfig>,
}

impl PeerIdentity {
    /// Reads [`PEER_FILE`] and [`PEER_ROOTS_FILE`].
    pub fn load(key_directory: &Path) -> io::Result<Self> {
        let roots_path = key_directory.join(PEER_ROOTS_FILE);
        let roots = parse_roots(&read_key_file(&roots_path)?)
            .map_err(|error| add_path(&roots_path, error))?;
        let identity_path = key_directory.join(PEER_FILE);
        let key = load_certified_key(&identity_path, &identity_path)?;
        let resolver = Arc::new(SingleCertAndKey::from(key));
        let provider = build_crypto_provider(true);

        let mut client_config = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_root_certificates(roots.clone())
            .with_client_cert_resolver(resolver.clone());
        client_config.alpn_protocols = vec![PEER_ALPN.to_vec()];

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(io::Error::other)?;
        let mut server_config = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver);
        server_config.alpn_protocols = vec![PEER_ALPN.to_vec()];
        server_config.send_tls13_tickets = 0;
        Ok(Self { client_config: client_config.into(), server_config: server_config.into() })
    }
}

/// Reads a PEM certificate chain and its PEM private key, which may be in the same file.
pub(crate) fn load_certified_key(
    certificate_path: &Path,
    key_path: &Path,
) -> io::Result<Arc<CertifiedKey>> {
    let chain = parse_certificates(&read_key_file(certificate_path)?)
        .map_err(|error| add_path(certificate_path, error))?;
    let key = PrivateKeyDer::from_pem_slice(read_key_file(key_path)?.as_bytes())
        .map_err(|error| add_path(key_path, io::Error::other(error)))?;
    let certified_key = CertifiedKey::from_der(chain, key, &build_crypto_provider(true))
        .map_err(|error| add_path(key_path, io::Error::other(error)))?;
    Ok(Arc::new(certified_key))
}

pub(crate) fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn read_key_file(path: &Path) -> io::Result<String> {
    std::fs::read_to_string(path).map_err(|error| add_path(path, error))
}

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private_file(path: &Path, content: &str) -> io::Result<()> {
    write_key_file(path, content, None)
}

/// Replaces `destination` durably. After a crash `source` may remain, and the step can be repeated.
fn move_key_file(source: &Path, destination: &Path) -> io::Result<()> {
    write_key_file(destination, &read_key_file(source)?, Some(destination))?;
    std::fs::remove_file(source).map_err(|error| add_path(source, error))
}

/// Like [`write_private_file`]. If `predecessor_path` exists, the file gets its owner, group and
/// mode instead, so that the servers can read it as before.
pub(crate) fn write_key_file(
    path: &Path,
    content: &str,
    predecessor_path: Option<&Path>,
) -> io::Result<()> {
    let write_file = || {
        let mut options = AtomicWriteFile::options();
        #[cfg(unix)]
        {
            use atomic_write_file::unix::OpenOptionsExt;
            std::os::unix::fs::OpenOptionsExt::mode(options.preserve_mode(false), 0o600);
        }
        let mut file = options.open(path)?;
        if let Some(predecessor_path) = predecessor_path.filter(|path| path.exists()) {
            let metadata = predecessor_path.metadata()?;
            #[cfg(unix)]
            {
                use std::os::unix::fs::{MetadataExt, fchown};
                fchown(file.as_file(), Some(metadata.uid()), Some(metadata.gid()))?;
            }
            file.set_permissions(metadata.permissions())?;
        }
        file.write_all(content.as_bytes())?;
        file.commit()
    };
    write_file().map_err(|error| add_path(path, error))
}
