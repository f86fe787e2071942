//! A transport that loses the rest of a reply on command, and logs the rowids that scripts reserve.

use std::sync::Arc;

use futures::{StreamExt, stream};
use lazypage_core::{
    error,
    script::RowidSequence,
    transport::{CallOptions, FrameStream, Interceptor, Transport},
    wire::{Envelope, Operation, Request, StagedScript, WriteBody},
};
use parking_lot::Mutex;

use crate::workload::Workload;

fn find_rowid_sequence(body: &WriteBody) -> Option<RowidSequence> {
    match body {
        WriteBody::Script(script) => RowidSequence::from_script(script),
        WriteBody::StagedScript(staged) => {
            // The skeleton of a generated script is small, and therefore inline.
            let skeleton = StagedScript { parameter_positions: Vec::new(), ..staged.clone() };
            RowidSequence::from_script(&skeleton.assemble_script(Vec::new()).ok()?)
        }
        WriteBody::Pages(_) | WriteBody::Cancel(_) | WriteBody::CancelUndated { .. } => None,
    }
}

pub struct Link {
    pub inner: Arc<dyn Transport>,
    pub workload: Arc<Workload>,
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
        if let Request::Volume { operation: Operation::Exchange(exchange), .. } = &envelope.request
        {
            for write in &exchange.writes {
                if let Some(sequence) = find_rowid_sequence(&write.body) {
                    self.workload.log.lock().add_rowid_sequence(write.reference.id, sequence);
                }
            }
        }
        let frames = (self.inner.start_call(envelope, options))
            .inspect(|frame| tracing::trace!("frame {:.400}", format!("{frame:?}")))
            .boxed();
        let Some(frame_count) = *self.max_frame_count.lock() else { return frames };
        let frames = stream::once(frames.collect::<Vec<_>>()).flat_map(stream::iter);
        frames.take(frame_count).chain(stream::iter([Err(error!(Io, "the link was cut"))])).boxed()
    }
}
