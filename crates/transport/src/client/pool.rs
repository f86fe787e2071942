//! The connections of one transport, and the order in which a call tries them.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use futures::future::{BoxFuture, WeakShared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lazypage_core::{
    Error, ErrorKind, Result, error,
    locks::{Mutex, MutexGuard},
};
use rand::seq::SliceRandom;
use rustls::RootCertStore;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::addresses::{race_addresses, resolve_endpoint};
use super::connection::{Connection, EncodedRequest};
use super::leader_switches::{LeaderSwitches, SwitchAttempt};
use super::memory::ClusterMemory;
use super::proxy::Tunnel;
use super::{ByteCounters, ClientConfig, Protocol, TransportOptions, https, quic};
use crate::first_flight::ServerKey;
use crate::hints::{DatedKey, Hints};
use crate::tls::parse_roots;

/// A handshake in the background starts this long after its call, whose request is thus sent first.
const BACKGROUND_HANDSHAKE_DELAY: Duration = Duration::from_millis(5);
/// Below this round-trip time, a handshake with a volume's leader is cheaper than forwarding.
const CHEAP_HANDSHAKE_RTT: Duration = Duration::from_millis(10);
/// After a fallback to HTTPS, new connections try HTTPS first for this long.
const HTTPS_PREFERENCE_DURATION: Duration = Duration::from_secs(300);
/// A second QUIC connection that stalls within this time of another causes a fallback to HTTPS. One
/// alone suggests a dead node.
const STALL_WINDOW: Duration = Duration::from_secs(60);
/// A target that lost a race or failed is tried last for this long, whatever the hints say.
const SUSPICION_DURATION: Duration = Duration::from_secs(5);
/// A connection is closed after one to two of these periods without a call.
const IDLE_PERIOD: Duration = Duration::from_secs(30);
/// Added to 9/8 of the known round-trip time to give the delay before a second handshake. It
/// covers the repair of a lost datagram of the first one (journal/decisions/dead-nodes.md).
const FIRST_HEDGE_MARGIN: Duration = Duration::from_millis(55);
/// Added to twice the known round-trip time to give the delay before each further one. It is also
/// the least delay, because a busy node may be slow to answer.
const HANDSHAKE_HEDGE_MARGIN: Duration = Duration::from_millis(200);
/// Limits the needless hedges of a call whose timeout is very short.
pub(super) const MIN_HEDGE_MARGIN: Duration = Duration::from_millis(50);
/// A subscription never releases its stream, and a node allows 64 streams per connection.
const MAX_SUBSCRIPTIONS_PER_CONNECTION: usize = 32;
const HINTS_TIMEOUT: Duration = Duration::from_secs(30);

/// The least mean `retry_after` of a refused connection. It triples with each further refusal.
const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(200);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(9);

/// One way to reach one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Target {
    pub endpoint_index: usize,
    pub is_https: bool,
}

pub(super) type SharedConnection = Arc<dyn Connection>;
type Handshake = BoxFuture<'static, Result<SharedConnection>>;

pub(super) struct ConnectionPool {
    pub runtime: Handle,
    pub counters: Arc<ByteCounters>,
    pub storage_progress_count: std::sync::atomic::AtomicU64,
    /// Changes at each `close_connections`, which fails the calls in progress.
    pub generation: watch::Sender<u64>,
    endpoints: Vec<String>,
    protocol: Protocol,
    roots: Arc<RootCertStore>,
    post_quantum: bool,
    options: TransportOptions,
    state: Mutex<PoolState>,
    /// Locked after `state`.
    memory: Mutex<ClusterMemory>,
}

#[derive(Default)]
struct PoolState {
    connections: HashMap<Target, PooledConnection>,
    /// Shared by concurrent calls, and abandoned when the last of them stops waiting.
    handshakes: HashMap<Target, WeakShared<Handshake>>,
    /// The endpoint that answered last comes first. The initial order is random, which spreads
    /// devices over the nodes, also when one has failed.
    endpoint_order: Vec<usize>,
    leader_switches: LeaderSwitches,
    suspicion_times: HashMap<Target, Instant>,
    https_fallback_time: Option<Instant>,
    stall_time: Option<Instant>,
    /// The address of each target, or of its proxy, that answered last.
    addresses: HashMap<Target, SocketAddr>,
    /// Until when no handshake is started, and the delay that led to it.
    refusal: Option<(Instant, Duration)>,
}

