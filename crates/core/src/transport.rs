//! The interface between the client and the network. It names no async runtime.

use std::time::Duration;

use futures::{future::BoxFuture, stream::BoxStream};

use crate::{
    Result,
    wire::{Envelope, Frame},
};

/// The reply to one request. Dropping it cancels the call.
///
/// It ends without an error only if the reply is complete. [`Frame::Done`], [`Frame::Error`],
/// [`Frame::Route`], [`Frame::KeepAlive`], [`Frame::Progress`] and [`Frame::StorageProgress`] are
/// handled by the transport and never yielded.
pub type FrameStream = BoxStream<'static, Result<Frame>>;

/// How to make one call.
#[derive(Clone, Debug, Default)]
pub struct CallOptions {
    /// The call fails with `Unavailable` after this long without progress.
    pub timeout: Duration,
    /// A large transfer or long wait: never hedged, and sent after other calls' bytes.
    pub is_bulk: bool,
    /// How much of the reply the caller will wait for, if that may exceed 3 KB. A node sends a new
    /// connection at most three times what it has received, so the first request is then repeated.
    pub expected_reply_bytes: u32,
}

impl CallOptions {
    /// Returns the options of an interactive call with a short reply.
    pub const fn new(timeout: Duration) -> Self {
        Self { timeout, is_bulk: false, expected_reply_bytes: 0 }
    }
}

/// Totals since the transport was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCounters {
    pub bytes_down: u64,
    pub bytes_up: u64,
    pub round_trips: u64,
}

/// Carries requests to a cluster. Every request is idempotent, so it may be sent more than once.
pub trait Transport: Send + Sync {
    /// Starts a call at once, without waiting to be polled. Fails over until the first frame.
    fn start_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream;

    /// Completes after `duration`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    /// Closes all connections and fails their calls. The next call connects again.
    fn disconnect(&self);

    /// Returns the traffic so far.
    fn get_counters(&self) -> TrafficCounters;

    /// Counts the frames [`Frame::StorageProgress`] of all calls so far.
    fn count_storage_progress(&self) -> u64 {
        0
    }

    /// Returns the round-trip time without queueing, as of the latest connection, if it is known.
    fn get_round_trip_time(&self) -> Option<Duration> {
        None
    }

    /// Returns what makes the next connection faster, for [`Self::import_hints`] after a restart.
    /// The bytes hold no secret, and change about once a day.
    fn export_hints(&self) -> Vec<u8> {
        Vec::new()
    }

    /// Adopts a result of [`Self::export_hints`], unless it is invalid, outdated or from another
    /// cluster.
    fn import_hints(&self, _hints: &[u8]) {}
}

/// A wrapper that observes or alters the calls of another transport. It is a [`Transport`] whose
/// other methods are those of the inner one.
pub trait Interceptor: Send + Sync {
    /// Returns the wrapped transport.
    fn get_inner(&self) -> &dyn Transport;

    /// Replaces [`Transport::start_call`].
    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream;
}

impl<T: Interceptor> Transport for T {
    fn start_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        self.intercept_call(envelope, options)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.get_inner().sleep(duration)
    }

    fn disconnect(&self) {
        self.get_inner().disconnect();
    }

    fn get_counters(&self) -> TrafficCounters {
        self.get_inner().get_counters()
    }

    fn get_round_trip_time(&self) -> Option<Duration> {
        self.get_inner().get_round_trip_time()
    }

    fn export_hints(&self) -> Vec<u8> {
        self.get_inner().export_hints()
    }

    fn import_hints(&self, hints: &[u8]) {
        self.get_inner().import_hints(hints);
    }
}
