//! The workload format of `workloads/FORMAT.md`: its types and how a file is loaded.

mod validate;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use crate::link::LinkProfile;
use anyhow::{Context, Result, ensure};
use lazypage_cluster::read_toml_file;
use lazypage_executor::{Verb, find_verb, may_write};
use serde::{Deserialize, Serialize};

/// A workload file, with its includes merged and its paths resolved.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub format: u32,
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default = "get_default_drain_s")]
    pub drain_s: f64,
    #[serde(default)]
    include: Vec<PathBuf>,
    #[serde(default)]
    pub links: BTreeMap<String, LinkSettings>,
    #[serde(default)]
    pub schemas: BTreeMap<String, Schema>,
    pub databases: Vec<DatabaseGroup>,
    pub devices: Vec<DeviceGroup>,
    #[serde(default)]
    pub faults: Vec<WorkloadFault>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IncludedFile {
    #[serde(default)]
    links: BTreeMap<String, LinkSettings>,
    #[serde(default)]
    schemas: BTreeMap<String, Schema>,
}

/// `[links.NAME]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSettings {
    rtt_ms: f64,
    down_kbit_s: f64,
    up_kbit_s: f64,
    #[serde(default)]
    loss_percent: f64,
    #[serde(default = "get_one")]
    loss_burst_packets: f64,
    #[serde(default)]
    jitter_ms: f64,
    #[serde(default)]
    connect_delay_ms: f64,
}

impl LinkSettings {
    /// Returns the parameters for the link emulator.
    pub fn create_profile(&self) -> LinkProfile {
        LinkProfile {
            rtt_ms: self.rtt_ms,
            down_kbit_s: self.down_kbit_s,
            up_kbit_s: self.up_kbit_s,
            loss_percent: self.loss_percent,
            loss_burst_packets: self.loss_burst_packets,
            jitter_ms: self.jitter_ms,
            connect_delay_ms: self.connect_delay_ms,
            ..LinkProfile::default()
        }
    }
}

/// `[schemas.NAME]`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schema {
    pub schema_sql: String,
    pub populate: Vec<String>,
    pub constants_sql: Option<String>,
    text_file: Option<PathBuf>,
    /// The lines of `text_file`.
    #[serde(skip)]
    pub phrases: Vec<String>,
    pub parameters: BTreeMap<String, Parameter>,
    pub transactions: BTreeMap<String, Transaction>,
    pub mixes: BTreeMap<String, BTreeMap<String, f64>>,
    pub invariants: BTreeMap<String, String>,
}

/// An inclusive bound of a parameter.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum Bound {
    Integer(i64),
    Constant(String),
}

/// `parameters.NAME`.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Parameter {
    Uniform { min: Bound, max: Bound },
    Zipfian { min: Bound, max: Bound, exponent: f64 },
    PerDevice { min: Bound, max: Bound },
    Uuid {},
    Text { min: Bound, max: Bound },
    Blob { min: Bound, max: Bound },
}

/// Whether a transaction commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TransactionKind {
    Read,
    Write,
}

/// `transactions.NAME`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    pub kind: TransactionKind,
    pub statements: Vec<WorkloadStatement>,
}

/// One entry of `statements`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadStatement {
    pub sql: String,
    #[serde(default)]
    pub bind: Vec<String>,
    #[serde(default)]
    pub assert: bool,
    #[serde(default)]
    pub delay_ms: u64,
}

/// `[[databases]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DatabaseGroup {
    pub name: String,
    pub schema: String,
    pub count: u32,
    pub file: Option<PathBuf>,
    pub row_count: Option<u64>,
    #[serde(default = "get_one")]
    pub min_row_count: f64,
    #[serde(default = "get_one")]
    pub size_skew: f64,
    pub backlog: Option<String>,
}

/// Whether a device has a replica when the load starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum InitialState {
    Cold,
    Warm,
}

/// `[[devices]]`. Once loaded, `queued` and `on_wake` have each `step*N` expanded.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceGroup {
    pub name: String,
    pub count: u32,
    pub link: String,
    pub databases: String,
    #[serde(default)]
    pub database_skew: f64,
    pub initial_state: InitialState,
    #[serde(default)]
    pub commits_behind: u64,
    pub first_wake_s: [f64; 2],
    /// Set by `--ramp`: the density of first wakes rises linearly from 0 over `first_wake_s`.
    #[serde(skip)]
    pub has_ramp: bool,
    pub awake_s: f64,
    pub wake_period_s: Option<f64>,
    #[serde(default)]
    pub queued: Vec<String>,
    #[serde(default)]
    pub on_wake: Vec<String>,
    pub rate_per_s: Option<f64>,
    pub while_awake: Option<String>,
}

