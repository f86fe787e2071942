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
/// [`Frame::Route`], [`Frame::KeepAlive`] and [`Frame::Progress`] are handled by the transport and
/// never yielded.
pub type FrameStream = BoxStream<'static, Result<Frame>>;

/// How to make one call.
#[derive(Clone, Debug, Default)]
pub struct CallOptions {
    /// The call fails with `Unavailable` after this long without progress.
    pub timeout: Duration,
    /// A large transfer or long wait: never hedged, and sent after other calls' bytes.
    pub is_bulk: bool,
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
}
