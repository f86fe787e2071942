//! Checks a workload's references and ranges, so that the rest of the simulator can rely on them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};

use super::{
    DatabaseGroup, DeviceGroup, FaultNode, InitialState, Parameter, Schema, Workload,
    WorkloadAction, WorkloadFault,
};

pub(super) fn validate_workload(workload: &Workload) -> Result<()> {
    check_positive("duration_s", workload.duration_s)?;
    check_range("drain_s", workload.drain_s)?;
    ensure!(!workload.databases.is_empty(), "there is no [[databases]] group");
    check_unique_names(workload.databases.iter().map(|group| &group.name))?;
    check_unique_names(workload.devices.iter().map(|group| &group.name))?;
    for (name, link) in &workload.links {
        link.create_profile().validate_ranges().map_err(|error| anyhow!("link {name}: {error}"))?;
    }
    for (name, schema) in &workload.schemas {
        validate_schema(schema).with_context(|| format!("schema {name}"))?;
    }
    for group in &workload.databases {
        validate_databases(workload, group).with_context(|| format!("databases {}", group.name))?;
    }
    for group in &workload.devices {
        validate_devices(workload, group).with_context(|| format!("devices {}", group.name))?;
    }
    workload.faults.iter().try_for_each(validate_fault)
}

fn check_range(name: &str, value: f64) -> Result<()> {
    ensure!((0.0..=1e9).contains(&value), "{name} = {value} is not within 0 to 1e9");
    Ok(())
}

fn check_positive(name: &str, value: f64) -> Result<()> {
    ensure!(value > 0.0, "{name} = {value} is not positive");
    check_range(name, value)
}

fn check_unique_names<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen_names = BTreeSet::new();
    for name in names {
        ensure!(seen_names.insert(name), "name {name:?} is used twice");
    }
    Ok(())
}

fn check_step(schema: &Schema, step: &str) -> Result<()> {
    let is_defined = schema.transactions.contains_key(step) || schema.mixes.contains_key(step);
    ensure!(is_defined, "step {step:?} is neither a transaction nor a mix");
    Ok(())
}

fn validate_schema(schema: &Schema) -> Result<()> {
    check_unique_names(schema.transactions.keys().chain(schema.mixes.keys()))?;
    for (name, transaction) in &schema.transactions {
        ensure!(!transaction.statements.is_empty(), "transaction {name} has no statement");
    }
    for (mix_name, mix) in &schema.mixes {
        for (name, weight) in mix {
            let is_defined = schema.transactions.contains_key(name);
            ensure!(is_defined, "mix {mix_name} names the undefined transaction {name:?}");
            check_range(&format!("mixes.{mix_name}.{name}"), *weight)?;
        }
        ensure!(mix.values().any(|weight| *weight > 0.0), "mix {mix_name} has no positive weight");
    }
    for (name, parameter) in &schema.parameters {
        match parameter {
            Parameter::Text { .. } => {
                ensure!(!schema.phrases.is_empty(), "text parameter {name} needs a text_file")
            }
            Parameter::Zipfian { exponent, .. } => check_range("exponent", *exponent)?,
            _ => {}
        }
    }
    Ok(())
}

fn validate_databases(workload: &Workload, group: &DatabaseGroup) -> Result<()> {
    let schema = workload.schemas.get(&group.schema);
    let schema = schema.with_context(|| format!("schema {:?} is not defined", group.schema))?;
    ensure!(group.file.is_some() != group.row_count.is_some(), "set either file or row_count");
    check_range("size_skew", group.size_skew)?;
    check_range("min_row_count", group.min_row_count)?;
    if let Some(step) = &group.backlog {
        check_step(schema, step)?;
        ensure!(schema.is_write_only(step), "backlog step {step:?} is not write-only");
    }
    Ok(())
}

fn validate_devices(workload: &Workload, group: &DeviceGroup) -> Result<()> {
    ensure!(workload.links.contains_key(&group.link), "link {:?} is not defined", group.link);
    let databases = workload.databases.iter().find(|databases| databases.name == group.databases);
    let databases =
        databases.with_context(|| format!("databases {:?} is not defined", group.databases))?;
    group
        .list_steps()
        .try_for_each(|step| check_step(&workload.schemas[&databases.schema], step))?;
    if group.commits_behind > 0 {
        ensure!(group.initial_state == InitialState::Warm, "commits_behind needs a warm device");
        ensure!(databases.backlog.is_some(), "commits_behind needs backlog in {}", databases.name);
    }
    let [from_s, to_s] = group.first_wake_s;
    check_range("first_wake_s[0]", from_s)?;
    check_range("first_wake_s[1] - first_wake_s[0]", to_s - from_s)?;
    check_range("database_skew", group.database_skew)?;
    check_positive("awake_s", group.awake_s)?;
    if let Some(period_s) = group.wake_period_s {
        check_range("wake_period_s - awake_s", period_s - group.awake_s)?;
    }
    let has_rate = group.rate_per_s.is_some();
    ensure!(has_rate == group.while_awake.is_some(), "set both rate_per_s and while_awake");
    group.rate_per_s.map_or(Ok(()), |rate_per_s| check_positive("rate_per_s", rate_per_s))
}

fn validate_fault(fault: &WorkloadFault) -> Result<()> {
    check_range("a fault's at_s", fault.at_s)?;
    check_range("a fault's duration_s", fault.duration_s)?;
    if let FaultNode::Name(name) = &fault.node {
        ensure!(name == "primary", "a fault's node = {name:?} is neither an index nor \"primary\"");
    }
    let is_partition = fault.action == WorkloadAction::Partition;
    ensure!(
        is_partition == fault.isolate_from.is_some(),
        "the fault at {} s must have isolate_from if and only if it is a partition",
        fault.at_s
    );
    Ok(())
}
