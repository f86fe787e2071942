//! A process's view of the stores: membership, reachability and channels, refreshed by gossip.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use lazypage_core::limits::check_name;
use lazypage_core::{Error, Result, bail, error};
use lazypage_transport::keys::PeerIdentity;
use lazypage_transport::peer::{PeerClient, Service, resolve_address};
use parking_lot::{Mutex, RwLock};
use tokio::net::UdpSocket;
use tokio::sync::watch;

use crate::identity::SetIdentity;
use crate::local_files::LocalFiles;
use crate::membership::{Member, Membership};
use crate::protocol::{
    CopyState, DirectoryId, ObjectInfo, Reply, Request, decode_message, encode_message,
};
use crate::ranking::RankedStore;
use crate::{StoreAddress, StoreSetId, StoreState, StoreStatus, StoreTuning};

const GOSSIP_INTERVAL: Duration = Duration::from_millis(500);
/// The stores that a process contacts in each interval, or for a refresh, whatever their number.
const GOSSIP_FANOUT: usize = 4;
pub(crate) const GOSSIP_TIMEOUT: Duration = Duration::from_secs(2);
/// A store that is connected but does not answer has a stuck disk; a dead one fails sooner.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// For this long, a store that has lost a hedged read is asked last.
const OVERTAKEN_DURATION: Duration = Duration::from_secs(2);
/// At full speed, an upload delays the Raft messages that share its network interface
/// (journal/decisions/layer-upload-pacing.md).
const PACED_UPLOAD_BYTES_PER_SECOND: u32 = 50_000_000;

/// A separate TCP connection for each kind of traffic.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Small,
    Upload,
    Download,
    PacedUpload,
}

/// One store, by name. The handle outlives changes of its state, but not of its address or zone.
pub(crate) struct StoreHandle {
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    peers: PeerClient,
    set_identity: Arc<SetIdentity>,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    /// Set by a failed gossip, and cleared by the next that succeeds.
    unreachable_since: Option<Instant>,
    /// Set when a read was hedged, and cleared by any reply.
    is_slow: bool,
    /// When another store last overtook this one. A slow disk still answers gossip at once.
    overtaken_time: Option<Instant>,
    is_local: bool,
    status: Option<StoreStatus>,
    /// From the last gossip, if that succeeded.
    directory: Option<DirectoryId>,
    directory_fingerprint: Option<u64>,
    /// Present in a client that can read `directory`.
    local_files: Option<Arc<LocalFiles>>,
}

/// A store that is not removed, with its state.
pub(crate) type Placement = (Arc<StoreHandle>, StoreState);

pub(crate) struct Topology {
    peers: PeerClient,
    /// Only stores spread their view, so a node's configuration cannot add a member.
    is_store: bool,
    /// Whether this client reads the files of the stores on its machine.
    pub reads_local_files: AtomicBool,
    pub set_identity: Arc<SetIdentity>,
    view: RwLock<View>,
    /// Signals each change of membership, of reachability or of a store's repair epoch.
    pub changes: watch::Sender<()>,
}

struct View {
    /// The stores of the configuration.
    seeds: Vec<StoreAddress>,
    /// Incremented when the view is discarded, so that a reply from before is not merged.
    reset_count: u64,
    /// By store name. These override the members' addresses, since they may be those of proxies.
    configured_addresses: HashMap<String, String>,
    /// The names that a store has listed with their configured address.
    directly_configured_names: HashSet<String>,
    membership: Membership,
    handles: HashMap<String, Arc<StoreHandle>>,
    has_heard_from_store: bool,
    dead_timeout: Duration,
}

impl View {
    fn new(seeds: Vec<StoreAddress>, dead_timeout: Duration, reset_count: u64) -> Self {
        let addresses = seeds.iter().map(|store| (store.name.clone(), store.address.clone()));
        Self {
            configured_addresses: addresses.collect(),
            membership: build_seed_membership(&seeds),
            seeds,
            reset_count,
            directly_configured_names: HashSet::new(),
            handles: HashMap::new(),
            has_heard_from_store: false,
            dead_timeout,
        }
    }

