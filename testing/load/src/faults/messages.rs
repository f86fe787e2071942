//! The transport of a simulated device: offline while it sleeps, and faulty on request.
//!
//! A late or duplicated request is sent through another connection, as a proxy that held it would,
//! so it can arrive after the device has slept, restarted or retried.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use lazypage_core::script::ConflictKind;
use lazypage_core::transport::{CallOptions, FrameStream, Interceptor, Transport};
use lazypage_core::wire::{Envelope, Frame};
use lazypage_core::{ErrorKind, Outcome, error};
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use tokio::runtime::Handle;

use crate::random::RandomStream;
use crate::results::Counters;

/// The longest time for which a request or reply is held.
const MAX_DELAY_S: f64 = 8.0;
const MIN_DELAY_S: f64 = 0.005;
const STRAY_CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The source of one device's message faults.
pub struct MessageFaults {
    /// The share of calls that get a fault, from 0 to 1.
    pub probability: f64,
    pub random: Mutex<RandomStream>,
    /// Carries late and duplicated requests.
    pub stray_transport: Arc<dyn Transport>,
    pub runtime: Handle,
    /// Set during the load.
    pub is_enabled: Arc<AtomicBool>,
}

/// What the transports of all processes of one device share.
pub struct CallState {
    pub faults: Option<MessageFaults>,
    /// Requests, faults and the outcomes of writes.
    pub counters: Mutex<Counters>,
}

impl CallState {
    fn count_outcome(&self, outcome: &Outcome) {
        let error = if let Outcome::Refused(error) = outcome { Some(error) } else { None };
        let conflict = error.and_then(|error| error.conflict.as_ref());
        if conflict.is_some_and(|conflict| conflict.kind == ConflictKind::EmptyBind) {
            // The write is skipped, so it is not among the commits either.
            return;
        }
        let mut counters = self.counters.lock();
        counters.write_attempt_count += 1;
        match error.map(|error| error.kind) {
            Some(ErrorKind::StaleSnapshot) => counters.stale_count += 1,
            Some(ErrorKind::Blocked) => counters.blocked_count += 1,
            Some(ErrorKind::Conflict) => counters.conflict_count += 1,
            _ => {}
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum MessageFault {
    LostRequest,
    /// The call fails, and the request arrives afterwards.
    LateRequest,
    DuplicatedRequest,
    /// The reply fails after this many frames.
    LostReply {
        frame_count: usize,
    },
    LateReply,
}

/// Wraps the transport of one process of a device. It starts offline.
pub struct DeviceTransport {
    inner: Arc<dyn Transport>,
    is_online: RwLock<bool>,
    calls: Arc<CallState>,
}

fn create_failure(reason: &'static str) -> FrameStream {
    stream::once(async move { Err(error!(Unavailable, "{reason}")) }).boxed()
}

impl DeviceTransport {
    /// Wraps `inner`.
    pub fn new(inner: Arc<dyn Transport>, calls: Arc<CallState>) -> Self {
        Self { inner, is_online: RwLock::new(false), calls }
    }

    /// Returns whether calls reach the network.
    pub fn is_online(&self) -> bool {
        *self.is_online.read()
    }

    /// While offline, every call fails at once, and the device holds no connection.
    pub fn set_online(&self, is_online: bool) {
        *self.is_online.write() = is_online;
        if !is_online {
            self.inner.disconnect();
        }
    }

    fn start_faulty_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let Some((faults, (fault, delay))) =
            self.calls.faults.as_ref().and_then(|faults| Some((faults, faults.draw_fault()?)))
        else {
            return self.inner.start_call(envelope, options);
        };
        self.calls.counters.lock().message_fault_count += 1;
        match fault {
            MessageFault::LostRequest => create_failure("the request was lost"),
            MessageFault::LateRequest => {
                faults.send_stray_request(envelope, delay);
                create_failure("the request was delayed")
            }
            MessageFault::DuplicatedRequest => {
                faults.send_stray_request(envelope.clone(), delay);
                self.inner.start_call(envelope, options)
            }
            MessageFault::LostReply { frame_count } => {
                // The failure replaces a frame, so the server has got as far as sending that one.
                let frames = self.inner.start_call(envelope, options).take(frame_count + 1);
                let frames = frames.enumerate().filter_map(move |(index, frame)| {
                    std::future::ready((index < frame_count).then_some(frame))
                });
                frames.chain(create_failure("the reply was lost")).boxed()
            }
            MessageFault::LateReply => {
                self.delay_stream(delay, self.inner.start_call(envelope, options))
            }
        }
    }

    fn delay_stream(&self, delay: Duration, frames: FrameStream) -> FrameStream {
        self.inner.sleep(delay).map(|()| frames).flatten_stream().boxed()
    }
}

impl MessageFaults {
    fn draw_fault(&self) -> Option<(MessageFault, Duration)> {
        let mut random = self.random.lock();
        if !self.is_enabled.load(SeqCst) || !random.random_bool(self.probability) {
            return None;
        }
        let faults = [
            MessageFault::LostRequest,
            MessageFault::LateRequest,
            MessageFault::DuplicatedRequest,
            MessageFault::LostReply { frame_count: 0 },
            MessageFault::LostReply { frame_count: random.random_range(1..6) },
            MessageFault::LateReply,
        ];
        let delay_s = MIN_DELAY_S * (MAX_DELAY_S / MIN_DELAY_S).powf(random.random());
        Some((faults[random.random_range(0..faults.len())], Duration::from_secs_f64(delay_s)))
    }

    fn send_stray_request(&self, envelope: Envelope, delay: Duration) {
        let transport = self.stray_transport.clone();
        self.runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            let options = CallOptions { timeout: STRAY_CALL_TIMEOUT, ..CallOptions::default() };
            let frames = transport.start_call(envelope, options);
            let _ = tokio::time::timeout(STRAY_CALL_TIMEOUT, frames.count()).await;
        });
    }
}

impl Interceptor for DeviceTransport {
    fn get_inner(&self) -> &dyn Transport {
        &*self.inner
    }

    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        // The lock keeps a call from starting after `set_online` has disconnected.
        let is_online = self.is_online.read();
        if !*is_online {
            return create_failure("the device is offline");
        }
        self.calls.counters.lock().request_count += 1;
        let calls = self.calls.clone();
        let count_outcome = move |frame: &lazypage_core::Result<Frame>| {
            if let Ok(Frame::Outcome { outcome, .. }) = frame {
                calls.count_outcome(outcome);
            }
        };
        self.start_faulty_call(envelope, options).inspect(count_outcome).boxed()
    }
}
