//! One call: fails over and hedges until a node sends a frame, then relays that node's reply.
//!
//! All frames that the caller sees come from one attempt.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, SinkExt, StreamExt, stream};
use lazypage_core::transport::{CallOptions, FrameStream};
use lazypage_core::wire::{Envelope, Frame, FrameDecoder, Request};
use lazypage_core::{Error, ErrorKind, Result, bail, error, locks::Mutex};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{EncodedRequest, ReplyEvent, ReplyEvents};
use super::pool::{
    ConnectionPool, MIN_HEDGE_MARGIN, SharedConnection, Target, compute_max_hedge_margin,
};

/// Frames that are decoded ahead of the caller.
const FRAME_QUEUE_LENGTH: usize = 8;
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// If more attempts of a call get no answer, the cause is probably the device's link.
const MAX_SUSPECTING_ATTEMPT_COUNT: u32 = 2;
/// A request that is unacknowledged for two round trips plus this is sent to another node.
const UNACKNOWLEDGED_MARGIN: Duration = Duration::from_millis(300);
/// The same, for a request that the node has received and not answered.
const UNANSWERED_MARGIN: Duration = Duration::from_secs(1);
/// A repetition starts from the beginning, so the progress of only this many failed attempts counts.
const MAX_EXTENSION_COUNT: u32 = 16;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// After `Done`, how long the end of the stream is awaited, which avoids cancelling the stream.
const END_OF_STREAM_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn start_call(
    pool: Arc<ConnectionPool>,
    envelope: Envelope,
    options: CallOptions,
) -> FrameStream {
    let (mut frame_sender, frames) = mpsc::channel(FRAME_QUEUE_LENGTH);
    let (mut result_sender, result) = oneshot::channel();
    let mut generation = pool.generation.subscribe();
    let volume = match &envelope.request {
        Request::Volume { volume, .. } => Some(volume.name.clone()),
        Request::Cluster(_) => None,
    };
    let may_change_state = envelope.request.may_change_state();
    let request = EncodedRequest::encode(envelope, &options).map(Arc::new);
    pool.runtime.clone().spawn(async move {
        let relay_reply = async {
            let call = Call::new(pool, volume, request?, options);
            let result = call.relay_reply(&mut frame_sender).await;
            // The error of one node says nothing about the copies of the request that others have.
            let is_repeated = may_change_state && call.state.lock().attempt_count > 1;
            result.map_err(|error| error.with_possible_effect(is_repeated))
        };
        let outcome = tokio::select! {
            biased;
            _ = generation.changed() => Err(error!(Unavailable, "the transport was disconnected")),
            () = result_sender.cancellation() => return,
            outcome = relay_reply => outcome,
        };
        let _ = result_sender.send(outcome);
    });
    // A reply is complete only if the task says so, not if its runtime has dropped it.
    let failure = result.map(|outcome| match outcome {
        Ok(outcome) => outcome.err(),
        Err(_) => Some(error!(Unavailable, "the transport's runtime has stopped")),
    });
    frames.map(Ok).chain(failure.map(stream::iter).flatten_stream().map(Err)).boxed()
}

struct Call {
    pool: Arc<ConnectionPool>,
    volume: Option<String>,
    request: Arc<EncodedRequest>,
    options: CallOptions,
    /// An attempt signals that another should start.
    stall_signal: Notify,
    state: Mutex<CallState>,
}

struct CallState {
    progress_time: Instant,
    /// The time for which failed attempts were making progress, and the number of those attempts.
    extension: Duration,
    extension_count: u32,
    /// The attempts of all rounds. Each may have sent the request, also in a failed handshake.
    attempt_count: u32,
    /// The targets tried in this round, in order.
    attempted_targets: Vec<Target>,
    /// The targets that have the request, on a connection that seems alive.
    active_targets: Vec<Target>,
    /// Each connection that has not acknowledged the request in time, with its received bytes then.
    silent_connections: Vec<(SharedConnection, u64)>,
    last_error: Option<Error>,
    /// The first target, until it fails or the call has an answer.
    awaited_target: Option<Target>,
    /// Whether the awaited target has reacted, and the call has not timed out since.
    has_reaction: bool,
}

fn has_endpoint(targets: &[Target], endpoint_index: usize) -> bool {
    targets.iter().any(|target| target.endpoint_index == endpoint_index)
}

/// Returns whether a node has refused the request, or its first write, with `Overloaded`.
fn is_overload_refusal(result: &Result<(Attempt, Frame)>) -> bool {
    matches!(result, Err(error) | Ok((_, Frame::Undecided { error, .. }))
        if error.kind == ErrorKind::Overloaded)
}

