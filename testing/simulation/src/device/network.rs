//! The network between a device and the nodes. It delays, loses and duplicates requests, and cuts
//! replies. Like the real transport, it fails over until the first frame. It also replays first
//! flights to every node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
};
use lazypage_consensus::NodeId;
use lazypage_core::transport::{CallOptions, FrameStream, TrafficCounters, Transport};
use lazypage_core::wire::{
    Envelope, Exchange, Frame, FrameDecoder, Operation, Request, decode_envelope, encode_envelope,
};
use lazypage_core::{ErrorKind, Result, bail, error};
use lazypage_transport::server::{DeviceRequest, FrameSink, RequestContext, RequestHandler};
use parking_lot::Mutex;
use rand::{random_bool, random_range};
use tokio::runtime::Handle;
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Power;
use crate::world::World;

/// An attempt without a first frame is left running after this long, and another one starts.
const HEDGE_DELAY: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Longer than an outage, so that a duplicate may reach another leader, after its retries.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(15);
/// A node accepts a first flight for this long.
pub const MAX_REPLAY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    /// Of each message.
    pub max_delay: Duration,
    /// Of a request, and of the rest of a reply after each frame.
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// Until then the nodes are paused: requests wait in their sockets.
    pub resume_time: Option<Instant>,
}

#[derive(Clone)]
pub struct DeviceTransport {
    world: Arc<World>,
    runtime: Handle,
    /// Without it, this is the observer's transport, which has no faults.
    power: Option<Arc<Power>>,
    last_node_id: Arc<Mutex<NodeId>>,
}

fn find_exchange(envelope: &mut Envelope) -> Option<&mut Exchange> {
    match &mut envelope.request {
        Request::Volume { operation: Operation::Exchange(exchange), .. } => Some(exchange),
        _ => None,
    }
}

/// Returns an exchange as the real transport sends it in a first flight, if it may.
fn build_first_flight(mut envelope: Envelope) -> Option<Envelope> {
    let exchange =
        find_exchange(&mut envelope).filter(|it| it.ticket.is_none() && it.reserve.is_none())?;
    exchange.sync.iter_mut().for_each(|sync| sync.is_replayable = true);
    Some(envelope)
}

/// Passes a request to a node, if that runs. Dropping the receiver cancels the call.
fn deliver_request(world: &World, node_id: NodeId, encoded: Bytes) -> Receiver<Bytes> {
    let (sink, frames) = FrameSink::create_channel();
    if let Some(node) = world.get_node(node_id) {
        let mut envelope = decode_envelope(&encoded).expect("a valid request");
        find_exchange(&mut envelope).inspect(|it| world.lease_log.lock().record_request(it));
        let (remote_address, is_first_request) = (([127, 0, 0, 1], 0).into(), random_bool(0.2));
        let context = RequestContext { remote_address, is_first_request, rtt: None };
        let resume_time = world.device_conditions.lock().resume_time;
        tokio::spawn(async move {
            let serve_request = async {
                OptionFuture::from(resume_time.map(sleep_until)).await;
                match node.server.verify_token(&envelope.token) {
                    Ok(claims) => {
                        let request = DeviceRequest { envelope, encoded, claims };
                        node.server.handle_request(request, context, sink).await
                    }
                    Err(error) => drop(sink.send_frame(&Frame::Error(error)).await),
                }
            };
            node.run_until_crash(serve_request).await
        });
    }
    frames
}

impl DeviceTransport {
    pub fn new(world: Arc<World>, power: Option<Arc<Power>>) -> Self {
        let last_node_id = Arc::new(Mutex::new(world.choose_node_id()));
        Self { world, runtime: Handle::current(), power, last_node_id }
    }

    fn get_conditions(&self) -> NetworkConditions {
        self.power.as_ref().map(|_| *self.world.device_conditions.lock()).unwrap_or_default()
    }

    fn take_step(&self) -> bool {
        self.power.as_ref().is_none_or(|power| power.take_step())
    }

    /// Waits for the delay of one message, and returns whether it arrives.
    async fn carry_message(&self) -> bool {
        let NetworkConditions { max_delay, loss_probability, .. } = self.get_conditions();
        sleep(random_range(Duration::ZERO..=max_delay)).await;
        let is_lost = random_bool(loss_probability);
        is_lost.then(|| self.world.count_event("lost_device_messages"));
        !is_lost
    }

    fn send_duplicate(&self, encoded: Bytes, node_id: NodeId, max_delay: Duration) {
        let world = self.world.clone();
        tokio::spawn(async move {
            let max_delay = if random_bool(0.5) { RETRY_DELAY } else { max_delay };
            sleep(random_range(Duration::ZERO..max_delay)).await;
            discard_reply(deliver_request(&world, node_id, encoded)).await;
        });
    }

