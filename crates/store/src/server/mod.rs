//! `lazypage store`: serves requests from its disk, and runs repair and scrubbing.

mod disk;
mod plan;
mod reassembly;
mod refill;
mod repair;
mod reserve;
mod stall;
mod tombstones;
mod zone;

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use lazypage_core::limits::check_limit;
use lazypage_core::zones::check_zone_name;
use lazypage_core::{Error, ErrorKind, Result, bail, error};
use lazypage_transport::keys::PeerIdentity;
use lazypage_transport::peer::{PeerServer, Responder, Service};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinSet;

use self::disk::Disk;
use self::refill::RefillState;
use self::repair::RoundCounts;
use crate::membership::Membership;
use crate::protocol::{
    MAX_BATCH_LENGTH, ObjectInfo, Reply, Request, decode_message, encode_message,
};
use crate::topology::Topology;
use crate::{StoreConfig, StoreSetId, StoreState, StoreStatus, StoreTuning, serve_monitoring};

/// Reads, writes and gossip have separate limits, so that slow fsyncs do not hold up reads. Each
/// operation has a thread of a bounded pool, which a node in the same process also needs.
/// Repair, scrubbing and refills count as reads.
const MAX_CONCURRENT_READS: usize = 16;
const MAX_CONCURRENT_WRITES: usize = 8;
const MAX_CONCURRENT_GOSSIPS: usize = 4;
/// Nodes wait for two stores only, so a slower third falls behind. Beyond this many bytes of queued
/// puts it refuses further ones, and repair sends it those copies later.
const MAX_QUEUED_PUT_BYTES: usize = 512 << 20;
const GAUGE_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);

/// Runs a store until `shutdown` completes.
pub async fn run_store(config: StoreConfig, shutdown: impl Future<Output = ()>) -> Result<()> {
    let server = StoreServer::start(config).await?;
    shutdown.await;
    server.stop().await;
    Ok(())
}

/// A running store. Dropping it stops it.
pub struct StoreServer {
    peer_server: PeerServer,
    tasks: JoinSet<()>,
    store: Arc<Store>,
}

struct Store {
    name: String,
    address: String,
    zone: Option<String>,
    /// A process corrects its address once, so that two with one name do not alternate forever.
    address_correction: std::sync::Once,
    /// Set once another store has sent a copy, or this one has announced its address for lack of any.
    is_address_known: AtomicBool,
    tuning: StoreTuning,
    disk: Disk,
    topology: Arc<Topology>,
    read_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
    gossip_permits: Arc<Semaphore>,
    put_byte_permits: Semaphore,
    saved_membership: Mutex<Membership>,
    saved_set_id: Mutex<Option<StoreSetId>>,
    /// The topology's changes since the last repair round began, and its result.
    last_round: Mutex<Option<(watch::Receiver<()>, RoundCounts)>>,
    /// The put ids, each with a store that has verified its copy during this store's drain.
    verified_copies: Mutex<HashSet<(u128, String)>>,
    /// By the name of the other store.
    refill_states: Mutex<HashMap<String, RefillState>>,
}