impl CallState {
    /// Returns whether every endpoint has had its turn, and if so makes all eligible again.
    fn start_round_if_exhausted(&mut self, endpoint_count: usize) -> bool {
        let is_exhausted =
            (0..endpoint_count).all(|index| has_endpoint(&self.attempted_targets, index));
        if is_exhausted {
            self.attempted_targets.clone_from(&self.active_targets);
        }
        is_exhausted
    }

    fn record_error(&mut self, target: Target, error: &Error) {
        self.awaited_target.take_if(|awaited| *awaited == target);
        if self.last_error.as_ref().is_none_or(|last_error| last_error.kind.is_transient()) {
            self.last_error = Some(error.clone());
        }
    }

    /// Call it when the call has an answer. The link then works, so a connection that is still silent
    /// has lost its node or its path. Closing it moves the replies in progress, which are never hedged.
    fn close_silent_connections(&mut self) {
        for (connection, received_bytes) in self.silent_connections.drain(..) {
            if connection.get_received_bytes() == received_bytes {
                connection.close_connection();
            }
        }
    }
}

/// The request on one connection.
struct Attempt {
    target: Target,
    connection: SharedConnection,
    events: ReplyEvents,
    decoder: FrameDecoder,
    is_uploaded: bool,
    has_partial_frame: bool,
    /// When the upload, the node's work or a frame last advanced.
    advance_time: Instant,
    /// The endpoint that a `Route` frame has named.
    leader_index: Option<usize>,
}

/// A call that times out or is cancelled before a hedge can answer must not leave the next one
/// to the same silent node.
impl Drop for Call {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        let Some(target) = state.awaited_target.filter(|_| !state.has_reaction) else { return };
        let min_silence =
            2 * self.pool.lock_memory().get_rtt().unwrap_or_default() + MIN_HEDGE_MARGIN;
        if state.attempt_count <= MAX_SUSPECTING_ATTEMPT_COUNT
            && state.progress_time.elapsed() >= min_silence.min(self.options.timeout)
        {
            self.pool.record_unanswered_call(target);
        }
    }
}

impl Call {
    fn new(
        pool: Arc<ConnectionPool>,
        volume: Option<String>,
        request: Arc<EncodedRequest>,
        options: CallOptions,
    ) -> Self {
        let state = CallState {
            progress_time: Instant::now(),
            extension: Duration::ZERO,
            extension_count: 0,
            attempt_count: 0,
            attempted_targets: Vec::new(),
            active_targets: Vec::new(),
            silent_connections: Vec::new(),
            last_error: None,
            awaited_target: None,
            has_reaction: false,
        };
        Self {
            pool,
            volume,
            request,
            options,
            stall_signal: Notify::new(),
            state: Mutex::new(state),
        }
    }

    async fn relay_reply(&self, frame_sender: &mut mpsc::Sender<Frame>) -> Result<()> {
        let (mut attempt, mut frame) = self.enforce_timeout(self.find_answer()).await?;
        loop {
            // A leader that is cut off from its peers replies so. It would hold the caller's retry
            // until that is hedged.
            if let Frame::Error(error) | Frame::Undecided { error, .. } = &frame
                && error.kind == ErrorKind::Unavailable
            {
                self.pool.record_unavailable_node(attempt.target);
            }
            match frame {
                Frame::Done => break,
                Frame::Error(error) => return Err(error),
                frame => {
                    frame_sender.send(frame).await.map_err(|_| error!(Unavailable, "cancelled"))?
                }
            }
            attempt.advance_time = Instant::now();
            let next_frame = self.enforce_timeout(self.read_frame(&mut attempt, false)).await;
            frame = next_frame.map_err(|error| self.pool.add_target(attempt.target, error))?;
        }
        let min_rtt = attempt.connection.get_min_rtt();
        self.pool.lock_memory().limit_rtt(min_rtt);
        if attempt.events.next().now_or_never().is_none() {
            tokio::spawn(
                async move { timeout(END_OF_STREAM_TIMEOUT, attempt.events.next()).await },
            );
        }
        Ok(())
    }