    fn record_direct_addresses(&mut self, reported: &Membership) {
        for (name, member) in &reported.members {
            if self.configured_addresses.get(name) == Some(&member.address) {
                self.directly_configured_names.insert(name.clone());
            }
        }
    }
}

fn build_seed_membership<'a>(stores: impl IntoIterator<Item = &'a StoreAddress>) -> Membership {
    Membership::from_members(stores.into_iter().map(|StoreAddress { name, address }| {
        (name.clone(), Member { version: 0, state: StoreState::Active, address: address.clone() })
    }))
}

impl RankedStore for Arc<StoreHandle> {
    fn get_name(&self) -> &str {
        &self.name
    }

    fn get_zone(&self) -> Option<&str> {
        self.zone.as_deref()
    }
}

impl StoreHandle {
    /// Encodes a request without a payload.
    pub fn encode_request(&self, request: &Request) -> Bytes {
        encode_message(&(self.set_identity.get_id(), request), [])
    }

    /// Sends an encoded request. `Reply::Failed` becomes an error.
    pub async fn send_request(&self, lane: Lane, request: Bytes) -> Result<(Reply, Bytes)> {
        self.send_with_timeout(lane, request, REQUEST_TIMEOUT).await
    }

    async fn send_with_timeout(
        &self,
        lane: Lane,
        request: Bytes,
        timeout: Duration,
    ) -> Result<(Reply, Bytes)> {
        let pacing_rate =
            matches!(lane, Lane::PacedUpload).then_some(PACED_UPLOAD_BYTES_PER_SECOND);
        let channel =
            self.peers.get_paced_channel(&self.address, Service::Store, lane as u8, pacing_rate);
        let reply = channel.call_unary(request, timeout).await;
        let reply = reply.map_err(|cause| error!(Unavailable, "store {}: {cause}", self.name))?;
        // A wrong address must not let one store count as two.
        let ((set_id, name, reply), payload) = decode_message::<(_, String, Reply)>(&reply)?;
        if name != self.name {
            bail!(Unavailable, "the store at {} is {name}, not {}", self.address, self.name);
        }
        self.health.lock().is_slow = false;
        match self.set_identity.check_peer(set_id).map_or_else(Reply::Failed, |()| reply) {
            Reply::Failed(error) => {
                Err(Error { message: format!("store {name}: {}", error.message), ..error })
            }
            reply => Ok((reply, payload)),
        }
    }

    /// Returns one page of its copies whose key starts with `prefix` and is greater than `after`.
    pub async fn list_objects(&self, prefix: &str, after: &str) -> Result<Vec<ObjectInfo>> {
        let request = Request::List { prefix: prefix.to_owned(), after: after.to_owned() };
        match self.send_request(Lane::Download, self.encode_request(&request)).await? {
            (Reply::Listing(page), _) => Ok(page),
            _ => Err(self.build_reply_error()),
        }
    }

    /// Returns the state of its copy of each of `objects`. Fails if the store is not in `self.zone`.
    pub async fn check_copies(
        &self,
        objects: Vec<ObjectInfo>,
        verify_content: bool,
    ) -> Result<Vec<CopyState>> {
        let request = Request::Check { objects, verify_content, expected_zone: self.zone.clone() };
        match self.send_request(Lane::Download, self.encode_request(&request)).await? {
            (Reply::CopyStates(states), _) => Ok(states),
            _ => Err(self.build_reply_error()),
        }
    }

    pub fn build_reply_error(&self) -> Error {
        error!(Internal, "store {} sent a reply of the wrong kind", self.name)
    }

    pub fn mark_slow(&self) {
        self.health.lock().is_slow = true;
    }

    pub fn is_slow(&self) -> bool {
        let health = self.health.lock();
        health.is_slow
            || health.local_files.as_ref().is_some_and(|files| files.is_slow())
            || health.overtaken_time.is_some_and(|it| it.elapsed() < OVERTAKEN_DURATION)
    }

    /// Records that a hedged read was answered by another store first.
    pub fn mark_overtaken(&self) {
        self.health.lock().overtaken_time = Some(Instant::now());
    }

