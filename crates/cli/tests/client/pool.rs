//! Pooled replicas in a shared directory. Each pool stands for one process.

use std::{collections::BTreeSet, path::Path, sync::Arc, time::Duration};

use lazypage_client::{
    Client, ErrorKind, PoolOptions, PooledReplica, Replica, ReplicaLocation, ReplicaOptions,
    ReplicaPool, Value, WriteMode, parse_script,
};
use lazypage_core::Access;
use lazypage_transport::NativeTransport;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    link::{Fault, Link},
    support::{Volume, create_options, wait_until},
};

const SCHEMA_SQL: &str = "CREATE TABLE note (id INTEGER PRIMARY KEY)";
const NO_SWEEP: Duration = Duration::from_secs(3600);
const FAST_SWEEP: Duration = Duration::from_millis(20);

/// Returns a pool that closes each idle replica when it opens another one.
fn create_pool(sweep_interval: Duration) -> ReplicaPool {
    ReplicaPool::new(PoolOptions {
        max_open_count: 1,
        idle_timeout: Duration::ZERO,
        sweep_interval,
    })
}

fn create_client(volume: &Volume, device: &str, access: Access) -> (Client, Arc<Link>) {
    let token = volume.cluster.issue_token(device, &["*"], access, NO_SWEEP).unwrap();
    let config = volume.cluster.get_client_config().unwrap();
    let link = Arc::new(Link::new(Arc::new(NativeTransport::new(&config).unwrap())));
    (Client::new(link.clone(), &token), link)
}

fn open_shared(pool: &ReplicaPool, client: &Client, volume: &Volume, path: &Path) -> PooledReplica {
    let location = ReplicaLocation::Shared(path.into());
    pool.open_replica(client, &volume.name, location, ReplicaOptions::default()).unwrap()
}

/// Closes the idle replicas of `pool`.
fn close_idle_replicas(pool: &ReplicaPool, client: &Client) {
    let directory = tempfile::tempdir().unwrap();
    let location = ReplicaLocation::Exclusive(directory.path().into());
    pool.open_replica(client, "unused", location, ReplicaOptions::default()).unwrap();
}

fn queue_note(replica: &Replica, id: i64) {
    let script = parse_script("INSERT INTO note VALUES (?)", &[id.into()]);
    drop(replica.queue_script(&script, &create_options(WriteMode::Script)).unwrap());
}

fn read_notes(replica: &Replica) -> BTreeSet<i64> {
    let rows = replica.query("SELECT id FROM note", &[]).unwrap().rows.rows;
    let get_id = |row: Vec<Value>| match row[..] {
        [Value::Integer(id)] => id,
        _ => panic!("row {row:?} is not one integer"),
    };
    rows.into_iter().map(get_id).collect()
}

/// A handle, and the notes that it has queued or read.
struct Handle {
    pooled: PooledReplica,
    known_notes: BTreeSet<i64>,
}

#[test]
fn generated_handles_keep_their_writes_and_upload_no_others() {
    const OWNERS: [(&str, Access); 3] =
        [("ana", Access::Write), ("ana", Access::Submit), ("ben", Access::Write)];
    for seed in 0..4 {
        let (volume, directory) = (Volume::create(SCHEMA_SQL), tempfile::tempdir().unwrap());
        let clients = OWNERS.map(|(device, access)| create_client(&volume, device, access).0);
        let (pools, observer) = ([NO_SWEEP; 2].map(create_pool), volume.create_device());
        let mut handles: [Option<Handle>; 6] = Default::default();
        let (mut random, mut committed_notes) = (StdRng::seed_from_u64(seed), BTreeSet::new());
        for step in 0..80 {
            let index = random.random_range(0..handles.len());
            let (pool, owner_index) = (&pools[index / OWNERS.len()], index % OWNERS.len());
            let client = &clients[owner_index];
            let handle = handles[index].get_or_insert_with(|| {
                let pooled = open_shared(pool, client, &volume, directory.path());
                pooled.acquire_replica().unwrap().sync().unwrap();
                Handle { pooled, known_notes: BTreeSet::new() }
            });
            let replica = handle.pooled.acquire_replica().unwrap();
            let notes = read_notes(&replica);
            assert!(notes.is_superset(&handle.known_notes), "seed {seed}, step {step}: {notes:?}");
            handle.known_notes = notes;
            match random.random_range(0..5) {
                0 | 1 => {
                    let id = step * 10 + owner_index as i64;
                    queue_note(&replica, id);
                    handle.known_notes.insert(id);
                }
                2 => drop(replica.sync().unwrap()),
                3 => handles[index] = None,
                _ => {}
            }
            drop(replica);
            if random.random() {
                close_idle_replicas(pool, client);
            }
            observer.sync().unwrap();
            let previous_notes = std::mem::replace(&mut committed_notes, read_notes(&observer));
            for id in committed_notes.difference(&previous_notes) {
                assert_eq!(id % 10, owner_index as i64, "seed {seed}, step {step}: note {id}");
            }
        }
        assert!(!committed_notes.is_empty());
    }
}