struct PooledConnection {
    connection: SharedConnection,
    was_used: bool,
    /// Each lives as long as its call.
    subscriptions: Vec<Weak<EncodedRequest>>,
}

/// Returns the longest wait beyond two round trips that leaves a hedge time within `timeout`.
pub(super) fn compute_max_hedge_margin(timeout: Duration) -> Duration {
    (timeout / 3).max(MIN_HEDGE_MARGIN)
}

impl ConnectionPool {
    pub fn new(config: &ClientConfig, options: TransportOptions, runtime: Handle) -> Result<Self> {
        let mut endpoint_order: Vec<_> = (0..config.endpoints.len()).collect();
        endpoint_order.shuffle(&mut rand::rng());
        let protocol = match config.protocol {
            Protocol::Auto if options.socket_factory.is_some() => Protocol::Quic,
            protocol => protocol,
        };
        Ok(Self {
            runtime,
            counters: Arc::default(),
            storage_progress_count: 0.into(),
            generation: watch::Sender::new(0),
            endpoints: config.endpoints.clone(),
            protocol,
            roots: parse_roots(&config.ca)
                .map_err(|cause| error!(InvalidArgument, "`ca` is invalid: {cause}"))?,
            post_quantum: config.post_quantum,
            options,
            state: Mutex::new(PoolState { endpoint_order, ..PoolState::default() }),
            memory: Mutex::new(ClusterMemory::new(
                &config.ca,
                &config.endpoints,
                Hints::parse_text(&config.hints)?,
            )),
        })
    }

    pub fn get_endpoint_count(&self) -> usize {
        self.endpoints.len()
    }