impl StoreServer {
    /// Indexes the disk and starts serving on the current tokio runtime.
    pub async fn start(config: StoreConfig) -> Result<Self> {
        let Some(own_entry) = config.stores.iter().find(|store| store.name == config.name) else {
            bail!(InvalidArgument, "`stores` has no entry for this store, {:?}", config.name);
        };
        check_zone_name(&config.name, config.zone.as_deref())?;
        let identity = PeerIdentity::load(&config.key_dir)?;
        let data_dir = config.data_dir.clone();
        let disk = run_blocking(move || Disk::open(&data_dir)).await.map_err(|error| Error {
            message: format!(
                "cannot open data_dir {}: {}",
                config.data_dir.display(),
                error.message
            ),
            ..error
        })?;
        let saved_membership = disk.read_membership(own_entry, &config.stores)?;
        let saved_set_id = disk.read_set_id()?;
        let topology =
            Topology::start(&config.stores, &identity, Some(&config.tuning), saved_set_id)?;
        topology.merge_membership(saved_membership.clone());
        let store = Arc::new(Store {
            name: config.name,
            address: own_entry.address.clone(),
            zone: config.zone,
            address_correction: std::sync::Once::new(),
            is_address_known: AtomicBool::new(false),
            tuning: config.tuning,
            disk,
            topology,
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            write_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_WRITES)),
            gossip_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_GOSSIPS)),
            put_byte_permits: Semaphore::new(MAX_QUEUED_PUT_BYTES),
            saved_membership: Mutex::new(saved_membership),
            saved_set_id: Mutex::new(saved_set_id),
            last_round: Mutex::default(),
            verified_copies: Mutex::default(),
            refill_states: Mutex::default(),
        });
        store.announce_zone();

        let peer_server = PeerServer::bind(config.listen, &identity).await?;
        let handler_store = store.clone();
        let handle_request =
            move |request, responder| handler_store.handle_request(request, responder);
        peer_server.register_handler(Service::Store, Arc::new(handle_request));
        let mut tasks = JoinSet::new();
        if let Some(address) = config.metrics_listen {
            let listener = TcpListener::bind(address).await;
            let listener =
                listener.map_err(|cause| error!(Io, "cannot listen on {address}: {cause}"))?;
            // A connection may outlive the server, and must not keep the disk locked.
            let store = Arc::downgrade(&store);
            let check_readiness =
                move || store.upgrade().ok_or("it has stopped")?.check_readiness();
            tasks.spawn(serve_monitoring(listener, check_readiness));
        }
        tasks.spawn(store.clone().run_repair());
        tasks.spawn(store.clone().run_scrub());
        tasks.spawn(store.clone().publish_unconfirmed_count());
        tasks.spawn(store.clone().run_refill_check());
        tracing::info!(name = store.name, address = %peer_server.get_local_address(), "store started");
        Ok(Self { peer_server, tasks, store })
    }

    /// The bound address, with the actual port.
    pub fn get_local_address(&self) -> SocketAddr {
        self.peer_server.get_local_address()
    }

    /// Returns why `/health/ready` fails, if it does.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.store.check_readiness()
    }

    /// Stops serving, and returns when the data directory is unlocked.
    pub async fn stop(mut self) {
        drop(self.peer_server);
        self.tasks.shutdown().await;
        while let Err(store) = Arc::try_unwrap(self.store) {
            self.store = store;
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    }
}

fn build_content_reply((info, content): (ObjectInfo, Bytes)) -> (Reply, Bytes) {
    metrics::counter!("lazypage_store_read_bytes_total").increment(content.len() as u64);
    (Reply::Content(info), content)
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation).await;
    result.map_err(|cause| error!(Internal, "a disk operation did not finish: {cause}"))?
}

async fn acquire_permit(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    permits.clone().acquire_owned().await.expect("the semaphore is never closed")
}