impl DeviceGroup {
    /// Returns every step that the group's devices issue, with repetitions.
    pub fn list_steps(&self) -> impl Iterator<Item = &str> {
        self.queued.iter().chain(&self.on_wake).chain(&self.while_awake).map(String::as_str)
    }
}

/// The `action` of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkloadAction {
    Kill,
    Pause,
    Partition,
    Wipe,
}

/// The traffic that a partition drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IsolateFrom {
    All,
    Nodes,
    Devices,
}

/// The `node` of a fault: an index, or `"primary"`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged)]
pub enum FaultNode {
    Index(usize),
    Name(String),
}

/// `[[faults]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadFault {
    pub at_s: f64,
    pub duration_s: f64,
    pub action: WorkloadAction,
    pub node: FaultNode,
    pub isolate_from: Option<IsolateFrom>,
}

fn get_default_drain_s() -> f64 {
    60.0
}

fn get_one() -> f64 {
    1.0
}

impl Schema {
    /// Returns the transactions that `step` can stand for.
    pub fn list_step_transactions<'a>(&'a self, step: &'a str) -> Vec<&'a str> {
        match self.mixes.get(step) {
            Some(mix) => mix.iter().filter(|(_, w)| **w > 0.0).map(|(name, _)| &**name).collect(),
            None => vec![step],
        }
    }

    /// Returns whether `step` may run a statement that a `submit` token does not permit.
    pub fn may_change_schema(&self, step: &str) -> bool {
        let names = self.list_step_transactions(step);
        let mut statements = names.iter().flat_map(|name| &self.transactions[*name].statements);
        statements.any(|statement| {
            may_write(&statement.sql)
                && !matches!(find_verb(&statement.sql), Verb::Insert | Verb::UpdateOrDelete)
        })
    }

    /// Returns whether `step` is a write whichever transaction is drawn.
    pub fn is_write_only(&self, step: &str) -> bool {
        let names = self.list_step_transactions(step);
        names.iter().all(|name| self.transactions[*name].kind == TransactionKind::Write)
    }
}

impl Workload {
    /// Reads and validates the workload at `path`.
    pub fn load_file(path: &Path) -> Result<Self> {
        let load_workload = || {
            let mut workload: Self = read_toml_file(path)?;
            ensure!(workload.format == 1, "format = {} is not supported", workload.format);
            let directory = path.parent().unwrap_or(Path::new(""));
            workload.merge_includes(directory)?;
            workload.resolve_paths(directory)?;
            for group in &mut workload.devices {
                group.queued = expand_repetitions(&group.queued)?;
                group.on_wake = expand_repetitions(&group.on_wake)?;
            }
            validate::validate_workload(&workload)?;
            Ok(workload)
        };
        load_workload().with_context(|| format!("invalid workload {}", path.display()))
    }

    fn merge_includes(&mut self, directory: &Path) -> Result<()> {
        for path in &self.include {
            let included: IncludedFile = read_toml_file(&directory.join(path))?;
            for (name, link) in included.links {
                ensure!(!self.links.contains_key(&name), "link {name:?} is defined twice");
                self.links.insert(name, link);
            }
            for (name, mut schema) in included.schemas {
                ensure!(!self.schemas.contains_key(&name), "schema {name:?} is defined twice");
                schema.text_file = schema.text_file.map(|file| path.with_file_name("").join(file));
                self.schemas.insert(name, schema);
            }
        }
        Ok(())
    }

    fn resolve_paths(&mut self, directory: &Path) -> Result<()> {
        for schema in self.schemas.values_mut() {
            let Some(text_file) = &schema.text_file else { continue };
            let text = std::fs::read_to_string(directory.join(text_file))
                .with_context(|| format!("cannot read text_file {}", text_file.display()))?;
            ensure!(text.is_ascii(), "text_file {} is not ASCII", text_file.display());
            schema.phrases = text.lines().map(str::to_owned).collect();
        }
        for file in self.databases.iter_mut().filter_map(|group| group.file.as_mut()) {
            *file = directory.join(&*file);
        }
        Ok(())
    }
}

fn expand_repetitions(steps: &[String]) -> Result<Vec<String>> {
    let mut expanded = Vec::new();
    for step in steps {
        let (name, count) = step.split_once('*').unwrap_or((step, "1"));
        let count: u16 = count
            .parse()
            .with_context(|| format!("the count of step {step:?} is not within 0 to 65535"))?;
        expanded.extend(std::iter::repeat_n(name.to_owned(), count.into()));
    }
    Ok(expanded)
}
