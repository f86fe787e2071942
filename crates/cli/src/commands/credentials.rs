//! `token` and `keys`. Both work on local key files, without the network.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use lazypage_cluster::build_claims;
use lazypage_core::{Access, TablePermissions, TransactionId, limits::check_name};
use lazypage_transport::{
    ClientConfig, NativeTransport,
    keys::{self, CertificateRole, RotationStep},
    token::{self, ALL_VOLUMES, Claims, TokenIssuer, TokenVerifier},
};
use serde_json::json;

use crate::{context::GlobalArguments, output::Report};

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Sign a token; pass it to a device, or in LAZYPAGE_TOKEN
    Create {
        /// A volume that the token may access, or '*' for all; may be repeated
        #[arg(long = "volume", value_name = "VOLUME", required = true)]
        volumes: Vec<String>,
        /// read; submit (also checked and script writes); write (also pages and DDL); admin
        #[arg(long, value_name = "LEVEL", value_parser = parse_access)]
        access: Access,
        /// The name recorded in the device's commits and leases [default: a random name]
        #[arg(long, value_name = "ID")]
        device: Option<String>,
        /// Use the device name of this earlier token, so that its queued writes are still uploaded. It may have expired
        #[arg(long, value_name = "TOKEN", conflicts_with = "device", value_parser = parse_device_of_token)]
        renew: Option<String>,
        /// How long the token is valid
        #[arg(long, value_name = "DURATION", default_value = "90d", value_parser = humantime::parse_duration)]
        expires: Duration,
        /// Sign with a key from `lazypage keys add-issuer` instead of the administrator's
        #[arg(long, value_name = "FILE", env = "LAZYPAGE_ISSUER_KEY")]
        issuer_key: Option<PathBuf>,
        /// Also write a client configuration that holds this token and no other secret
        #[arg(long, value_name = "FILE")]
        write_config: Option<PathBuf>,
        /// The token's `aud`, for an issuer key that requires one
        #[arg(long, value_name = "NAME")]
        audience: Option<String>,
        #[command(flatten)]
        tables: TableArguments,
    },
}

/// With any of these, a `submit` token may make only the listed changes.
#[derive(Args)]
pub struct TableArguments {
    /// Tables that a submit token may insert into, or '*'. With none of the --allow flags, it may change any table
    #[arg(long, value_name = "TABLE", value_delimiter = ',')]
    allow_insert: Vec<String>,
    /// Tables that a submit token may update, or '*'
    #[arg(long, value_name = "TABLE", value_delimiter = ',')]
    allow_update: Vec<String>,
    /// Tables that a submit token may delete from, or '*'
    #[arg(long, value_name = "TABLE", value_delimiter = ',')]
    allow_delete: Vec<String>,
}

impl TableArguments {
    fn into_permissions(self) -> Option<TablePermissions> {
        let Self { allow_insert: insert, allow_update: update, allow_delete: delete } = self;
        Some(TablePermissions { insert, update, delete })
            .filter(|permissions| *permissions != TablePermissions::default())
    }
}