    /// Relays one node's reply. Returns whether it is complete, or else has yielded nothing.
    async fn run_attempt(
        &self,
        mut envelope: Envelope,
        options: &CallOptions,
        output: &UnboundedSender<Result<Frame>>,
    ) -> Result<bool> {
        let encoded = encode_envelope(&envelope)?;
        let exchange = find_exchange(&mut envelope);
        let mut released_ids = exchange.map(|it| it.released_leases.clone()).unwrap_or_default();
        if !self.carry_message().await {
            return Ok(false);
        }
        if random_bool(self.get_conditions().duplication_probability) {
            self.world.count_event("duplicated_requests");
            self.send_duplicate(encoded.clone(), self.world.choose_node_id(), MAX_DUPLICATE_DELAY);
        }
        let mut reply = deliver_request(&self.world, *self.last_node_id.lock(), encoded);
        let (mut decoder, mut has_yielded) = (FrameDecoder::default(), false);
        let mut hedge_time = Instant::now() + HEDGE_DELAY;
        loop {
            let Some(frame) = decoder.take_frame()? else {
                let may_hedge = !has_yielded && !options.is_bulk;
                let time_limit =
                    if may_hedge { hedge_time - Instant::now() } else { options.timeout };
                match timeout(time_limit, reply.recv()).await {
                    Ok(Some(bytes)) if self.carry_message().await => decoder.push_bytes(&bytes),
                    _ => break,
                }
                continue;
            };
            if let Frame::Error(error) | Frame::Undecided { error, .. } = &frame
                && !error.kind.is_transient()
            {
                tracing::debug!(?frame, request = ?envelope.request, "a node returned an error");
            }
            match frame {
                Frame::Done => return Ok(true),
                Frame::Error(error) if error.kind == ErrorKind::Unavailable && !has_yielded => {
                    break;
                }
                Frame::Error(error) => return Err(error),
                Frame::Progress | Frame::StorageProgress => {
                    hedge_time = Instant::now() + HEDGE_DELAY
                }
                Frame::Route { .. } | Frame::KeepAlive => {}
                frame => {
                    has_yielded = true;
                    matches!(frame, Frame::Rows(_))
                        .then(|| self.world.count_event("early_results"));
                    if matches!(frame, Frame::Snapshot(_)) {
                        self.world.lease_log.lock().released_ids.extend(released_ids.drain(..));
                    }
                    if !self.take_step() || output.unbounded_send(Ok(frame)).is_err() {
                        break;
                    }
                }
            }
            if output.is_closed() {
                break;
            }
        }
        // The node may not learn that the device has left.
        if random_bool(0.5) {
            tokio::spawn(discard_reply(reply));
        }
        if has_yielded {
            bail!(Unavailable, "the reply was cut");
        }
        Ok(false)
    }

    async fn run_call(
        &self,
        envelope: Envelope,
        options: CallOptions,
        output: &UnboundedSender<Result<Frame>>,
    ) -> Result<()> {
        let deadline = Instant::now() + options.timeout;
        let is_first_call = self.power.is_some() && random_bool(0.2);
        if let Some(flight) = is_first_call.then(|| build_first_flight(envelope.clone())).flatten()
        {
            self.world.count_event("replayed_first_flights");
            for node_id in self.world.disks.keys() {
                self.send_duplicate(encode_envelope(&flight)?, *node_id, MAX_REPLAY_DELAY);
            }
            if self.run_attempt(flight, &options, output).await? {
                return Ok(());
            }
        }
        while !self.run_attempt(envelope.clone(), &options, output).await? {
            *self.last_node_id.lock() = self.world.choose_node_id();
            sleep(RETRY_DELAY).await;
            if Instant::now() >= deadline || output.is_closed() || !self.take_step() {
                bail!(Unavailable, "no node has answered");
            }
        }
        Ok(())
    }
}

async fn discard_reply(mut reply: Receiver<Bytes>) {
    let _ = timeout(MAX_DUPLICATE_DELAY, async { while reply.recv().await.is_some() {} }).await;
}

impl Transport for DeviceTransport {
    fn start_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let (output, frames) = unbounded();
        if !self.take_step() {
            return futures::stream::iter([Err(error!(Unavailable, "the device has crashed"))])
                .boxed();
        }
        let transport = self.clone();
        self.runtime.spawn(async move {
            if let Err(error) = transport.run_call(envelope, options, &output).await {
                let _ = output.unbounded_send(Err(error));
            }
        });
        frames.boxed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        sleep(duration).boxed()
    }

    fn disconnect(&self) {}

    fn get_counters(&self) -> TrafficCounters {
        TrafficCounters::default()
    }
}
