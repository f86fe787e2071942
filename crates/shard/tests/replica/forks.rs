//! Forks, which share their parents' layers.

use lazypage_core::{ErrorKind, Lsn, Result, VolumeId};
use lazypage_shard::{Delegation, ForkRequest, Shard};
use rand::Rng;

use crate::{
    random_faults::{Scenario, accept_transient, get_seeds, run_scenarios},
    support::*,
};

/// Returns the model of the new volume `volume-{number}`.
async fn fork_volume(
    leader: &Shard,
    parent: &VolumeModel,
    lsn: Option<Lsn>,
    number: u8,
    name_fence: Option<u64>,
) -> Result<VolumeModel> {
    let (id, name) = (VolumeId([number; 16]), &format!("volume-{number}"));
    let request = ForkRequest {
        parent_id: parent.id,
        lsn,
        id,
        name,
        device: "office",
        has_named_token: false,
        lease_id: rand::random(),
    };
    leader
        .fork_volume(request, async {
            Ok(lazypage_shard::NameClaim { fence: name_fence, ..Default::default() })
        })
        .await?;
    let first_id = leader.get_head(id)?.snapshot.id;
    assert_eq!(first_id.lsn, lsn.unwrap_or(parent.get_lsn()));
    Ok(parent.create_fork(number, first_id))
}

/// Forks a leased snapshot or a head, and replaces a volume by the fork. Returns whether the
/// snapshot was older than the head.
async fn fork_and_purge(scenario: &mut Scenario, number: u8) -> bool {
    let Scenario { cluster, rng, models, leases, .. } = scenario;
    let (mut parent_index, mut lsn) = (rng.random_range(0..models.len()), None);
    if !leases.is_empty() && rng.random_bool(0.7) {
        let (index, _, leased_lsn) = leases[rng.random_range(0..leases.len())];
        (parent_index, lsn) = (index, Some(leased_lsn));
    }
    let parent = &models[parent_index];
    let fork = loop {
        let leader = cluster.wait_for_any_leader().await;
        if let Some(fork) = accept_transient(fork_volume(&leader, parent, lsn, number, None).await)
        {
            break fork;
        }
    };
    let is_old = fork.get_lsn() < parent.get_lsn();
    let purged_index = rng.random_range(0..models.len());
    let purged_id = std::mem::replace(&mut models[purged_index], fork).id;
    leases.retain(|(index, ..)| *index != purged_index);
    while accept_transient(cluster.wait_for_any_leader().await.purge_volume(purged_id).await)
        .is_none()
    {}
    is_old
}

#[test]
fn forks_equal_their_origins_under_purges_constant_collection_and_faults() {
    run_scenarios(get_seeds().step_by(2), async |scenario| {
        let mut old_snapshot_count = 0;
        for number in 10..25 {
            for _ in 0..30 {
                scenario.run_step().await;
            }
            old_snapshot_count += usize::from(fork_and_purge(scenario, number).await);
            for model in &scenario.models {
                let leader = scenario.cluster.wait_for_any_leader().await;
                accept_transient(model.verify_snapshot(&leader, model.get_lsn()).await);
            }
        }
        assert!(old_snapshot_count > 0);
    });
}

#[tokio::test(start_paused = true)]
async fn forks_share_pages_until_their_parent_is_purged_and_inherit_no_record() {
    let cluster = TestShard::start(create_short_retention_config()).await;
    let leader = cluster.wait_for_leader().await;
    let mut parent = VolumeModel::create_volume(&leader, 1).await;
    let mut neighbor = VolumeModel::create_volume(&leader, 2).await;
    let reference = parent.commit_pages(&leader, 1000, 0..1000).await;
    leader.take_lease(parent.id, "tablet", 1, Vec::new()).await.unwrap();
    parent.commit_pages(&leader, 1000, 0..1000).await;
    neighbor.commit_pages(&leader, 10, 0..10).await;
    sleep_seconds(10).await;
    let (old_bytes, old_statistics) =
        (cluster.store.count_layer_bytes().await, leader.get_statistics());

    let mut forks = Vec::new();
    for number in 10..20 {
        forks.push(fork_volume(&leader, &parent, Some(1), number, None).await.unwrap());
        leader.collect_garbage_now(VolumeId([number; 16])).await.unwrap();
    }
    assert_eq!(cluster.store.count_layer_bytes().await, old_bytes);
    assert_eq!(leader.get_statistics().stored_bytes, old_statistics.stored_bytes);
    assert_eq!(leader.list_forks(parent.id).unwrap().len(), 10);
    let reference = lazypage_core::wire::WriteRef { created_lsn: None, ..reference };
    assert_eq!(leader.find_outcome(forks[0].id, reference).await.unwrap().record, None);

    // This relocates the shared layer, once for all volumes.
    leader.purge_volume(neighbor.id).await.unwrap();
    sleep_seconds(10).await;
    assert!(cluster.store.count_layer_bytes().await < old_bytes);

    let mut last_fork = forks.pop().unwrap();
    for volume in forks.iter().chain([&parent]) {
        leader.purge_volume(volume.id).await.unwrap();
    }
    last_fork.commit_pages(&leader, 1000, [7]).await;
    leader.collect_garbage_now(last_fork.id).await.unwrap();
    last_fork.verify_snapshot(&leader, 2).await.unwrap();
    assert!(cluster.store.count_layer_bytes().await < old_bytes * 6 / 10);
    let commits = leader.list_commits(last_fork.id, None, 10).await.unwrap();
    let devices = Vec::from_iter(commits.iter().map(|commit| (commit.lsn, &commit.device[..])));
    assert_eq!(devices, [(2, "tablet"), (1, "office")]);
}

#[tokio::test(start_paused = true)]
async fn a_late_step_of_a_delegation_is_refused() {
    let cluster = TestShard::start(create_short_retention_config()).await;
    let leader = cluster.wait_for_leader().await;
    let parent = VolumeModel::create_volume(&leader, 1).await;
    let old_fence = leader.get_name_fence();
    leader.raise_name_fence().await.unwrap();
    assert_error(
        fork_volume(&leader, &parent, None, 2, Some(old_fence)).await,
        ErrorKind::Unavailable,
    );
    fork_volume(&leader, &parent, None, 2, Some(leader.get_name_fence())).await.unwrap();

    let delegation = Delegation { holder: Some(5), shard_ids: [5].into(), version: 0 };
    assert_error(
        leader.set_delegation("volume-1", delegation.clone()).await,
        ErrorKind::VolumeExists,
    );
    leader.set_delegation("volume-3", delegation).await.unwrap();
    assert_error(fork_volume(&leader, &parent, None, 3, None).await, ErrorKind::VolumeExists);
    // The holder asks again while the home shard takes the name back.
    let old = leader.get_delegation("volume-3");
    leader.set_delegation("volume-3", old.clone()).await.unwrap();
    let result = leader.set_delegation("volume-3", Delegation { holder: None, ..old }).await;
    assert_error(result, ErrorKind::Unavailable);
}
