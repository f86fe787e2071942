//! The client configuration file, `client.toml`.

use std::fmt;
use std::path::Path;

use lazypage_core::{Result, bail, error};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Names the configuration file when no path is given.
const CONFIG_VARIABLE: &str = "LAZYPAGE_CONFIG";
/// Overrides the token of a configuration file.
const TOKEN_VARIABLE: &str = "LAZYPAGE_TOKEN";
/// The keys of an administrator's file that only the command line reads.
const ADMIN_KEYS: [&str; 2] = ["key_dir", "stores"];

/// Which protocols a client tries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// QUIC, and HTTPS when QUIC gets no answer.
    #[default]
    Auto,
    /// QUIC only.
    Quic,
    /// HTTPS only.
    Https,
}

/// How to reach and authenticate a cluster.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientConfig {
    /// The `host:port` of each node, or of proxies in front of them.
    pub endpoints: Vec<String>,
    /// The cluster's root certificates, as PEM text.
    pub ca: String,
    /// The access token.
    #[serde(default)]
    pub token: String,
    /// Which protocols to try.
    #[serde(default)]
    pub protocol: Protocol,
    /// Adds ML-KEM to the key exchange, against an attacker who records traffic today and has a
    /// quantum computer later. Off by default because it doubles the handshake's datagrams; turn
    /// it on for data that must stay secret for decades (journal/decisions/lossy-links.md).
    #[serde(default)]
    pub post_quantum: bool,
    /// A result of [`crate::NativeTransport::fetch_hints`] from the last five days, or empty. With
    /// it, a new device sends its first request in the first flight, to its volume's leader. It
    /// holds a public key of the cluster, so it must come from as trusted a source as `ca`.
    #[serde(default)]
    pub hints: String,
}

impl ClientConfig {
    /// Reads a configuration file. A nonempty `LAZYPAGE_TOKEN` overrides its token.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .map_err(|cause| error!(Io, "cannot read {}: {cause}", path.display()))?;
        let mut config = Self::parse_toml(&text)
            .map_err(|cause| error!(InvalidArgument, "{}: {}", path.display(), cause.message))?;
        if let Ok(token) = std::env::var(TOKEN_VARIABLE)
            && !token.is_empty()
        {
            config.token = token;
        }
        Ok(config)
    }

    /// Reads the file that `LAZYPAGE_CONFIG` names.
    pub fn load_from_environment() -> Result<Self> {
        match std::env::var_os(CONFIG_VARIABLE) {
            Some(path) => Self::load(Path::new(&path)),
            None => bail!(InvalidArgument, "{CONFIG_VARIABLE} is not set to a client.toml file"),
        }
    }

    /// Parses the text of a configuration file, without regard to the environment.
    pub fn parse_toml(text: &str) -> Result<Self> {
        let config: Self = parse_toml_text(text)?;
        // A misspelled `post_quantum` must not silently leave the default in effect.
        let known_table: toml::Table = parse_toml_text(&config.encode_toml()?)?;
        for key in parse_toml_text::<toml::Table>(text)?.keys() {
            if !known_table.contains_key(key) && !ADMIN_KEYS.contains(&key.as_str()) {
                let known_keys: Vec<_> = known_table.keys().collect();
                bail!(InvalidArgument, "unknown key {key:?}; expected one of {known_keys:?}");
            }
        }
        config.check_endpoints()?;
        Ok(config)
    }

    /// Returns the text of a configuration file.
    pub fn encode_toml(&self) -> Result<String> {
        toml::to_string(self).map_err(|cause| error!(Internal, "cannot encode TOML: {cause}"))
    }

    pub(super) fn check_endpoints(&self) -> Result<()> {
        if self.endpoints.is_empty() {
            bail!(InvalidArgument, "`endpoints` is empty");
        }
        for endpoint in &self.endpoints {
            let is_valid = endpoint.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
            });
            if !is_valid {
                bail!(InvalidArgument, "endpoint {endpoint:?} is not of the form host:port");
            }
        }
        Ok(())
    }
}

impl fmt::Debug for ClientConfig {
    /// Omits the token.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("ClientConfig");
        output.field("endpoints", &self.endpoints).field("protocol", &self.protocol);
        output.finish_non_exhaustive()
    }
}

/// Parses TOML. An error names the line, but does not quote it, because it may hold a secret.
pub fn parse_toml_text<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|cause| {
        let offset = cause.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        error!(InvalidArgument, "line {line_number}: {}", cause.message())
    })
}
