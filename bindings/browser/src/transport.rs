//! HTTPS through `fetch`, in `js/requests.js`.
//!
//! A call tries each endpoint once, starting with the one that answered last, until it has
//! received a frame. An attempt that exceeds its share of the timeout can still supply the reply.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt};
use lazypage_core::transport::{CallOptions, FrameStream, TrafficCounters, Transport};
use lazypage_core::wire::{Envelope, Frame, FrameDecoder, PROTOCOL_VERSION, encode_envelope};
use lazypage_core::{Error, ErrorKind, Result, bail, error};
use parking_lot::Mutex;
use wasm_bindgen::prelude::*;

use crate::coroutine::wait_for_wakeup;
use crate::host::get_monotonic_time;

/// Each endpoint gets this share of a call's timeout.
const ATTEMPTS_PER_TIMEOUT: u32 = 3;

#[wasm_bindgen(raw_module = "../js/requests.js")]
extern "C" {
    #[wasm_bindgen(js_name = startRequest)]
    fn start_request(id: u32, url: &str, body: &[u8], timeout_ms: f64);
    #[wasm_bindgen(js_name = abortRequest)]
    fn abort_request(id: u32);
}

/// Bytes of a reply, or the cause of its end.
type ReplyEvent = Result<Vec<u8>, String>;

/// The module serves one replica, so it has one transport.
struct State {
    /// By request id. The client limits the size of each reply.
    senders: BTreeMap<u32, UnboundedSender<ReplyEvent>>,
    next_request_id: u32,
    counters: TrafficCounters,
    storage_progress_count: u64,
    preferred_index: usize,
    connection_error: Option<Error>,
}

static STATE: Mutex<State> = Mutex::new(State {
    senders: BTreeMap::new(),
    next_request_id: 0,
    counters: TrafficCounters { bytes_down: 0, bytes_up: 0, round_trips: 0 },
    storage_progress_count: 0,
    preferred_index: 0,
    connection_error: None,
});

fn send_event(id: u32, event: ReplyEvent) {
    if let Some(sender) = STATE.lock().senders.get(&id) {
        let _ = sender.unbounded_send(event);
    }
}

#[wasm_bindgen(js_name = receiveBytes)]
pub fn receive_bytes(id: u32, bytes: Vec<u8>) {
    STATE.lock().counters.bytes_down += bytes.len() as u64;
    send_event(id, Ok(bytes));
}

#[wasm_bindgen(js_name = receiveEnd)]
pub fn receive_end(id: u32, cause: String) {
    send_event(id, Err(cause));
}

/// Returns why the servers are unreachable, if no frame has arrived since the last failure.
pub fn get_connection_error() -> Option<Error> {
    STATE.lock().connection_error.clone()
}

/// One request. Dropping it aborts the request.
struct Attempt {
    id: u32,
    endpoint_index: usize,
    events: UnboundedReceiver<ReplyEvent>,
    decoder: FrameDecoder,
    /// When it counts as stalled, unless it has made progress.
    deadline: Duration,
}

impl Attempt {
    fn start(urls: &[String], endpoint_index: usize, body: &[u8], timeout: Duration) -> Self {
        let (sender, events) = unbounded();
        let mut state = STATE.lock();
        let id = state.next_request_id;
        state.next_request_id = id.wrapping_add(1);
        state.senders.insert(id, sender);
        state.counters.round_trips += 1;
        state.counters.bytes_up += body.len() as u64;
        start_request(id, &urls[endpoint_index], body, timeout.as_secs_f64() * 1000.0);
        let deadline = get_monotonic_time() + timeout;
        Self { id, endpoint_index, events, decoder: FrameDecoder::default(), deadline }
    }

    /// Returns its next frame other than `Route` and `KeepAlive`. Each error is `Unavailable`.
    fn poll_frame(&mut self, urls: &[String], context: &mut Context) -> Poll<Result<Frame>> {
        let url = &urls[self.endpoint_index];
        loop {
            // Bytes that are no frame come from something other than a node, such as a proxy.
            let frame = self.decoder.take_frame();
            match frame.map_err(|cause| describe_failure(url, &cause.to_string()))? {
                Some(Frame::Error(error)) if error.kind == ErrorKind::Unavailable => {
                    return Poll::Ready(Err(error));
                }
                Some(Frame::Route { .. } | Frame::KeepAlive) => {}
                Some(frame) => return Poll::Ready(Ok(frame)),
                None => match ready!(self.events.poll_next_unpin(context)) {
                    Some(Ok(bytes)) => self.decoder.push_bytes(&bytes),
                    cause => {
                        let cause = cause.and_then(Result::err).unwrap_or_default();
                        return Poll::Ready(Err(describe_failure(url, &cause)));
                    }
                },
            }
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        STATE.lock().senders.remove(&self.id);
        abort_request(self.id);
    }
}

struct Call {
    urls: Arc<[String]>,
    /// Absent once a frame has been returned, after which the call cannot fail over.
    body: Option<Vec<u8>>,
    attempt_timeout: Duration,
    remaining_attempt_count: usize,
    /// The number of endpoints that have answered with the HTTP status 404.
    not_found_count: usize,
    /// Absent after the end of the reply.
    attempt: Option<Attempt>,
    /// The earlier attempts that have timed out, until any attempt has a frame.
    overdue_attempts: Vec<Attempt>,
    timeout_count: u32,
}

impl Call {
    /// Makes the first overdue attempt that has a frame the current one, and returns that frame.
    fn take_overdue_frame(&mut self, context: &mut Context) -> Option<Frame> {
        for mut attempt in std::mem::take(&mut self.overdue_attempts) {
            match attempt.poll_frame(&self.urls, context) {
                Poll::Pending => self.overdue_attempts.push(attempt),
                Poll::Ready(Err(_)) => {}
                Poll::Ready(Ok(frame)) => {
                    self.attempt = Some(attempt);
                    return Some(frame);
                }
            }
        }
        None
    }

