//! A transport that loses the rest of a reply on command.

use std::sync::Arc;

use futures::{StreamExt, stream};
use lazypage_core::{
    error,
    transport::{CallOptions, FrameStream, Interceptor, Transport},
    wire::Envelope,
};
use parking_lot::Mutex;

pub struct Link {
    pub inner: Arc<dyn Transport>,
    /// If set, the server handles each request, and the call fails after this many frames with
    /// `Io`, which the client does not retry.
    pub max_frame_count: Mutex<Option<usize>>,
}

impl Interceptor for Link {
    fn get_inner(&self) -> &dyn Transport {
        &*self.inner
    }

    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        tracing::trace!("request {:?}", envelope.request);
        let frames = (self.inner.start_call(envelope, options))
            .inspect(|frame| tracing::trace!("frame {:.400}", format!("{frame:?}")))
            .boxed();
        let Some(frame_count) = *self.max_frame_count.lock() else { return frames };
        let frames = stream::once(frames.collect::<Vec<_>>()).flat_map(stream::iter);
        frames.take(frame_count).chain(stream::iter([Err(error!(Io, "the link was cut"))])).boxed()
    }
}