    /// Whether the store runs on this machine.
    pub fn is_local(&self) -> bool {
        self.health.lock().is_local
    }

    /// Returns the store's files, if it is running and this process can read them.
    pub fn get_local_files(&self) -> Option<Arc<LocalFiles>> {
        self.health.lock().local_files.clone()
    }

    /// Opens the reported directory, or closes the files that were opened since the last call.
    async fn refresh_local_files(&self) {
        let (directory, files) = {
            let health = self.health.lock();
            (health.directory.clone().filter(|_| health.is_local), health.local_files.clone())
        };
        let Some(directory) = directory else { return };
        let id = directory.clone();
        let refresh = tokio::task::spawn_blocking(move || {
            files.inspect(|it| it.close_files()).or_else(|| LocalFiles::open(&id).map(Arc::new))
        });
        let (files, mut health) = (refresh.await.ok().flatten(), self.health.lock());
        if health.directory == Some(directory) {
            health.local_files = files;
        }
    }

    /// An address is this machine's if it is its own source address. No packet is sent.
    async fn detect_locality(&self) -> std::io::Result<()> {
        for address in resolve_address(&self.address).await? {
            let any_address = if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
            let socket = UdpSocket::bind(any_address).await?;
            socket.connect(address).await?;
            self.health.lock().is_local |= socket.local_addr()?.ip() == address.ip();
        }
        Ok(())
    }

    pub fn get_directory_fingerprint(&self) -> Option<u64> {
        self.health.lock().directory_fingerprint
    }

    pub fn is_reachable(&self) -> bool {
        self.health.lock().unreachable_since.is_none()
    }
}

impl Topology {
    /// Starts gossip with each member. `store_tuning` is `None` in a client.
    pub fn start(
        stores: &[StoreAddress],
        identity: &PeerIdentity,
        store_tuning: Option<&StoreTuning>,
        set_id: Option<StoreSetId>,
    ) -> Result<Arc<Self>> {
        let dead_timeout = store_tuning.cloned().unwrap_or_default().dead_timeout;
        let view = View::new(stores.to_vec(), dead_timeout, 0);
        if stores.is_empty() || view.configured_addresses.len() != stores.len() {
            bail!(
                InvalidArgument,
                "`stores` must list at least one store, and each name only once"
            );
        }
        stores.iter().try_for_each(|store| check_name(&store.name))?;
        let topology = Arc::new(Self {
            peers: PeerClient::new(identity),
            is_store: store_tuning.is_some(),
            reads_local_files: AtomicBool::new(false),
            set_identity: Arc::default(),
            view: RwLock::new(view),
            changes: watch::Sender::new(()),
        });
        topology.set_identity.replace_id(set_id);
        topology.update_handles(&mut topology.view.write());
        Ok(topology)
    }

    /// Accepts only the stores of the set `set_id` from now on. If a client has adopted another id
    /// from the first store that answered, the membership of that set is discarded.
    pub fn require_set_id(self: &Arc<Self>, set_id: StoreSetId) {
        let view = &mut *self.view.write();
        if self.set_identity.replace_id(Some(set_id)).is_some_and(|previous| previous != set_id) {
            view.handles.values().for_each(|store| self.peers.remove_peer(&store.address));
            *view = View::new(view.seeds.clone(), view.dead_timeout, view.reset_count + 1);
            self.update_handles(view);
        }
    }

    /// Adds those of `stores` whose names are unknown. The stores' own entries replace these.
    pub fn add_seeds(self: &Arc<Self>, stores: &[StoreAddress]) {
        let unknown_stores = stores.iter().filter(|store| self.get_state(&store.name).is_none());
        self.merge_membership(build_seed_membership(unknown_stores));
    }

