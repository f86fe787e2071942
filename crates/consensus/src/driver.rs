//! The one loop that runs a host's engine: it waits for events, and performs the engine's I/O.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::applied::LoadedState;
use crate::engine::{Engine, SnapshotLoad};
use crate::entry::Snapshot;
use crate::inbox::Inbox;
use crate::message::{Message, decode_batch, encode_batch};
use crate::shared::SharedReplica;
use crate::state_transfer::StateRequest;
use crate::wal::Wal;
use crate::{BoxError, Error, HostConfig, Network, NodeId};

/// The number of heartbeat intervals after which a replica without its snapshot asks its peers.
const STATE_TRANSFER_DELAY_INTERVALS: u32 = 20;

#[derive(Clone, Copy)]
enum Lane {
    Main,
    Heartbeat,
}

enum Completion {
    /// The replies from a peer, or `None` if the call failed.
    Send(NodeId, Lane, Option<Vec<Message>>),
    Load(Arc<SharedReplica>, Box<Snapshot>, Result<LoadedState, BoxError>),
}

/// Dropping it closes the inbox, which stops the replicas that were not yet started.
pub(crate) struct Driver {
    pub node_id: NodeId,
    pub config: HostConfig,
    pub wal: Arc<Wal>,
    pub inbox: Arc<Inbox>,
    pub network: Arc<dyn Network>,
    /// Loads snapshots.
    pub application_runtime: Handle,
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.inbox.close();
        self.wal.set_delayed(false);
    }
}

impl Driver {
    /// Runs until the log or a replica fails. Dropping the future stops all replicas.
    pub async fn run_engine(self) -> Result<Infallible, Error> {
        let (wal, inbox) = (self.wal.clone(), self.inbox.clone());
        let mut engine =
            Engine::new(self.node_id, self.config.heartbeat_interval, wal, inbox, Instant::now());
        let (mut operations, mut completions) = (FuturesUnordered::new(), Vec::new());
        let mut sync_state = self.wal.watch_sync_state();
        let mut timer = pin!(sleep_until(Instant::now()));
        loop {
            let synced_sequence = sync_state.borrow_and_update().get_synced_sequence()?;
            let now = Instant::now();
            engine.begin_step(now, synced_sequence);
            for completion in completions.drain(..) {
                match completion {
                    Completion::Send(target, Lane::Heartbeat, replies) => {
                        engine.handle_heartbeat_result(target, replies)?;
                    }
                    Completion::Send(target, Lane::Main, replies) => {
                        engine.handle_send_result(target, replies)?;
                    }
                    Completion::Load(shared, snapshot, result) => {
                        engine.handle_loaded_snapshot(&shared, *snapshot, result);
                    }
                }
            }
            self.inbox.take_events().into_iter().try_for_each(|it| engine.handle_event(it))?;
            let effects = engine.run_step()?;
            operations.extend(
                effects.batches.into_iter().map(|it| self.send_batch(it.0, Lane::Main, &it.1)),
            );
            operations.extend(
                effects
                    .heartbeat_batches
                    .into_iter()
                    .map(|it| self.send_batch(it.0, Lane::Heartbeat, &it.1)),
            );
            operations.extend(effects.loads.into_iter().map(|it| self.load_snapshot(it)));

            let deadline = engine.get_deadline();
            if deadline > now && deadline != timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            let (mut wakeup, mut sync) =
                (pin!(self.inbox.wakeup.notified()), pin!(sync_state.changed()));
            let (mut is_ready, mut has_yielded) = (deadline <= now, false);
            poll_fn(|context| {
                while let Poll::Ready(Some(completion)) = operations.poll_next_unpin(context) {
                    completions.push(completion);
                }
                is_ready = is_ready
                    || !completions.is_empty()
                    || wakeup.poll_unpin(context).is_ready()
                    || sync.poll_unpin(context).is_ready()
                    || timer.poll_unpin(context).is_ready();
                // The log's writer and the connections share this thread, and run between steps.
                match (is_ready, std::mem::replace(&mut has_yielded, true)) {
                    (true, true) => return Poll::Ready(()),
                    (true, false) => context.waker().wake_by_ref(),
                    (false, _) => {}
                }
                Poll::Pending
            })
            .await;
        }
    }

    fn send_batch(
        &self,
        target: NodeId,
        lane: Lane,
        messages: &[Message],
    ) -> BoxFuture<'static, Completion> {
        let (network, batch) = (self.network.clone(), encode_batch(self.node_id, messages));
        let duration = self.config.get_transfer_timeout(batch.len());
        Box::pin(async move {
            let call = match lane {
                Lane::Main => network.send_request(target, batch.into()),
                Lane::Heartbeat => network.send_urgent_request(target, batch.into()),
            };
            let result = timeout(duration, call).await;
            let response = result.ok().and_then(Result::ok).and_then(|it| decode_batch(&it).ok());
            let replies = response.filter(|(sender, _)| *sender == target);
            Completion::Send(target, lane, replies.map(|(_, replies)| replies))
        })
    }

    fn load_snapshot(
        &self,
        SnapshotLoad { shared, snapshot, is_start }: SnapshotLoad,
    ) -> BoxFuture<'static, Completion> {
        let runtime = self.application_runtime.clone();
        let (network, config) = (self.network.clone(), self.config.clone());
        let (term, mut peers) = self.wal.read_group(shared.group_id, |log| {
            let peers = log.get_upper_bound().map(|bound| bound.membership.configuration.nodes);
            (log.state.vote.map_or(0, |vote| vote.term), peers.unwrap_or_default())
        });
        // A running replica's log must match the snapshot that its leader offers.
        peers.retain(|node_id| is_start && *node_id != self.node_id);
        let request = StateRequest {
            group_id: shared.group_id,
            term,
            min_log_id: snapshot.log_id,
            continuation: None,
        };
        Box::pin(async move {
            let load_own = shared.applied.load_snapshot(snapshot.clone(), &runtime);
            let load_from_peer = || async {
                peers.first()?;
                sleep(config.heartbeat_interval * STATE_TRANSFER_DELAY_INTERVALS).await;
                let state = request.fetch_state(&*network, &config, peers.clone()).await?;
                shared.applied.load_snapshot(state, &runtime).await.ok()
            };
            let load = async {
                let mut load_own = pin!(load_own);
                // A peer refuses while it sends another large state.
                while !peers.is_empty() {
                    match select(&mut load_own, pin!(load_from_peer())).await {
                        Either::Left((Ok(loaded), _)) | Either::Right((Some(loaded), _)) => {
                            return Ok(loaded);
                        }
                        Either::Left((Err(error), load_from_peer)) => {
                            return load_from_peer.await.ok_or(error);
                        }
                        Either::Right((None, _)) => {}
                    }
                }
                load_own.await
            };
            let result = tokio::select! {
                biased;
                () = shared.wait_until_stopped() => Err(Error::Stopped.into()),
                result = load => result,
            };
            Completion::Load(shared, Box::new(snapshot), result)
        })
    }
}