    pub fn lock_memory(&self) -> MutexGuard<'_, ClusterMemory> {
        self.memory.lock()
    }

    /// Returns the text of the hints of the first node that answers over HTTPS.
    pub async fn fetch_hints(self: Arc<Self>) -> Result<String> {
        let targets = (0..self.endpoints.len())
            .map(|endpoint_index| Target { endpoint_index, is_https: true });
        let fetch_hints = async {
            let (_, connection) =
                self.acquire_connection(targets.collect(), None, HINTS_TIMEOUT, |_, _| {}).await?;
            connection.fetch_hints().await
        };
        let result = tokio::time::timeout(HINTS_TIMEOUT, fetch_hints).await;
        result.map_err(|_| error!(Unavailable, "no hints arrived within {HINTS_TIMEOUT:?}"))?
    }

    pub fn close_connections(&self) {
        let mut state = self.state.lock();
        self.generation.send_modify(|generation| *generation += 1);
        state.connections.clear();
        state.handshakes.clear();
        state.leader_switches = LeaderSwitches::default();
        state.refusal = None;
    }

    /// Returns every target, in the order in which a call for `volume` should try them.
    pub fn order_targets(&self, volume: Option<&str>, is_bulk: bool) -> VecDeque<Target> {
        let mut state = self.state.lock();
        state.connections.retain(|_, pooled| !pooled.connection.is_closed());
        state.suspicion_times.retain(|_, time| time.elapsed() < SUSPICION_DURATION);
        state.https_fallback_time.take_if(|time| time.elapsed() > HTTPS_PREFERENCE_DURATION);
        let memory = self.memory.lock();
        let leaders = volume.map(|volume| memory.list_leaders(volume)).unwrap_or_default();
        let is_handshake_cheap =
            is_bulk || memory.get_rtt().is_some_and(|rtt| rtt < CHEAP_HANDSHAKE_RTT);

        let mut indexes = state.endpoint_order.clone();
        indexes.sort_by_key(|index| leaders.iter().take_while(|leader| *leader != index).count());
        let list_targets = |is_https| {
            indexes.iter().map(move |&endpoint_index| Target { endpoint_index, is_https })
        };
        let prefers_https = self.protocol == Protocol::Https || state.https_fallback_time.is_some();
        let mut targets: Vec<_> = list_targets(prefers_https).collect();
        if self.protocol == Protocol::Auto {
            // Two silent endpoints suggest a blocked protocol, so from there on both alternate.
            for (rank, target) in list_targets(!prefers_https).enumerate() {
                targets.insert((2 + 2 * rank).min(targets.len()), target);
            }
        }
        let first_target = targets[0];
        targets.sort_by_key(|target| {
            let is_preferred = is_handshake_cheap && !leaders.is_empty() && *target == first_target;
            let is_ready = is_preferred || state.connections.contains_key(target);
            (state.suspicion_times.contains_key(target), !is_ready)
        });
        targets.into()
    }

    /// Records that `winner` answered a call for `volume`, which was also tried on `attempted` targets.
    /// `leader_index` is the endpoint to which `winner` has forwarded the call, which is thus alive.
    pub fn record_answer(
        &self,
        volume: Option<&str>,
        winner: Target,
        leader_index: Option<usize>,
        attempted: &[Target],
    ) {
        let mut state = self.state.lock();
        state.endpoint_order.sort_by_key(|index| *index != winner.endpoint_index);
        let losers = attempted.iter().take_while(|target| **target != winner);
        let (mut has_quic_failed, mut has_https_failed) = (false, false);
        for &loser in losers {
            // The winner has only relayed the reply of this loser, whose connection works.
            if Some(loser.endpoint_index) == leader_index && state.connections.contains_key(&loser)
            {
                continue;
            }
            state.suspicion_times.insert(loser, Instant::now());
            has_quic_failed |= !loser.is_https;
            has_https_failed |= loser.is_https;
            // A hint outlives the suspicion, and a dead node would delay every later wake.
            if loser.endpoint_index != winner.endpoint_index
                && Some(loser.endpoint_index) != leader_index
            {
                self.memory.lock().demote_leader(loser.endpoint_index);
            }
        }
        if let Some(volume) = volume {
            self.memory.lock().record_answer(volume, winner.endpoint_index);
        }
        state.suspicion_times.remove(&winner);
        if winner.is_https && has_quic_failed {
            state.https_fallback_time = Some(Instant::now());
        } else if !winner.is_https && has_https_failed {
            state.https_fallback_time = None;
        }
    }

    /// Records that a QUIC connection fell silent after its handshake.
    pub fn record_stall(&self, target: Target) {
        let mut state = self.state.lock();
        state.suspicion_times.insert(target, Instant::now());
        let previous_time = state.stall_time.replace(Instant::now());
        if self.protocol == Protocol::Auto
            && previous_time.is_some_and(|time| time.elapsed() < STALL_WINDOW)
        {
            state.https_fallback_time = Some(Instant::now());
            state.connections.retain(|target, _| target.is_https);
        }
    }

    /// Makes later calls prefer other nodes to `target`, on either protocol.
    pub fn record_unavailable_node(&self, target: Target) {
        let mut state = self.state.lock();
        for is_https in [false, true] {
            state.suspicion_times.insert(Target { is_https, ..target }, Instant::now());
        }
        self.memory.lock().demote_leader(target.endpoint_index);
    }

    /// Removes a connection that has stopped responding. Its calls in progress continue.
    pub fn discard_connection(&self, target: Target) {
        let mut state = self.state.lock();
        state.connections.remove(&target);
        state.suspicion_times.insert(target, Instant::now());
    }

    /// Makes later calls start elsewhere than on `target`, for which a call has waited until its end.
    pub fn record_unanswered_call(&self, target: Target) {
        self.discard_connection(target);
        self.state.lock().endpoint_order.sort_by_key(|index| *index == target.endpoint_index);
        self.memory.lock().demote_leader(target.endpoint_index);
    }

    /// Records that `source` forwarded a call to `endpoint`. Ignores an `endpoint` that is not
    /// configured, so that no node can bypass a proxy. Returns its index.
    pub fn record_routing_hint(
        &self,
        source: Target,
        volume: &str,
        endpoint: &str,
    ) -> Option<usize> {
        let index = self.endpoints.iter().position(|candidate| candidate == endpoint)?;
        let mut state = self.state.lock();
        self.memory.lock().record_leader(volume, index);
        let leader = Target { endpoint_index: index, ..source };
        if !state.connections.contains_key(&leader) {
            state.leader_switches.record_forward(leader, Instant::now());
        }
        Some(index)
    }

    /// Switches to the leader of `volume`, if an earlier call was forwarded to it. Returns that leader
    /// if `request` is to go there in a first flight. Otherwise the handshake runs in the background.
    pub fn follow_leader(
        self: &Arc<Self>,
        volume: &str,
        request: &EncodedRequest,
    ) -> Option<Target> {
        let mut state = self.state.lock();
        let memory = self.memory.lock();
        let leader_index = *memory.list_leaders(volume).first()?;
        let (leader, attempt) = state.leader_switches.start_switch(leader_index, Instant::now())?;
        if attempt == SwitchAttempt::First
            && !leader.is_https
            && state.refusal.is_none()
            && !state.suspicion_times.contains_key(&leader)
            && self.get_first_flight_key(&memory).is_some()
            && request.fits_in_first_flight()
        {
            return Some(leader);
        }
        drop((memory, state));
        self.connect_in_background(leader);
        None
    }

    /// Returns the key to which the request in a first flight is encrypted, if one can be sent.
    fn get_first_flight_key(&self, memory: &ClusterMemory) -> Option<ServerKey> {
        // The key of a first flight is X25519 alone.
        let is_enabled = self.options.tuning.send_early_request && !self.post_quantum;
        memory.get_key().filter(|_| is_enabled)?.get_usable_key(SystemTime::now())
    }

    /// Calls keep using their connections until this one is in the pool.
    fn connect_in_background(self: &Arc<Self>, target: Target) {
        let mut generation = self.generation.subscribe();
        let pool = self.clone();
        let handshake = async move {
            tokio::time::sleep(BACKGROUND_HANDSHAKE_DELAY).await;
            pool.get_connection(target, None).await
        };
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                _ = generation.changed() => {}
                _ = handshake => {}
            }
        });
    }

    /// Names `target` in the message of `error`.
    pub fn add_target(&self, target: Target, error: Error) -> Error {
        let protocol = if target.is_https { "HTTPS" } else { "QUIC" };
        let endpoint = &self.endpoints[target.endpoint_index];
        Error { message: format!("{endpoint} ({protocol}): {}", error.message), ..error }
    }

    /// Connects to `targets` in order, starting the next when one fails or is slow. Returns the
    /// first connection, or an error when all have failed. `report_attempt` receives each target
    /// when it is started, and again with its error. A new connection may carry `request` in its
    /// first flight. `timeout` is the caller's, and only shortens the delays between the starts.
    pub async fn acquire_connection(
        self: &Arc<Self>,
        mut targets: VecDeque<Target>,
        request: Option<&Arc<EncodedRequest>>,
        timeout: Duration,
        report_attempt: impl Fn(Target, Option<&Error>),
    ) -> Result<(Target, SharedConnection)> {
        let (mut hedge_delay, later_hedge_delay) = self.compute_hedge_delays(timeout);
        let mut handshakes = FuturesUnordered::new();
        let mut last_error = error!(Unavailable, "no endpoint remains to be tried");
        loop {
            if let Some(target) = targets.pop_front() {
                report_attempt(target, None);
                handshakes.push(
                    self.get_connection_for_request(target, request)
                        .map(move |result| (target, result)),
                );
            }
            tokio::select! {
                biased;
                finished = handshakes.next() => match finished {
                    Some((target, Ok(connection))) => return Ok((target, connection)),
                    // Trying the other nodes at once would multiply the load of an overloaded cluster.
                    Some((target, Err(error))) if error.kind == ErrorKind::Overloaded => {
                        return Err(self.add_target(target, error));
                    }
                    Some((target, Err(error))) => {
                        let error = self.add_target(target, error);
                        report_attempt(target, Some(&error));
                        // A refused version says more than a closed port.
                        if last_error.kind.is_transient() {
                            last_error = error;
                        }
                    }
                    None => return Err(last_error),
                },
                () = tokio::time::sleep(hedge_delay), if !targets.is_empty() => {
                    hedge_delay = later_hedge_delay;
                }
            }
        }
    }

    /// Returns the delay before a call's second handshake, and before each further one.
    fn compute_hedge_delays(&self, timeout: Duration) -> (Duration, Duration) {
        let default_delay = self.options.connect_hedge_delay;
        let was_refused = self.state.lock().refusal.is_some();
        let rtt = self.memory.lock().get_rtt();
        let max_delay = 2 * rtt.unwrap_or_default() + compute_max_hedge_margin(timeout);
        let (first_delay, later_delay) = match rtt {
            Some(rtt) => (rtt * 9 / 8 + FIRST_HEDGE_MARGIN, 2 * rtt + HANDSHAKE_HEDGE_MARGIN),
            None => (default_delay, default_delay.max(TransportOptions::DEFAULT_HEDGE_DELAY)),
        };
        match default_delay {
            // The node is alive, and a hedge would add to the overload.
            _ if was_refused => (2 * later_delay, later_delay),
            Duration::ZERO => (Duration::ZERO, later_delay.min(max_delay)),
            _ => {
                let first_delay = first_delay.max(HANDSHAKE_HEDGE_MARGIN.min(default_delay));
                (first_delay.min(max_delay), later_delay.min(max_delay))
            }
        }
    }

    /// If `error` is a refusal, adds a random `retry_after` to it. The retry goes to the same node,
    /// because another one would only forward it to the same leader.
    fn record_refusal(&self, target: Target, error: Error) -> Error {
        if error.kind != ErrorKind::Overloaded {
            return error;
        }
        let mut state = self.state.lock();
        let mean_delay = state
            .refusal
            .map_or(MIN_REFUSAL_DELAY, |(_, delay)| 3 * delay)
            .max(Duration::from_millis(error.retry_after_ms.unwrap_or(0).into()))
            .min(MAX_REFUSAL_DELAY);
        let delay = mean_delay.mul_f64(rand::random_range(0.8..1.2));
        state.refusal = Some((Instant::now() + delay, mean_delay));
        state.endpoint_order.sort_by_key(|index| *index != target.endpoint_index);
        Error::overloaded(error.message, delay + Duration::from_millis(1))
    }

    /// A connection leaves the pool with its last subscription, and lives on for its calls.
    async fn get_connection_for_request(
        self: &Arc<Self>,
        target: Target,
        request: Option<&Arc<EncodedRequest>>,
    ) -> Result<SharedConnection> {
        loop {
            let connection = self.get_connection(target, request.cloned()).await?;
            if !request.is_some_and(|request| request.is_subscription) {
                return Ok(connection);
            }
            let connections = &mut self.state.lock().connections;
            // Any number of calls may have waited for one handshake.
            if let Some(pooled) = connections.get_mut(&target)
                && Arc::ptr_eq(&pooled.connection, &connection)
            {
                pooled.subscriptions.retain(|request| request.strong_count() > 0);
                pooled.subscriptions.extend(request.map(Arc::downgrade));
                if pooled.subscriptions.len() == MAX_SUBSCRIPTIONS_PER_CONNECTION {
                    connections.remove(&target);
                }
                return Ok(connection);
            }
        }
    }

    fn get_connection(
        self: &Arc<Self>,
        target: Target,
        request: Option<Arc<EncodedRequest>>,
    ) -> Handshake {
        let mut state = self.state.lock();
        if let Some(pooled) = state.connections.get_mut(&target)
            && !pooled.connection.is_closed()
        {
            pooled.was_used = true;
            return std::future::ready(Ok(pooled.connection.clone())).boxed();
        }
        if let Some(handshake) = state.handshakes.get(&target).and_then(WeakShared::upgrade)
            && handshake.peek().is_none()
        {
            return handshake.boxed();
        }
        let generation = *self.generation.borrow();
        let handshake = self.clone().connect_target(target, request, generation).boxed().shared();
        state.handshakes.extend(handshake.downgrade().map(|weak| (target, weak)));
        handshake.boxed()
    }

    async fn connect_target(
        self: Arc<Self>,
        target: Target,
        request: Option<Arc<EncodedRequest>>,
        generation: u64,
    ) -> Result<SharedConnection> {
        let continues_wake = {
            let state = self.state.lock();
            state.leader_switches.is_started(target) && !state.connections.is_empty()
        };
        if let Some((retry_time, _)) = self.state.lock().refusal
            && let Some(delay) = retry_time.checked_duration_since(Instant::now())
        {
            return Err(Error::overloaded("a node has refused a connection recently", delay));
        }
        let result = self.run_handshake(target, request.as_deref(), continues_wake).await;
        let (address, connection) = result.map_err(|error| match error.kind {
            // The wake is admitted, and continues on its other connection.
            ErrorKind::Overloaded if continues_wake => error!(Unavailable, "{}", error.message),
            _ => self.record_refusal(target, error),
        })?;
        let connection = SharedConnection::from(connection);
        let mut state = self.state.lock();
        if *self.generation.borrow() == generation {
            state.refusal = None;
            state.addresses.insert(target, address);
            if state.leader_switches.finish_switch(target) {
                state.suspicion_times.remove(&target);
            }
            let mut memory = self.memory.lock();
            memory.record_rtt(connection.get_rtt());
            if let Some(key) = connection.get_server_key() {
                memory.record_key(DatedKey::new(key, SystemTime::now()));
            }
            let pooled = PooledConnection {
                connection: connection.clone(),
                was_used: true,
                subscriptions: Vec::new(),
            };
            state.connections.insert(target, pooled);
            tokio::spawn(close_when_idle(
                Arc::downgrade(&self),
                target,
                Arc::downgrade(&connection),
            ));
        }
        Ok(connection)
    }

    async fn run_handshake(
        &self,
        target: Target,
        request: Option<&EncodedRequest>,
        continues_wake: bool,
    ) -> Result<(SocketAddr, Box<dyn Connection>)> {
        let endpoint = &self.endpoints[target.endpoint_index];
        let tunnel = match target.is_https {
            true => Tunnel::find(&self.options.build_proxy_matcher(), endpoint)?,
            false => None,
        };
        let (previous_address, refusal_delay) = {
            let state = self.state.lock();
            (state.addresses.get(&target).copied(), state.refusal.map(|(_, delay)| delay))
        };
        // After the longest delay it competes with first attempts again, so that no device starves.
        let is_retry = refusal_delay.is_some_and(|delay| delay < MAX_REFUSAL_DELAY);
        // A request and its copies would be more datagrams for an overloaded node to discard.
        let request = request.filter(|_| refusal_delay.is_none());
        let (key, rtt) = {
            let memory = self.memory.lock();
            (self.get_first_flight_key(&memory), memory.get_rtt())
        };
        let next_hop = tunnel.as_ref().map_or(endpoint, |tunnel| &tunnel.proxy_endpoint);
        let addresses = resolve_endpoint(next_hop, previous_address).await?;
        let (tunnel, options) = (tunnel.as_ref(), &self.options);
        let connect = |address| async move {
            let (roots, counters) = (self.roots.clone(), self.counters.clone());
            if target.is_https {
                https::connect_https(address, tunnel, roots, self.post_quantum, counters).await
            } else {
                quic::connect_quic(
                    address,
                    roots,
                    self.post_quantum,
                    options,
                    counters,
                    quic::PreviousAttempts { rtt, is_retry, continues_wake },
                    key.zip(request),
                )
                .await
            }
        };
        race_addresses(addresses, rtt, connect).await
    }
}

/// Ends the keep-alive traffic of a connection that no call uses.
async fn close_when_idle(
    pool: Weak<ConnectionPool>,
    target: Target,
    connection: Weak<dyn Connection>,
) {
    loop {
        tokio::time::sleep(IDLE_PERIOD).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut state = pool.state.lock();
        let Some(pooled) = state.connections.get_mut(&target) else { return };
        if !Arc::downgrade(&pooled.connection).ptr_eq(&connection) {
            return;
        }
        let has_calls = connection.strong_count() > 1;
        if !std::mem::replace(&mut pooled.was_used, has_calls) && !has_calls {
            state.connections.remove(&target);
        }
    }
}

#[cfg(all(test, feature = "server"))]
#[path = "pool_tests.rs"]
mod tests;