impl Store {
    /// Runs the background work `operation` on a thread that may block.
    async fn access_disk<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.access_disk_with_permit(acquire_permit(&self.read_permits).await, operation).await
    }

    /// The thread holds `permit` until `operation` returns, even if the caller is cancelled.
    async fn access_disk_with_permit<T: Send + 'static>(
        self: &Arc<Self>,
        permit: OwnedSemaphorePermit,
        operation: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let store = self.clone();
        run_blocking(move || {
            let _permit = permit;
            operation(&store)
        })
        .await
    }

    /// Answers a small read from the page cache on the connection's thread, since two thread
    /// switches would cost more than the read.
    fn handle_request(self: &Arc<Self>, request: Bytes, responder: Responder) {
        let decoded = decode_message(&request).and_then(|((set_id, request), payload)| {
            self.topology.set_identity.check_peer(set_id).map(|()| (request, payload))
        });
        let (request, payload): (Request, _) = match decoded {
            Ok(decoded) => decoded,
            Err(error) => return self.send_reply(responder, Err(error)),
        };
        if let Request::Get { key, range } = &request
            && let Some(found) = self.disk.try_read_object(key, range)
        {
            return self.send_reply(responder, Ok(build_content_reply(found)));
        }
        tokio::spawn(self.clone().serve_request(request, payload, responder));
    }

    async fn serve_request(
        self: Arc<Self>,
        request: Request,
        payload: Bytes,
        responder: Responder,
    ) {
        let Ok(_byte_permits) = self.put_byte_permits.try_acquire_many(payload.len() as u32) else {
            return self
                .send_reply(responder, Err(error!(Overloaded, "its queue of puts is full")));
        };
        let permits = match request {
            Request::Gossip(_) => &self.gossip_permits,
            Request::Put { .. } | Request::MergeBlocks { .. } | Request::Delete { .. } => {
                &self.write_permits
            }
            _ => &self.read_permits,
        };
        // A cancelled request stops waiting, or a stuck disk would accumulate them without limit.
        let permit = tokio::select! {
            biased;
            permit = acquire_permit(permits) => permit,
            () = responder.wait_for_cancellation() => return,
            error = self.disk.stalls.wait_for_stall() => return self.send_reply(responder, Err(error)),
        };
        if let Request::Get { .. } | Request::List { .. } = request {
            let answer_request = move |store: &Store| {
                store.send_reply(responder, store.execute_request(request, payload));
                Ok(())
            };
            return drop(self.access_disk_with_permit(permit, answer_request).await);
        }
        // A stalled store fails gossip too, so that all others treat it as an unreachable one.
        let execute_request = move |store: &Store| store.execute_request(request, payload);
        let result = tokio::select! {
            biased;
            error = self.disk.stalls.wait_for_stall() => Err(error),
            result = self.access_disk_with_permit(permit, execute_request) => result,
        };
        self.send_reply(responder, result);
    }

    fn send_reply(&self, responder: Responder, result: Result<(Reply, Bytes)>) {
        let (reply, payload) = result.unwrap_or_else(|error| (Reply::Failed(error), Bytes::new()));
        let set_id = self.topology.set_identity.get_id();
        responder.send_reply(encode_message(&(set_id, &self.name, reply), [&payload]));
    }

    /// Runs `write`, which returns whether the key has no other content.
    fn store_copy(&self, payload: &[u8], write: impl FnOnce() -> Result<bool>) -> Result<Reply> {
        self.check_active()?;
        self.save_set_id()?;
        let is_stored = write()?;
        // A drain that began meanwhile may have been reported complete without this copy.
        self.check_active()?;
        metrics::counter!("lazypage_store_written_bytes_total").increment(payload.len() as u64);
        Ok(if is_stored { Reply::Stored { zone: self.zone.clone() } } else { Reply::Conflict })
    }

    fn execute_request(&self, request: Request, payload: Bytes) -> Result<(Reply, Bytes)> {
        let reply = match request {
            Request::Gossip(membership) => self.handle_gossip(membership),
            Request::Put { info, is_repair } => {
                self.is_address_known.fetch_or(is_repair, Relaxed);
                self.store_copy(&payload, || self.disk.write_object(info, &payload, is_repair))?
            }
            Request::MergeBlocks { info, lost_blocks, checksum } => {
                if xxhash_rust::xxh3::xxh3_128(&payload) != checksum {
                    bail!(Corrupt, "the blocks of {} do not match their checksum", info.key);
                }
                self.store_copy(&payload, || self.disk.merge_blocks(info, &payload, &lost_blocks))?
            }
            Request::Get { key, range } => match self.disk.read_object(&key, &range)? {
                Some(found) => return Ok(build_content_reply(found)),
                None => Reply::Absent,
            },
            Request::List { prefix, after } => {
                Reply::Listing(self.disk.list_objects(&prefix, &after))
            }
            Request::Delete { keys } => {
                check_limit("the key count of a delete", keys.len(), MAX_BATCH_LENGTH)?;
                keys.iter().try_for_each(|key| self.disk.delete_object(key, None))?;
                Reply::Deleted
            }
            Request::Check { objects, verify_content, expected_zone } => {
                if expected_zone != self.zone {
                    bail!(Unavailable, "its zone is {:?}, not {expected_zone:?}", self.zone);
                }
                check_limit("the object count of a check", objects.len(), MAX_BATCH_LENGTH)?;
                if verify_content {
                    self.check_active()?;
                }
                let verify_copy =
                    if verify_content { Disk::verify_object } else { Disk::verify_length };
                for info in &objects {
                    match verify_copy(&self.disk, &info.key) {
                        // The copy is now marked, and so reported as missing.
                        Err(error) if error.kind == ErrorKind::Corrupt => {}
                        result => result?,
                    }
                }
                Reply::CopyStates(
                    objects.iter().map(|info| self.disk.get_copy_state(info)).collect(),
                )
            }
        };
        Ok((reply, Bytes::new()))
    }

    fn check_active(&self) -> Result<()> {
        match self.topology.get_state(&self.name) {
            Some(StoreState::Active) => Ok(()),
            _ => bail!(Unavailable, "it is draining or removed, and accepts no objects"),
        }
    }

    /// Returns the result of the last repair round, unless the topology has changed since it began.
    fn get_round_counts(&self) -> Option<RoundCounts> {
        let last_round = self.last_round.lock();
        last_round.as_ref().filter(|it| matches!(it.0.has_changed(), Ok(false))).map(|it| it.1)
    }

    /// An unknown count is published as 1, and so is a count of 0 while the store lacks objects.
    async fn publish_unconfirmed_count(self: Arc<Self>) {
        loop {
            let min_count = u64::from(self.check_readiness().is_err());
            let count =
                self.get_round_counts().map_or(1, |counts| counts.unconfirmed_count).max(min_count);
            metrics::gauge!("lazypage_store_unconfirmed_objects").set(count as f64);
            tokio::time::sleep(GAUGE_INTERVAL).await;
        }
    }

    /// Replaces an address that this store has announced from another disk, as before a rollback.
    fn correct_own_address(&self) {
        let member = self.topology.get_membership().members.remove(&self.name);
        if member.is_some_and(|it| it.version > 0 && it.address != self.address) {
            self.address_correction.call_once(|| self.announce_address());
        }
    }

    /// Makes the other processes use this store's address if the one that they know does not answer.
    fn announce_address(&self) {
        if let Some(mut member) = self.topology.get_membership().members.remove(&self.name) {
            member.replace_address(self.address.clone());
            self.topology.merge_membership(Membership::from_members([(self.name.clone(), member)]));
        }
    }

    /// Makes an adopted set id durable. A store that restarts without one joins any set.
    fn save_set_id(&self) -> Result<()> {
        let mut saved_set_id = self.saved_set_id.lock();
        if let Some(set_id) = self.topology.set_identity.get_id().filter(|_| saved_set_id.is_none())
        {
            self.disk.write_set_id(set_id)?;
            *saved_set_id = Some(set_id);
        }
        Ok(())
    }

    fn handle_gossip(&self, mut membership: Membership) -> Reply {
        if let Err(error) = self.save_set_id() {
            tracing::warn!(%error, "cannot save the id of the set of stores");
        }
        if let Some(member) =
            membership.members.get_mut(&self.name).filter(|it| it.address.is_empty())
        {
            member.replace_address(self.address.clone());
        }
        self.topology.merge_membership(membership);
        self.correct_own_address();
        self.announce_zone();
        let mut saved_membership = self.saved_membership.lock();
        let membership = self.topology.get_membership();
        if *saved_membership != membership {
            // A store with a full disk still serves reads, and relearns the membership at restart.
            match self.disk.write_membership(&membership) {
                Ok(()) => *saved_membership = membership.clone(),
                Err(error) => tracing::warn!(%error, "cannot save the membership"),
            }
        }
        let counts = self.get_round_counts();
        let status = StoreStatus {
            unconfirmed_object_count: counts.map(|counts| counts.unconfirmed_count),
            unprotected_object_count: counts.map(|counts| counts.unprotected_count),
            ..self.disk.get_status()
        };
        Reply::Status {
            status,
            membership,
            dead_timeout: self.tuning.dead_timeout,
            directory: self.disk.directory_id.clone(),
            directory_fingerprint: self.disk.directory_fingerprint,
        }
    }
}