#[test]
fn closed_replica_reports_a_lost_history_once() {
    // The other process keeps the slot, resets it, or only receives its error.
    for (keeps_slot, sync_count) in [(true, 2), (false, 2), (false, 1)] {
        let (volume, directory) = (Volume::create(SCHEMA_SQL), tempfile::tempdir().unwrap());
        let (client, _) = create_client(&volume, "web", Access::Write);
        let pool = create_pool(NO_SWEEP);
        let pooled = open_shared(&pool, &client, &volume, directory.path());
        volume.commit_sql("INSERT INTO note VALUES (1)");
        pooled.acquire_replica().unwrap().sync().unwrap();
        close_idle_replicas(&pool, &client);
        volume.admin.delete_volume(&volume.name).unwrap();
        volume.import_database(SCHEMA_SQL);

        let other = open_shared(&create_pool(NO_SWEEP), &client, &volume, directory.path());
        for index in 0..sync_count {
            assert_eq!(other.acquire_replica().unwrap().sync().is_ok(), index == 1);
        }
        let _other = keeps_slot.then_some(other);
        assert_eq!(pooled.acquire_replica().unwrap_err().kind, ErrorKind::VolumeRecreated);
        assert_eq!(read_notes(&pooled.acquire_replica().unwrap()), BTreeSet::new());
    }
}

#[test]
fn sweeper_uploads_a_closed_replica_unless_it_is_offline() {
    let (volume, directory) = (Volume::create(SCHEMA_SQL), tempfile::tempdir().unwrap());
    let (client, _) = create_client(&volume, "web", Access::Write);
    let (pool, observer) = (create_pool(FAST_SWEEP), volume.create_device());
    let handles = [(1, true), (2, false)].map(|(id, is_offline)| {
        let pooled = open_shared(&pool, &client, &volume, directory.path());
        let replica = pooled.acquire_replica().unwrap();
        replica.sync().unwrap();
        replica.set_offline(is_offline);
        queue_note(&replica, id);
        pooled
    });
    let wait_for_note = |id| {
        wait_until("the upload", || observer.sync().is_ok() && read_notes(&observer).contains(&id))
    };
    wait_for_note(2);
    // This upload follows a whole sweep.
    queue_note(&handles[1].acquire_replica().unwrap(), 3);
    wait_for_note(3);
    assert_eq!(read_notes(&observer), [2, 3].into());
    assert_eq!(handles[0].acquire_replica().unwrap().get_status().queued_write_count, 1);
}

#[test]
fn opener_takes_over_the_outbox_that_its_own_sweeper_is_uploading() {
    let (volume, directory) = (Volume::create(SCHEMA_SQL), tempfile::tempdir().unwrap());
    let (client, link) = create_client(&volume, "web", Access::Write);
    let (client, pool) = (client.with_timeout(NO_SWEEP), create_pool(FAST_SWEEP));
    let pooled = open_shared(&pool, &client, &volume, directory.path());
    let replica = pooled.acquire_replica().unwrap();
    replica.sync().unwrap();
    queue_note(&replica, 1);
    link.set_fault(Fault::BlackHole);
    link.take_operations();
    pooled.close();
    drop(replica);
    wait_until("the sweeper's request", || !link.take_operations().is_empty());

    let pooled = open_shared(&pool, &client, &volume, directory.path());
    assert_eq!(pooled.acquire_replica().unwrap().get_status().queued_write_count, 1);
}

#[test]
fn skipped_write_of_another_owner_is_reported_once() {
    // An opener skips the slot, or only the sweeper finds it.
    for opens_first in [false, true] {
        let (volume, directory) = (Volume::create(SCHEMA_SQL), tempfile::tempdir().unwrap());
        let [ana, ben] = ["ana", "ben"].map(|name| create_client(&volume, name, Access::Write).0);
        let (sender, warnings) = std::sync::mpsc::channel();
        let pool = create_pool(if opens_first { FAST_SWEEP } else { NO_SWEEP })
            .with_warning_observer(move |message| drop(sender.send(message.to_owned())));
        let open_other = || open_shared(&pool, &ben, &volume, directory.path());

        let pooled = open_shared(&create_pool(NO_SWEEP), &ana, &volume, directory.path());
        pooled.acquire_replica().unwrap().sync().unwrap();
        queue_note(&pooled.acquire_replica().unwrap(), 1);
        let _earlier = opens_first.then(open_other);
        pooled.close();
        let _later = (!opens_first).then(open_other);

        let warning = warnings.recv_timeout(Duration::from_secs(60)).unwrap();
        assert!(warning.contains("1 queued write(s) of device \"ana\""), "{warning}");
        assert!(warning.contains(&format!("lazypage sync {}", volume.name)), "{warning}");
        let replica = open_other().acquire_replica().unwrap();
        replica.sync().unwrap();
        assert_eq!(read_notes(&replica), BTreeSet::new());
        assert_eq!(warnings.try_recv().ok(), None);
    }
}

#[test]
fn owner_file_follows_the_token_while_the_replica_is_open() {
    let (volume, directory) = (Volume::create(SCHEMA_SQL), tempfile::tempdir().unwrap());
    let (client, _) = create_client(&volume, "first", Access::Write);
    let pool = create_pool(NO_SWEEP);
    let set_device = |device| {
        let token = volume.cluster.issue_token(device, &["*"], Access::Write, NO_SWEEP).unwrap();
        client.set_token(&token);
    };
    let assert_owner = |device: &str| {
        let owner = std::fs::read_to_string(directory.path().join("lazypage-owner")).unwrap();
        assert!(owner.contains(&format!("\"device\":{device:?}")), "{owner}");
    };
    let pooled = open_shared(&pool, &client, &volume, directory.path());
    pooled.acquire_replica().unwrap().sync().unwrap();
    set_device("second");
    assert_owner("second");

    // The replica keeps its lock while it is closed.
    queue_note(&pooled.acquire_replica().unwrap(), 1);
    close_idle_replicas(&pool, &client);
    set_device("third");
    pooled.acquire_replica().unwrap();
    assert_owner("third");

    pooled.close();
    set_device("fourth");
    assert_owner("third");
}