    /// Fails `operation` once it has made no progress for the call's timeout.
    async fn enforce_timeout<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        self.record_progress();
        let wait_for_timeout = async {
            loop {
                let elapsed = self.state.lock().progress_time.elapsed();
                match self.options.timeout.checked_sub(elapsed) {
                    Some(remaining) => sleep(remaining).await,
                    None => break,
                }
            }
        };
        tokio::select! {
            biased;
            result = operation => result,
            () = wait_for_timeout => {
                let timeout = self.options.timeout;
                let mut state = self.state.lock();
                state.has_reaction = false;
                Err(match state.last_error.take() {
                    Some(error) if !error.kind.is_transient() => error,
                    Some(error) => error!(Unavailable, "no reply within {timeout:?}; {}", error.message),
                    None => error!(Unavailable, "no reply within {timeout:?}"),
                })
            }
        }
    }

    fn record_progress(&self) {
        self.state.lock().progress_time = Instant::now();
    }

    fn record_reaction(&self, target: Target) {
        let mut state = self.state.lock();
        state.progress_time = Instant::now();
        state.has_reaction |= state.awaited_target == Some(target);
    }

    /// Excludes the `duration` for which a failed attempt was making progress from the timeout.
    fn extend_timeout(&self, duration: Duration) {
        let mut state = self.state.lock();
        if !duration.is_zero() && state.extension_count < MAX_EXTENSION_COUNT {
            state.extension += duration;
            state.extension_count += 1;
        }
    }

    /// Returns the first attempt that yields a frame other than a transient error, with that frame.
    async fn find_answer(&self) -> Result<(Attempt, Frame)> {
        let start_time = Instant::now();
        let has_timed_out = || {
            start_time.elapsed().saturating_sub(self.state.lock().extension) >= self.options.timeout
        };
        let mut attempts = FuturesUnordered::new();
        let mut acquisition = Some(self.acquire_connection(Duration::ZERO).boxed());
        let (mut retry_delay, mut is_overdue) = (MIN_RETRY_DELAY, false);
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => match result {
                    Err(Error { kind: ErrorKind::Unavailable, .. }) => {
                        // A failed attempt is not progress, or nodes that refuse every request
                        // would keep the call alive without end.
                        if has_timed_out() {
                            if attempts.is_empty() {
                                return result;
                            }
                            (acquisition, is_overdue) = (None, true);
                            continue;
                        }
                    }
                    // A refused hedge must not cancel an attempt that a node has admitted.
                    result if is_overload_refusal(&result) && !attempts.is_empty() => {
                        acquisition = None;
                        continue;
                    }
                    // Further hedges may follow, since the other attempts may be stalled.
                    Ok((_, Frame::Undecided { ref error, .. }))
                        if error.kind == ErrorKind::Unavailable && !attempts.is_empty() =>
                    {
                        self.request.forbid_first_flight();
                        if has_timed_out() {
                            (acquisition, is_overdue) = (None, true);
                        }
                    }
                    result => return result,
                },
                Some(result) = OptionFuture::from(acquisition.as_mut()) => {
                    acquisition = None;
                    match result {
                        Ok((target, connection)) => {
                            self.state.lock().active_targets.push(target);
                            attempts.push(self.run_attempt(target, connection));
                            continue;
                        }
                        Err(error) if error.kind != ErrorKind::Unavailable && attempts.is_empty() => return Err(error),
                        Err(error) if error.kind == ErrorKind::Overloaded => continue,
                        Err(_) => {}
                    }
                }
                () = self.stall_signal.notified() => {}
            }
            if !is_overdue && acquisition.is_none() && attempts.len() < MAX_CONCURRENT_ATTEMPTS {
                let mut delay = Duration::ZERO;
                if self.state.lock().start_round_if_exhausted(self.pool.get_endpoint_count()) {
                    delay = retry_delay.mul_f64(rand::random_range(0.5..1.0));
                    retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
                }
                acquisition = Some(self.acquire_connection(delay).boxed());
            }
        }
    }

    /// Skips endpoints that are working on the request, and prefers those that are not yet tried.
    async fn acquire_connection(&self, delay: Duration) -> Result<(Target, SharedConnection)> {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let mut targets = self.pool.order_targets(self.volume.as_deref(), self.options.is_bulk);
        if let Some(volume) = &self.volume
            && let Some(leader) = self.pool.follow_leader(volume, &self.request)
        {
            targets.make_contiguous().sort_by_key(|target| *target != leader);
        }
        {
            let state = self.state.lock();
            targets.retain(|target| !has_endpoint(&state.active_targets, target.endpoint_index));
            let was_tried =
                |target: &Target| has_endpoint(&state.attempted_targets, target.endpoint_index);
            targets.make_contiguous().sort_by_key(was_tried);
        }
        let report_attempt = |target, error: Option<&Error>| match error {
            Some(error) => self.state.lock().record_error(target, error),
            None => {
                let mut state = self.state.lock();
                if state.attempt_count == 0 {
                    state.awaited_target = Some(target);
                }
                state.attempt_count = state.attempt_count.saturating_add(1);
                state.attempted_targets.push(target);
            }
        };
        self.pool
            .acquire_connection(targets, Some(&self.request), self.options.timeout, report_attempt)
            .await
    }

    async fn run_attempt(
        &self,
        target: Target,
        connection: SharedConnection,
    ) -> Result<(Attempt, Frame)> {
        let events = connection.start_request(&self.request).fuse().boxed();
        let (decoder, start_time) = (FrameDecoder::default(), Instant::now());
        let mut attempt = Attempt {
            target,
            connection,
            events,
            decoder,
            is_uploaded: false,
            has_partial_frame: false,
            advance_time: start_time,
            leader_index: None,
        };
        let error = match self.read_frame(&mut attempt, !self.options.is_bulk).await {
            Ok(Frame::Error(error)) if error.kind.is_transient() => {
                // The cause may be a lease that another first flight of this call has taken.
                self.request.forbid_first_flight();
                error
            }
            Err(error) => error,
            Ok(frame) => {
                if !matches!(frame, Frame::Error(_)) {
                    attempt.connection.confirm_request(&self.request);
                }
                let mut state = self.state.lock();
                (state.last_error, state.awaited_target) = (None, None);
                state.close_silent_connections();
                state.active_targets.retain(|active| *active != target);
                self.pool.record_answer(
                    self.volume.as_deref(),
                    target,
                    attempt.leader_index,
                    &state.attempted_targets,
                );
                return Ok((attempt, frame));
            }
        };
        self.state.lock().active_targets.retain(|active| *active != target);
        self.extend_timeout(attempt.advance_time - start_time);
        let error = self.pool.add_target(target, error);
        self.state.lock().record_error(target, &error);
        Err(error)
    }

    /// Returns the next frame other than `Route` and `KeepAlive`. With `may_hedge`, signals once
    /// if the attempt stalls. A `KeepAlive` defers the timeout but not the hedge, since a node that
    /// is cut off from its peers still sends them. A `Progress` defers both.
    async fn read_frame(&self, attempt: &mut Attempt, mut may_hedge: bool) -> Result<Frame> {
        let mut received_bytes = attempt.connection.get_received_bytes();
        loop {
            while let Some(frame) = attempt.decoder.take_frame()? {
                attempt.has_partial_frame = false;
                match (frame, &self.volume) {
                    (Frame::Route { successor_hash: hash @ 1.., .. }, Some(volume)) => {
                        self.pool.lock_memory().record_successor(volume, hash);
                    }
                    (Frame::Route { endpoint, .. }, Some(volume)) => {
                        attempt.leader_index =
                            self.pool.record_routing_hint(attempt.target, volume, &endpoint);
                    }
                    (Frame::Route { .. } | Frame::KeepAlive, _) => {}
                    (Frame::Progress, _) => attempt.advance_time = Instant::now(),
                    (Frame::StorageProgress, _) => {
                        attempt.advance_time = Instant::now();
                        self.pool
                            .storage_progress_count
                            .fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                    }
                    (frame, _) => return Ok(frame),
                }
            }
            if std::mem::take(&mut attempt.has_partial_frame) {
                attempt.advance_time = Instant::now();
            }
            let margin = match attempt.is_uploaded {
                true => UNANSWERED_MARGIN,
                false => UNACKNOWLEDGED_MARGIN.min(compute_max_hedge_margin(self.options.timeout)),
            };
            let stall_time = attempt.advance_time + 2 * attempt.connection.get_rtt() + margin;
            let event = if may_hedge || !attempt.is_uploaded {
                let check_time =
                    stall_time.min(Instant::now() + self.options.timeout.min(margin) / 2);
                let check_time = if may_hedge {
                    check_time
                } else {
                    check_time.max(Instant::now() + margin / 2)
                };
                tokio::time::timeout_at(check_time, attempt.events.next()).await.ok()
            } else {
                Some(attempt.events.next().await)
            };
            match event {
                Some(None) => bail!(Unavailable, "the reply ended before its last frame"),
                Some(Some(Err(error))) => {
                    if attempt.connection.take_stall() {
                        self.pool.record_stall(attempt.target);
                    }
                    return Err(error);
                }
                Some(Some(Ok(event))) => {
                    self.record_reaction(attempt.target);
                    attempt.is_uploaded = true;
                    if let ReplyEvent::Data(data) = event {
                        attempt.decoder.push_bytes(&data);
                        attempt.has_partial_frame = true;
                    }
                }
                None => {
                    let previous_bytes = std::mem::replace(
                        &mut received_bytes,
                        attempt.connection.get_received_bytes(),
                    );
                    if !attempt.is_uploaded && received_bytes > previous_bytes {
                        self.record_reaction(attempt.target);
                        attempt.advance_time = Instant::now();
                    } else if may_hedge && Instant::now() >= stall_time {
                        may_hedge = false;
                        if !attempt.is_uploaded {
                            // A new connection to the same node may work, as after a NAT rebinding.
                            self.pool.discard_connection(attempt.target);
                            let mut state = self.state.lock();
                            state.active_targets.retain(|active| *active != attempt.target);
                            state
                                .silent_connections
                                .push((attempt.connection.clone(), received_bytes));
                        }
                        self.stall_signal.notify_one();
                    }
                }
            }
        }
    }
}