    pub fn encode_request<'a>(
        &self,
        request: &Request,
        payload: impl IntoIterator<Item = &'a Bytes> + Clone,
    ) -> Bytes {
        encode_message(&(self.set_identity.get_id(), request), payload)
    }

    pub fn has_heard_from_store(&self) -> bool {
        self.view.read().has_heard_from_store
    }

    pub fn get_membership(&self) -> Membership {
        self.view.read().membership.clone()
    }

    /// Returns the mean time between two exchanges with one store.
    fn get_gossip_period(&self) -> Duration {
        GOSSIP_INTERVAL * self.view.read().handles.len().div_ceil(GOSSIP_FANOUT).max(1) as u32
    }

    pub fn get_state(&self, name: &str) -> Option<StoreState> {
        self.view.read().membership.members.get(name).map(|member| member.state)
    }

    pub fn merge_membership(self: &Arc<Self>, membership: Membership) {
        let view = &mut *self.view.write();
        if view.membership.merge_entries(membership) {
            self.update_handles(view);
        }
    }

    /// Drops the configured address of the unreachable store `name`, if it has moved from there.
    fn follow_moved_store(self: &Arc<Self>, name: &str) {
        let view = &mut *self.view.write();
        let Some(member) = view.membership.members.get(name) else { return };
        let is_announced = member.version > 0 && !member.address.is_empty();
        if is_announced
            && view.configured_addresses.get(name) != Some(&member.address)
            && view.directly_configured_names.remove(name)
        {
            view.configured_addresses.remove(name);
            self.update_handles(view);
        }
    }

    fn update_handles(self: &Arc<Self>, view: &mut View) {
        for (name, member) in &view.membership.members {
            let address = view.configured_addresses.get(name).unwrap_or(&member.address);
            let is_removed = member.state == StoreState::Removed;
            if let Some(handle) = view.handles.get(name)
                && (is_removed || handle.address != *address)
            {
                self.peers.remove_peer(&handle.address);
                view.handles.remove(name);
            }
            let zone = view.membership.get_zone(name);
            if !is_removed && view.handles.get(name).is_none_or(|handle| handle.get_zone() != zone)
            {
                let (name, address, peers) = (name.clone(), address.clone(), self.peers.clone());
                let handle = Arc::new(StoreHandle {
                    name,
                    address,
                    zone: zone.map(str::to_owned),
                    peers,
                    set_identity: self.set_identity.clone(),
                    health: Mutex::default(),
                });
                let store = handle.clone();
                tokio::spawn(async move { store.detect_locality().await });
                tokio::spawn(run_gossip(Arc::downgrade(self), Arc::downgrade(&handle)));
                view.handles.insert(handle.name.clone(), handle);
            }
        }
        self.changes.send_replace(());
    }

    /// Returns the stores that are not removed, by name.
    pub fn list_stores(&self) -> Vec<Placement> {
        let view = self.view.read();
        let members = view.membership.members.iter();
        members
            .filter_map(|(name, member)| Some((view.handles.get(name)?.clone(), member.state)))
            .collect()
    }

    /// Returns the files of the stores on this machine.
    pub fn list_local_files(&self) -> Vec<Arc<LocalFiles>> {
        self.view.read().handles.values().filter_map(|store| store.get_local_files()).collect()
    }

    pub fn list_active_stores(&self) -> Vec<Arc<StoreHandle>> {
        let stores = self.list_stores().into_iter();
        stores.filter(|(_, state)| *state == StoreState::Active).map(|(store, _)| store).collect()
    }

    /// Returns the store `name`, unless it is unknown or removed.
    pub fn find_store(&self, name: &str) -> Option<Arc<StoreHandle>> {
        self.view.read().handles.get(name).cloned()
    }

    /// Whether `store` has been unreachable for so long that its copies are rebuilt elsewhere.
    pub fn is_dead(&self, store: &StoreHandle) -> bool {
        let dead_timeout = self.view.read().dead_timeout;
        store.health.lock().unreachable_since.is_some_and(|time| time.elapsed() >= dead_timeout)
    }

    /// Returns the stores that must all deny an object for it not to exist. An acknowledged object
    /// is in two failure domains, so the dead stores of one are left out.
    pub fn list_required_stores(&self) -> Vec<Arc<StoreHandle>> {
        let stores = self.list_stores().into_iter().map(|(store, _)| store);
        let (mut dead_stores, live_stores): (Vec<_>, Vec<_>) =
            stores.partition(|store| self.is_dead(store));
        if let Some(first) = dead_stores.first().filter(|_| !live_stores.is_empty()).cloned() {
            let membership = &self.view.read().membership;
            let omitted_domain = membership.get_verified_domain(&first.name);
            dead_stores
                .retain(|store| membership.get_verified_domain(&store.name) != omitted_domain);
        }
        [live_stores, dead_stores].concat()
    }

    /// Makes sure that the view is more than the configuration, which may list only some stores.
    pub async fn wait_for_membership(self: &Arc<Self>) -> Result<()> {
        if self.has_heard_from_store() {
            return Ok(());
        }
        self.refresh_membership().await
    }

    /// Merges the view of the first store that answers.
    pub async fn refresh_membership(self: &Arc<Self>) -> Result<()> {
        let mut stores = self.list_stores();
        stores.sort_by_cached_key(|store| (!store.0.is_reachable(), rand::random::<u32>()));
        let exchanges: Vec<_> = stores
            .iter()
            .map(|store| self.exchange_gossip(&store.0, Membership::default()))
            .collect();
        let mut replies = stream::iter(exchanges).buffer_unordered(GOSSIP_FANOUT);
        let mut last_error = error!(Unavailable, "every store has been removed");
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(_) => return Ok(()),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// Sends `membership` to `store`, merges its view, and records its reachability.
    pub async fn exchange_gossip(
        self: &Arc<Self>,
        store: &StoreHandle,
        membership: Membership,
    ) -> Result<StoreStatus> {
        let reset_count = self.view.read().reset_count;
        let request = self.encode_request(&Request::Gossip(membership), []);
        let mut reported_directory = None;
        let result = match store.send_with_timeout(Lane::Small, request, GOSSIP_TIMEOUT).await {
            Ok((
                Reply::Status {
                    status,
                    membership,
                    dead_timeout,
                    directory,
                    directory_fingerprint,
                },
                _,
            )) => {
                store.health.lock().directory_fingerprint = Some(directory_fingerprint);
                reported_directory = directory;
                let view = &mut *self.view.write();
                if view.reset_count != reset_count {
                    bail!(Unavailable, "store {}: the set id has changed meanwhile", store.name);
                }
                view.record_direct_addresses(&membership);
                if view.membership.merge_entries(membership) {
                    self.update_handles(view);
                }
                view.has_heard_from_store = true;
                if !self.is_store {
                    view.dead_timeout = dead_timeout;
                }
                Ok(status)
            }
            Ok(_) => Err(store.build_reply_error()),
            Err(error) => Err(error),
        };
        let mut health = store.health.lock();
        let get_epoch = |status: Option<&StoreStatus>| status.map(|status| status.repair_epoch);
        if get_epoch(health.status.as_ref()) != get_epoch(result.as_ref().ok()) {
            self.changes.send_replace(());
            if let Err(error) = &result {
                tracing::warn!(store = store.name, %error, "a store is unreachable");
            }
        }
        if health.directory != reported_directory {
            (health.directory, health.local_files) = (reported_directory, None);
        }
        health.status = result.as_ref().ok().cloned();
        health.unreachable_since =
            result.is_err().then(|| health.unreachable_since.unwrap_or_else(Instant::now));
        result
    }
}

/// Runs until the topology is dropped, or the store has left it.
async fn run_gossip(topology: Weak<Topology>, store: Weak<StoreHandle>) {
    let mut was_dead = false;
    while let (Some(topology), Some(store)) = (topology.upgrade(), store.upgrade()) {
        let membership =
            if topology.is_store { topology.get_membership() } else { Membership::default() };
        if topology.exchange_gossip(&store, membership).await.is_err() {
            topology.follow_moved_store(&store.name);
        }
        if topology.reads_local_files.load(Relaxed) {
            store.refresh_local_files().await;
        }
        let is_dead = topology.is_dead(&store);
        if std::mem::replace(&mut was_dead, is_dead) != is_dead {
            topology.changes.send_replace(());
        }
        // The random factor spreads the exchanges over a round, so that news passes on quickly.
        let delay = topology.get_gossip_period().mul_f64(rand::random_range(0.75..1.25));
        drop((topology, store));
        tokio::time::sleep(delay).await;
    }
}
