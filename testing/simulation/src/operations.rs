//! The operator's procedures between periods of faults: a force, a rebuild and a purge.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazypage_consensus::testing::DiskImage;
use lazypage_consensus::{Host, HostConfig};
use lazypage_core::bail;
use lazypage_placement::{METADATA_GROUP_ID, force_metadata_group};
use lazypage_shard::{Takeover, encode_forced_recovery_command, testing::FaultyStore};
use object_store::ObjectStoreExt;
use rand::{random, seq::IteratorRandom};
use tokio::time::sleep;

use crate::faults::{FaultInjector, FaultModel};
use crate::page_workload::PageWorkload;
use crate::run::inject_faults;
use crate::world::{World, retry_operation};

const FAULT_DURATION: Duration = Duration::from_secs(20);
/// Longer than an unanswered start request, a checkpoint interval and a sweep together.
const IDLE_DURATION: Duration = Duration::from_secs(20);

pub async fn run_operations(world: Arc<World>) {
    let create_injector =
        |world: &Arc<World>| FaultInjector::new(world.clone(), FaultModel::Sequential);
    let resurrection = tokio::spawn(restore_deleted_markers(world.clone()));
    let mut workload = run_period(&world, create_injector(&world)).await;
    if force_survivor(&world).await {
        // Its backups include the disk of the sole voter.
        let injector = create_injector(&world);
        world.start_stopped_nodes().await;
        check_successors(&world, &workload, false).await;
        workload = run_period(&world, injector).await;
    }
    let world = rebuild_cluster(&world).await;
    check_successors(&world, &workload, false).await;
    let mut workload = run_period(&world, create_injector(&world)).await;
    resurrection.abort();
    let ownership = world.get_node(1).and_then(|node| node.ownership.clone()).expect("node 1 runs");
    retry_operation(async || ownership.end_deferral().await).await.expect("the activation");

    let values = workload.purge_volume().await;
    sleep(IDLE_DURATION).await;
    for value in values.into_iter().filter(|value| *value != 0) {
        let is_stored = world.storage.has_layer_with(&value.to_le_bytes()).await;
        assert!(!is_stored, "O24: a layer has a page of the purged volume");
        world.count_event("purged_pages");
    }
    retry_operation(async || workload.check_final_state().await).await.expect("the other volume");
    purge_on_full_storage(&world).await;
}

/// Returns once a checkpoint has every commit.
async fn run_period(world: &Arc<World>, mut injector: FaultInjector) -> PageWorkload {
    let mut workload = PageWorkload::start(world.clone()).await;
    inject_faults(&mut injector, FAULT_DURATION, 0.0).await;
    workload.stop_clients().await;
    workload.recover_cluster(injector).await;
    sleep(IDLE_DURATION).await;
    workload
}

/// A store that has missed a deletion can bring the object back.
async fn restore_deleted_markers(world: Arc<World>) {
    let (FaultyStore { objects, .. }, mut contents) = (&world.storage, BTreeMap::new());
    loop {
        sleep(Duration::from_secs(1)).await;
        for meta in world.storage.list_objects("owners/starts").await {
            if let Ok(object) = objects.get(&meta.location).await {
                contents.insert(meta.location, object.bytes().await.expect("a read of memory"));
            }
        }
        let choice = contents.iter().choose(&mut rand::rng());
        if let Some((path, content)) = choice
            && objects.head(path).await.is_err()
        {
            objects.put(path, content.clone().into()).await.expect("a write to memory");
            world.count_event("restored_markers");
        }
    }
}

/// Stops all nodes, forces one that holds every group, and wipes the others. Returns false, and
/// changes nothing, if there is no such node.
async fn force_survivor(world: &World) -> bool {
    let mut nodes = world.disks.keys().filter_map(|id| Some((*id, world.get_node(*id)?)));
    let Some((survivor_id, survivor)) = nodes.find(|(id, node)| {
        node.directory.get_topology().groups.values().all(|it| it.replicas.contains(id))
    }) else {
        return false;
    };
    tracing::info!(survivor_id, "forcing a node");
    world.crash_nodes(world.disks.keys().copied()).await;
    for node_id in world.disks.keys().filter(|id| **id != survivor_id) {
        world.replace_disk(*node_id, DiskImage::new());
    }
    let (disk, endpoint) =
        (world.disks[&survivor_id].open_handle(), world.network.create_endpoint(survivor_id));
    let host = Host::open(survivor_id, HostConfig::default(), disk, endpoint)
        .await
        .expect("the log opens");
    force_metadata_group(&host, &survivor.directory).await.expect("the node has a replica");
    for shard_id in host.list_stored_groups().into_iter().filter(|id| *id != METADATA_GROUP_ID) {
        let cluster_version = survivor.directory.get_topology().cluster_version;
        let command = encode_forced_recovery_command(random(), 0, cluster_version);
        host.force_group(shard_id, Some(command)).await.expect("the node has a replica");
    }
    host.shutdown().await;
    world.count_event("forces");
    true
}

/// Replaces the cluster, which may be halted. Every object of the last checkpoints must be intact.
pub async fn rebuild_cluster(lost_world: &World) -> Arc<World> {
    tracing::info!("rebuilding the cluster");
    // A shard may have halted before its first checkpoint.
    let has_checkpoint = |shard_id: &u32| {
        let mut nodes = lost_world.disks.keys().filter_map(|id| lost_world.get_node(*id));
        nodes.any(|node| node.host.has_stored_snapshot(*shard_id))
    };
    let shard_ids = Vec::from_iter((0..lost_world.shard_config.shard_count).filter(has_checkpoint));
    let world = lost_world.start_successor().await;
    let ownership = world.get_node(1).and_then(|node| node.ownership.clone()).expect("node 1 runs");
    let rebuild = async || {
        world.check_recovery()?;
        // A world without ownership stores no owner record, like release 0.1.0.
        ownership.take_over_storage(Takeover { force: true, revoked_devices: Some(&[]) }).await?;
        for &shard_id in &shard_ids {
            let report =
                world.get_leader(shard_id)?.rebuild_from_object_storage(Default::default()).await?;
            assert_eq!(
                report.failures,
                [],
                "O13, O28: the checkpoint of shard {shard_id} is damaged"
            );
        }
        Ok(())
    };
    retry_operation(rebuild).await.expect("the rebuild succeeds");
    world.count_event("rebuilds");
    world
}

pub async fn check_successors(world: &World, workload: &PageWorkload, allows_loss: bool) {
    let check = async || {
        world.check_recovery()?;
        workload.check_successors(world, allows_loss).await
    };
    if let Err(error) = retry_operation(check).await {
        world.log_state();
        panic!("a volume is unreadable after a force or a rebuild: {error}");
    }
}

async fn purge_on_full_storage(world: &World) {
    world.storage.set_refused_prefix(Some(""));
    let purge_volumes = async || {
        for shard_id in 0..world.shard_config.shard_count {
            let shard = world.get_leader(shard_id)?;
            for volume in shard.list_volumes() {
                shard.purge_volume(volume.head.volume_id).await?;
            }
        }
        match world.storage.count_layer_bytes().await {
            0 => Ok(()),
            byte_count => bail!(Unavailable, "{byte_count} bytes of layers remain"),
        }
    };
    retry_operation(purge_volumes).await.expect("O24: full storage frees the purged volumes");
    world.count_event("purges_on_full_storage");
}