    /// Returns the next frame of the current attempt, or `None` at the end of the reply.
    fn poll_attempt(&mut self, context: &mut Context) -> Poll<Result<Option<Frame>>> {
        loop {
            let overdue_frame = self.take_overdue_frame(context);
            let Some(attempt) = &mut self.attempt else { return Poll::Ready(Ok(None)) };
            let frame = match overdue_frame {
                Some(frame) => frame,
                None => ready!(attempt.poll_frame(&self.urls, context))?,
            };
            self.overdue_attempts.clear();
            attempt.deadline = Duration::MAX;
            let mut state = STATE.lock();
            (state.preferred_index, state.connection_error) = (attempt.endpoint_index, None);
            return Poll::Ready(match frame {
                Frame::Progress => continue,
                Frame::StorageProgress => {
                    state.storage_progress_count += 1;
                    continue;
                }
                Frame::Done => Ok(None),
                Frame::Error(error) => Err(error),
                frame => Ok(Some(frame)),
            });
        }
    }

    /// Ends the current attempt, and makes the next call avoid its endpoint if it has failed. Returns
    /// it with the index of the next endpoint.
    fn end_attempt(&mut self, has_failed: bool) -> Option<(Attempt, usize)> {
        let attempt = self.attempt.take()?;
        let next_index = (attempt.endpoint_index + 1) % self.urls.len();
        let preferred_index = &mut STATE.lock().preferred_index;
        // A node that is cut off from its peers still sends `KeepAlive`, until the client gives up.
        if (has_failed || get_monotonic_time() > attempt.deadline)
            && *preferred_index == attempt.endpoint_index
        {
            *preferred_index = next_index;
        }
        Some((attempt, next_index))
    }
}

fn describe_failure(url: &str, cause: &str) -> Error {
    error!(Unavailable, "no answer from {url}: {cause}")
}

impl Stream for Call {
    type Item = Result<Frame>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let call = &mut *self;
        loop {
            let mut error = match ready!(call.poll_attempt(context)) {
                Ok(Some(frame)) => {
                    call.body = None;
                    return Poll::Ready(Some(Ok(frame)));
                }
                Err(error) if error.kind == ErrorKind::Unavailable => error,
                result => {
                    call.end_attempt(false);
                    return Poll::Ready(result.transpose());
                }
            };
            let is_timeout = error.message.ends_with(": timeout");
            call.remaining_attempt_count -= 1;
            call.timeout_count += u32::from(is_timeout);
            // With few endpoints, the overdue attempts still get the call's whole timeout.
            if is_timeout && call.timeout_count < ATTEMPTS_PER_TIMEOUT {
                call.remaining_attempt_count = call.remaining_attempt_count.max(1);
            }
            call.not_found_count += usize::from(error.message.ends_with(": HTTP status 404"));
            if call.not_found_count == call.urls.len() && call.timeout_count == 0 {
                let urls = call.urls.join(", ");
                error = error!(UnsupportedVersion, "none of {urls} serves this protocol version");
            }
            if is_timeout || call.remaining_attempt_count == 0 {
                STATE.lock().connection_error = Some(error.clone());
            }
            match (call.end_attempt(true), &call.body) {
                (Some((attempt, index)), Some(body)) if call.remaining_attempt_count > 0 => {
                    call.overdue_attempts.extend(is_timeout.then_some(attempt));
                    call.attempt =
                        Some(Attempt::start(&call.urls, index, body, call.attempt_timeout));
                }
                _ => {
                    call.overdue_attempts.clear();
                    return Poll::Ready(Some(Err(error)));
                }
            }
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.end_attempt(false);
    }
}

pub struct FetchTransport {
    urls: Arc<[String]>,
}

impl FetchTransport {
    pub fn new(endpoints: &[String]) -> Result<Self> {
        if endpoints.is_empty() {
            bail!(InvalidArgument, "`endpoints` must name at least one node");
        }
        let build_url = |endpoint: &String| {
            let scheme = if endpoint.contains("://") { "" } else { "https://" };
            format!("{scheme}{}/lazypage/v{PROTOCOL_VERSION}", endpoint.trim_end_matches('/'))
        };
        Ok(Self { urls: endpoints.iter().map(build_url).collect() })
    }
}

impl Transport for FetchTransport {
    fn start_call(&self, mut envelope: Envelope, options: CallOptions) -> FrameStream {
        envelope.request.defer_conditional_prefetch();
        let body = match encode_envelope(&envelope) {
            Ok(body) => body.to_vec(),
            Err(error) => return futures::stream::iter([Err(error)]).boxed(),
        };
        let (urls, endpoint_index) = (self.urls.clone(), STATE.lock().preferred_index);
        let attempt_timeout = options.timeout / ATTEMPTS_PER_TIMEOUT;
        let attempt = Some(Attempt::start(&urls, endpoint_index, &body, attempt_timeout));
        Call {
            remaining_attempt_count: urls.len(),
            urls,
            body: Some(body),
            attempt_timeout,
            not_found_count: 0,
            attempt,
            overdue_attempts: Vec::new(),
            timeout_count: 0,
        }
        .boxed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        wait_for_wakeup(duration);
        futures::future::ready(()).boxed()
    }

    /// The browser manages its connections.
    fn disconnect(&self) {}

    fn count_storage_progress(&self) -> u64 {
        STATE.lock().storage_progress_count
    }

    fn get_counters(&self) -> TrafficCounters {
        STATE.lock().counters
    }
}
