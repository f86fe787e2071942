//! HTTPS through synchronous `XMLHttpRequest`, since SQLite cannot wait for a promise.
//!
//! A call blocks the worker, and with it every tab's local reads. So when no endpoint is reachable,
//! the client's backoff uses up the call's timeout without waiting.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use lazypage_core::transport::{CallOptions, FrameStream, TrafficCounters, Transport};
use lazypage_core::wire::{Envelope, Frame, FrameDecoder, PROTOCOL_VERSION, encode_envelope};
use lazypage_core::{ErrorKind, Result, bail, error};
use parking_lot::Mutex;

use crate::host::{BrowserPlatform, block_thread, post_request};

/// The uplink that a request's timeout allows for.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 16_000.0;
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 4;

#[derive(Default)]
struct State {
    counters: TrafficCounters,
    /// The endpoint that answered last.
    endpoint_index: usize,
    /// A synchronous request reports no progress, so its timeout covers the whole reply. It doubles
    /// after each timeout, so that a large reply on a slow link arrives in the end.
    timeout_doubling_count: u32,
    /// The timeout of the last call, if no endpoint answered it.
    unreachable_timeout: Option<Duration>,
}

pub struct XhrTransport {
    urls: Vec<String>,
    platform: Arc<BrowserPlatform>,
    state: Mutex<State>,
}

impl XhrTransport {
    pub fn new(endpoints: &[String], platform: Arc<BrowserPlatform>) -> Result<Self> {
        if endpoints.is_empty() {
            bail!(InvalidArgument, "`endpoints` must name at least one node");
        }
        let build_url = |endpoint: &String| {
            let scheme = if endpoint.contains("://") { "" } else { "https://" };
            format!("{scheme}{}/lazypage/v{PROTOCOL_VERSION}", endpoint.trim_end_matches('/'))
        };
        Ok(Self {
            urls: endpoints.iter().map(build_url).collect(),
            platform,
            state: Mutex::default(),
        })
    }

    /// Tries each endpoint once, and returns the first reply that is not `Unavailable`.
    fn make_call(&self, envelope: &Envelope, timeout: Duration) -> Result<Vec<Result<Frame>>> {
        let body = encode_envelope(envelope)?;
        let mut state = self.state.lock();
        state.unreachable_timeout = None;
        let (mut server_error, mut network_error) = (None, None);
        for _ in 0..self.urls.len() {
            let url = &self.urls[state.endpoint_index];
            let timeout_s = timeout.as_secs_f64() / 3.0
                * f64::from(1 << state.timeout_doubling_count)
                + body.len() as f64 / MIN_UPLOAD_BYTES_PER_SECOND;
            state.counters.round_trips += 1;
            state.counters.bytes_up += body.len() as u64;
            match post_request(url, &body, timeout_s * 1000.0) {
                Ok(reply) => {
                    state.counters.bytes_down += reply.len() as u64;
                    state.timeout_doubling_count = 0;
                    let frames = decode_reply(&reply);
                    match &frames[..] {
                        [Err(error)] if error.kind == ErrorKind::Unavailable => {
                            server_error = Some(error.clone())
                        }
                        _ => return Ok(frames),
                    }
                }
                Err(cause) => {
                    let cause = cause.as_string().unwrap_or_default();
                    if cause == "HTTP status 404" {
                        bail!(UnsupportedVersion, "{url} does not serve this protocol version");
                    }
                    state.timeout_doubling_count = (state.timeout_doubling_count
                        + u32::from(cause == "timeout"))
                    .min(MAX_TIMEOUT_DOUBLING_COUNT);
                    network_error = Some(error!(Unavailable, "no answer from {url}: {cause}"));
                }
            }
            state.endpoint_index = (state.endpoint_index + 1) % self.urls.len();
        }
        state.unreachable_timeout = server_error.is_none().then_some(timeout);
        Err(server_error.or(network_error).expect("there is at least one endpoint"))
    }
}

/// Returns the frames that the client sees. A reply that is cut off ends with an error.
fn decode_reply(reply: &[u8]) -> Vec<Result<Frame>> {
    let mut decoder = FrameDecoder::default();
    decoder.push_bytes(reply);
    let mut frames = Vec::new();
    let error = loop {
        match decoder.take_frame() {
            Ok(Some(Frame::Done)) => return frames,
            Ok(Some(Frame::Route { .. } | Frame::KeepAlive | Frame::Progress)) => {}
            Ok(Some(Frame::Error(error))) | Err(error) => break error,
            Ok(Some(frame)) => frames.push(Ok(frame)),
            Ok(None) => {
                break error!(Unavailable, "the reply was cut off after {} bytes", reply.len());
            }
        }
    };
    frames.push(Err(error));
    frames
}

impl Transport for XhrTransport {
    fn start_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let frames =
            self.make_call(&envelope, options.timeout).unwrap_or_else(|error| vec![Err(error)]);
        futures::stream::iter(frames).boxed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match self.state.lock().unreachable_timeout {
            Some(timeout) => self.platform.skip_time(timeout),
            None => block_thread(duration.as_secs_f64() * 1000.0),
        }
        futures::future::ready(()).boxed()
    }

    /// The browser manages its connections.
    fn disconnect(&self) {}

    fn get_counters(&self) -> TrafficCounters {
        self.state.lock().counters
    }
}
