//! A transport that records requests and loses requests or replies on command.

use std::sync::{Arc, Mutex};

use futures::{StreamExt, future::ready, stream};
use lazypage_core::{
    ErrorKind, Result, error,
    transport::{CallOptions, FrameStream, Interceptor, Transport},
    wire::{Envelope, Frame, Operation, Request},
};

/// What happens to a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    /// Neither the request nor any error arrives.
    BlackHole,
    /// The server handles the request, and the call fails with `Io`, which the
    /// client does not retry, after this many frames.
    CutAfter(usize),
    /// The reply stalls after this many frames.
    StallAfter(usize),
    /// The server handles the request, and the call fails with this kind instead of the reply.
    ReplaceReply(ErrorKind),
    /// The reply is complete, but reports each write as undecided, with `Io`.
    HideOutcomes,
    /// The call fails with `Overloaded` and this delay, without reaching the server.
    Defer(std::time::Duration),
}

/// Attempts of a request whose reply is hidden.
const MAX_ATTEMPT_COUNT: usize = 4;

type Policy = Box<dyn FnMut(&Operation) -> Fault + Send>;

pub struct Link {
    inner: Arc<dyn Transport>,
    policy: Mutex<Policy>,
    operations: Mutex<Vec<Operation>>,
}

impl Link {
    pub fn new(inner: Arc<dyn Transport>) -> Self {
        Self { inner, policy: Mutex::new(Box::new(|_| Fault::None)), operations: Mutex::default() }
    }

    pub fn set_policy(&self, policy: impl FnMut(&Operation) -> Fault + Send + 'static) {
        *self.policy.lock().unwrap() = Box::new(policy);
    }

    pub fn set_fault(&self, fault: Fault) {
        self.set_policy(move |_| fault);
    }

    /// Returns the requests since the last call.
    pub fn take_operations(&self) -> Vec<Operation> {
        std::mem::take(&mut self.operations.lock().unwrap())
    }
}

impl Interceptor for Link {
    fn get_inner(&self) -> &dyn Transport {
        &*self.inner
    }

    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let Request::Volume { operation, .. } = &envelope.request else {
            return self.inner.start_call(envelope, options);
        };
        self.operations.lock().unwrap().push(operation.clone());
        let fault = self.policy.lock().unwrap()(operation);
        if fault == Fault::BlackHole {
            return stream::pending().boxed();
        }
        let start_call = || self.inner.start_call(envelope.clone(), options.clone());
        let collect_reply =
            || collect_decided_reply(self.inner.clone(), envelope.clone(), options.clone());
        match fault {
            Fault::CutAfter(count) => {
                let frames =
                    stream::once(collect_reply()).flat_map(stream::iter).take(count.max(1));
                let frames = frames.skip(usize::from(count == 0));
                frames.chain(stream::iter([Err(error!(Io, "the link was cut"))])).boxed()
            }
            Fault::StallAfter(count) => {
                // The rest is read and dropped, since dropping the stream would cancel the call.
                let frames =
                    start_call().enumerate().filter(move |(index, _)| ready(*index < count));
                frames.map(|(_, frame)| frame).chain(stream::pending()).boxed()
            }
            Fault::ReplaceReply(kind) => {
                let error = lazypage_core::Error::new(kind, "the reply was replaced");
                stream::once(collect_reply()).map(move |_| Err(error.clone())).boxed()
            }
            Fault::HideOutcomes => {
                let hide_outcome = |frame| match frame {
                    Ok(Frame::Outcome { id, .. }) => {
                        Ok(Frame::Undecided { id, error: error!(Io, "the outcome was hidden") })
                    }
                    frame => frame,
                };
                stream::once(collect_reply()).flat_map(stream::iter).map(hide_outcome).boxed()
            }
            Fault::Defer(delay) => {
                stream::iter([Err(lazypage_core::Error::overloaded("deferred", delay))]).boxed()
            }
            Fault::None | Fault::BlackHole => start_call(),
        }
    }
}

/// Returns the whole reply. A leader can move at any time, and the client cannot repeat a request
/// whose `Unavailable` it does not see, so this repeats it.
async fn collect_decided_reply(
    transport: Arc<dyn Transport>,
    envelope: Envelope,
    options: CallOptions,
) -> Vec<Result<Frame>> {
    let is_unavailable = |frame: &Result<Frame>| match frame {
        Ok(Frame::Undecided { error, .. }) | Err(error) => error.kind == ErrorKind::Unavailable,
        Ok(_) => false,
    };
    let mut frames = Vec::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        frames = transport.start_call(envelope.clone(), options.clone()).collect().await;
        if !frames.iter().any(is_unavailable) {
            break;
        }
    }
    frames
}
