//! The operator's recoveries. `cluster recover` continues without lost nodes, and loses nothing.
//! `cluster force` continues from one node, and can lose acknowledged commits.

use std::path::Path;

use anyhow::{Result, ensure};
use clap::Args;
use lazypage_cluster::Role;
use lazypage_placement::{LostNodes, METADATA_GROUP_ID};
use serde_json::json;

use super::{
    local_cluster::open_cluster,
    server::{load_deployment, load_node_config},
};
use crate::{
    context::GlobalArguments,
    output::{Report, UsageError},
};

/// Returns once every group of the lost nodes `names` serves, and has demoted them.
pub fn recover_without_nodes(global: &GlobalArguments, names: &[String]) -> Result<Report> {
    let request = LostNodes { lost_node_names: names.to_vec() };
    global.connect_admin()?.change_topology(serde_json::to_string(&request)?)?;
    let text = format!(
        "every shard serves without {}. Those shards have two copies until a node replaces the third.",
        names.join(", ")
    );
    Ok(Report::new(json!({ "lost_node": names.first(), "lost_nodes": names }), text))
}

#[derive(Args)]
pub struct ForceArguments {
    /// The surviving node, which must be stopped
    name: String,
    /// A shard to force; may be repeated [default: every group that the node holds]
    #[arg(long = "shard", value_name = "SHARD")]
    shards: Vec<u32>,
    /// Force the metadata group
    #[arg(long)]
    metadata: bool,
    /// Confirm that commits which this node lacks are lost, even acknowledged ones
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

pub fn force_node(
    global: &GlobalArguments,
    local_directory: Option<&Path>,
    arguments: &ForceArguments,
) -> Result<Report> {
    let name = &arguments.name;
    let config = if let Some(directory) = local_directory {
        let cluster = open_cluster(directory)?;
        ensure!(cluster.get_process(name)?.pid.is_none(), "{name} is running; stop it first");
        load_node_config(&cluster.layout().config_file(name))?
    } else {
        let deployment = load_deployment(&global.get_server_config_path()?)?;
        let machine = deployment
            .list_machines(Role::Node)
            .find(|it| it.get_process_name(Role::Node) == *name);
        deployment.build_node_config(
            machine.ok_or_else(|| UsageError(format!("no node is named {name:?}")))?,
        )
    };
    let mut group_ids = arguments.shards.clone();
    group_ids.extend(arguments.metadata.then_some(METADATA_GROUP_ID));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut shards = runtime.block_on(lazypage_node::force_node(&config, group_ids))?;
    let has_metadata = shards.contains(&METADATA_GROUP_ID);
    shards.retain(|&group_id| group_id != METADATA_GROUP_ID);
    let text = format!(
        "{name} is now the only voter of {} shard(s){}; start it. Their volumes get new ids.",
        shards.len(),
        if has_metadata { " and the metadata group" } else { "" }
    );
    Ok(Report::new(json!({ "shards": shards, "metadata": has_metadata }), text))
}