#[derive(Subcommand)]
pub enum KeysCommand {
    /// Create the keys that are missing; existing keys are kept
    Generate,
    /// List the keys that may sign tokens
    ListIssuers,
    /// Create and trust a key that signs tokens up to an access level
    AddIssuer {
        /// The highest level that its tokens may have
        #[arg(long, value_name = "LEVEL", value_parser = parse_access)]
        max_access: Access,
        /// Where to write the private key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Stop trusting a key, and so all tokens that it signed
    RemoveIssuer {
        #[arg(allow_hyphen_values = true)]
        key_id: String,
    },
    /// Refuse the tokens of a key unless their `aud` names AUDIENCE; without it, ignore `aud`
    SetAudience {
        #[arg(allow_hyphen_values = true)]
        key_id: String,
        audience: Option<String>,
    },
    /// Perform one step of a certificate rotation; distribute the files after each
    Rotate { certificate: Certificate, step: Step },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Certificate {
    /// Presented by nodes to devices
    Device,
    /// Presented by servers to each other
    Peer,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Step {
    /// Generate a new root and trust both
    Stage,
    /// Present the new certificate
    Activate,
    /// Stop trusting the old root
    Retire,
}

pub fn run_token_command(global: &GlobalArguments, command: TokenCommand) -> Result<Report> {
    let TokenCommand::Create {
        volumes,
        access,
        device,
        renew,
        expires,
        issuer_key,
        write_config,
        audience,
        tables,
    } = command;
    volumes.iter().try_for_each(|volume| check_name(volume))?;
    let issuer = match issuer_key {
        Some(path) => TokenIssuer::load_file(&path)?,
        None => load_admin_issuer(global)?,
    };
    // A replica pool recognizes a generated name by this format.
    let device =
        device.or(renew).unwrap_or_else(|| format!("device-{}", TransactionId(rand::random())));
    let token = issuer.issue_token(&Claims {
        tables: tables.into_permissions().map(Into::into),
        audiences: audience.into_iter().collect(),
        ..build_claims(&device, &volumes, access, expires)?
    })?;
    if let Some(path) = write_config {
        let mut config = ClientConfig { token: token.clone(), ..global.load_client_config()? };
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        match runtime.block_on(NativeTransport::new(&config)?.fetch_hints()) {
            Ok(hints) => config.hints = hints,
            Err(error) => eprintln!(
                "warning: {} gets no new `hints`, so a device's first connection takes one more round trip: {error}",
                path.display()
            ),
        }
        keys::write_private_file(&path, &config.encode_toml()?)?;
    }
    Ok(Report::new(json!({ "token": token, "device": device }), token))
}

/// A configuration that is used with a weaker token does not lend that token its issuer key.
pub fn load_admin_issuer(global: &GlobalArguments) -> Result<TokenIssuer> {
    let (key_directory, _) = global.load_admin_settings()?;
    let token = global.load_client_config()?.token;
    let claims = TokenVerifier::load(&key_directory)?.verify_token(&token, SystemTime::now())?;
    claims.check_access(ALL_VOLUMES, Access::Admin)?;
    Ok(TokenIssuer::load(&key_directory)?)
}

pub fn run_keys_command(key_directory: &Path, command: KeysCommand) -> Result<Report> {
    const NEXT_STEP: &str = "copy token-keys.toml to every node, which reloads it";
    if !matches!(command, KeysCommand::Generate) {
        token::list_token_keys(key_directory).context("--key-dir is not a key directory")?;
    }
    Ok(match command {
        KeysCommand::Generate => {
            keys::generate_keys(key_directory)?;
            Report::new(json!({}), format!("the keys are in {}", key_directory.display()))
        }
        KeysCommand::ListIssuers => {
            let issuers = token::list_token_keys(key_directory)?.into_iter().map(|key| json!(key));
            Report::from_list(
                "issuers",
                issuers.collect(),
                &["id", "max_access", "audience", "public_key"],
            )
        }
        KeysCommand::AddIssuer { max_access, output } => {
            ensure!(!output.exists(), "{} exists; a key is never overwritten", output.display());
            let key_id = token::add_token_key(key_directory, max_access, &output)?;
            Report::new(json!({ "id": key_id }), format!("added issuer {key_id}; {NEXT_STEP}"))
        }
        KeysCommand::RemoveIssuer { key_id } => {
            token::remove_token_key(key_directory, &key_id)?;
            Report::new(json!({ "id": key_id }), format!("removed issuer {key_id}; {NEXT_STEP}"))
        }
        KeysCommand::SetAudience { key_id, audience } => {
            token::set_token_key_audience(key_directory, &key_id, audience)?;
            Report::new(json!({ "id": key_id }), format!("changed issuer {key_id}; {NEXT_STEP}"))
        }
        KeysCommand::Rotate { certificate, step } => {
            let role = match certificate {
                Certificate::Device => CertificateRole::Device,
                Certificate::Peer => CertificateRole::Peer,
            };
            let step = match step {
                Step::Stage => RotationStep::Stage,
                Step::Activate => RotationStep::Activate,
                Step::Retire => RotationStep::Retire,
            };
            keys::rotate_certificate(key_directory, role, step)?;
            Report::new(
                json!({}),
                "done; copy the changed files to every machine and restart its servers",
            )
        }
    })
}

fn parse_device_of_token(text: &str) -> Result<String, &'static str> {
    token::read_unverified_device(text.trim()).ok_or("it is not a token")
}

fn parse_access(text: &str) -> Result<Access, String> {
    text.parse().map_err(|error: lazypage_core::Error| error.message)
}
