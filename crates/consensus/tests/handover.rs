//! A leader that cannot serve passes its leadership on, and only then. The clock is simulated.

mod common;

use std::time::Duration;

use common::{Fixture, wait_until};
use lazypage_consensus::{Health, NodeId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Application,
    StalledDisk,
    InboundFirewall,
}

const FAULTS: [Fault; 3] = [Fault::Application, Fault::StalledDisk, Fault::InboundFirewall];

fn inject_fault(fixture: &Fixture, node_id: NodeId, fault: Fault) {
    let cluster = &fixture.cluster;
    match fault {
        Fault::Application => cluster.get_host(node_id).set_health(Health::Failed),
        Fault::StalledDisk => {
            cluster.get_disk(node_id).set_max_sync_delay(Duration::from_secs(1 << 30))
        }
        Fault::InboundFirewall => {
            (1..=3).for_each(|sender| cluster.get_network().block_requests(sender, node_id));
        }
    }
}

fn get_max_term(fixture: &Fixture) -> u64 {
    fixture.replicas.values().map(|replica| replica.get_status().term).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn failed_leader_hands_over_once_within_5_seconds() {
    for seed in 0..30 {
        let (fault, mut rng) = (FAULTS[seed % 3], StdRng::seed_from_u64(seed as u64));
        let fixture = Fixture::start(3).await;
        let max_sync_delay = Duration::from_millis(rng.random_range(0..30));
        (1..=3).for_each(|id| fixture.cluster.get_disk(id).set_max_sync_delay(max_sync_delay));
        sleep(Duration::from_millis(rng.random_range(0..4000))).await;
        let (term, start_time) = (get_max_term(&fixture), Instant::now());
        inject_fault(&fixture, 1, fault);
        let leader = fixture.replicas[&1].clone();
        // An idle node notices a stall up to 2 s later, and has no commit that waits.
        let has_load = fault == Fault::StalledDisk || rng.random();
        let load = tokio::spawn(async move {
            while has_load && leader.propose("a".into()).await.is_ok() {
                sleep(Duration::from_millis(5)).await;
            }
        });
        let successor = fixture.wait_for_leader(&[2, 3]).await;
        let duration = start_time.elapsed();
        assert!(duration < Duration::from_secs(5), "seed {seed}, {fault:?}: {duration:?}");
        load.await.unwrap();
        sleep(Duration::from_secs(30)).await;
        successor.propose("b".into()).await.unwrap();
        assert_eq!(get_max_term(&fixture), term + 1, "seed {seed}, {fault:?}");
        for node_id in 1..=3 {
            fixture.cluster.crash_node(node_id).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leadership_returns_when_the_fault_has_ended() {
    let fixture = Fixture::start(3).await;
    inject_fault(&fixture, 1, Fault::Application);
    fixture.wait_for_leader(&[2, 3]).await;
    fixture.cluster.get_host(1).set_health(Health::Healthy);
    wait_until(|| fixture.replicas[&1].get_status().is_serving).await;
}

#[tokio::test(start_paused = true)]
async fn shared_outage_moves_no_leader() {
    let (fixture, mut rng) = (Fixture::start(3).await, StdRng::seed_from_u64(0));
    let term = get_max_term(&fixture);
    for health in [Health::Failed, Health::Healthy].repeat(50) {
        // Each node notices the change up to 2 s late.
        for node_id in 1..=3 {
            let host = fixture.cluster.get_host(node_id);
            let delay = Duration::from_millis(rng.random_range(0..2000));
            tokio::spawn(async move {
                sleep(delay).await;
                host.set_health(health);
            });
        }
        sleep(Duration::from_millis(rng.random_range(2500..9000))).await;
    }
    (1..=3).for_each(|node_id| inject_fault(&fixture, node_id, Fault::StalledDisk));
    sleep(Duration::from_secs(9)).await;
    assert_eq!(get_max_term(&fixture), term);
    assert!(fixture.replicas[&1].get_status().is_serving);
}

#[tokio::test(start_paused = true)]
async fn leader_stays_if_no_other_voter_could_be_elected_and_serve() {
    for fault in FAULTS {
        let fixture = Fixture::start(3).await;
        let term = get_max_term(&fixture);
        fixture.cluster.crash_node(3).await;
        if fault == Fault::Application {
            fixture.cluster.get_host(2).set_health(Health::Degraded);
        }
        inject_fault(&fixture, 1, fault);
        sleep(Duration::from_secs(9)).await;
        fixture.replicas[&1].read_barrier().await.unwrap();
        assert_eq!(get_max_term(&fixture), term, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_follower_that_cannot_reach_the_leader_does_not_depose_it() {
    let fixture = Fixture::start(3).await;
    let term = get_max_term(&fixture);
    fixture.cluster.get_network().block_requests(2, 1);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(get_max_term(&fixture), term);
}
