//! Selects the certificate for a handshake, and reloads the one for browsers when it is renewed.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::keys::load_certified_key;
use crate::tls::DEVICE_SERVER_NAME;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// A certificate that browsers trust, as PEM files.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BrowserCertificate {
    /// The certificate chain, leaf first.
    pub certificate_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
}

impl BrowserCertificate {
    /// Resolves relative paths against `directory`.
    pub fn resolve_paths(&mut self, directory: &std::path::Path) {
        self.certificate_file = directory.join(&self.certificate_file);
        self.key_file = directory.join(&self.key_file);
    }
}

/// The latest valid content of a [`BrowserCertificate`].
#[derive(Debug)]
pub(super) struct BrowserKey {
    files: BrowserCertificate,
    key: RwLock<Arc<CertifiedKey>>,
}

impl BrowserKey {
    pub fn load(files: BrowserCertificate) -> io::Result<Arc<Self>> {
        let key = load_certified_key(&files.certificate_file, &files.key_file)?.into();
        Ok(Arc::new(Self { files, key }))
    }

    /// A renewal replaces two files, so the previous key stays in effect while they do not match.
    pub async fn reload_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            match load_certified_key(&self.files.certificate_file, &self.files.key_file) {
                Ok(key) => *self.key.write() = key,
                Err(error) => tracing::warn!(%error, "cannot reload the browser certificate"),
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct CertificateResolver {
    pub cluster_key: Arc<CertifiedKey>,
    pub browser_key: Option<Arc<BrowserKey>>,
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(match &self.browser_key {
            Some(browser_key) if hello.server_name() != Some(DEVICE_SERVER_NAME) => {
                browser_key.key.read().clone()
            }
            _ => self.cluster_key.clone(),
        })
    }
}
