//! Starts the calls that the device asks for, and passes their replies to it.

use std::task::{Context, Poll};

use futures::StreamExt;
use lazypage_core::{transport::CallOptions, wire::Frame};
use lazypage_replica::Call;

use super::Shared;
use crate::Client;

impl Shared {
    /// Starts every call that can start. Returns whether anything changed.
    pub(super) fn start_calls(&mut self, client: &Client) -> bool {
        let get_counts =
            |shared: &Self| (shared.get_progress_count(), shared.get_failure().map(|it| it.0));
        let (counts, stream_count) = (get_counts(self), self.streams.len());
        while let Some(call) = self.device.poll_call(&*client.platform, client.get_access()) {
            let volume = self.device.state.get_volume_ref();
            let Call { id, operation, is_bulk, expected_reply_bytes } = call;
            let options =
                CallOptions { timeout: client.get_call_timeout(), is_bulk, expected_reply_bytes };
            self.streams.push((id, client.start_call_with(volume, operation, options)));
        }
        let is_changed = self.streams.len() != stream_count || get_counts(self) != counts;
        self.apply_device_changes() || is_changed
    }

    /// Applies the frames that have arrived. Returns whether anything changed, in which case more
    /// may be waiting.
    pub(super) fn poll_calls(&mut self, context: &mut Context, client: &Client) -> bool {
        let mut is_changed = false;
        for (id, stream) in &mut self.streams {
            while self.device.has_call(*id)
                && let Poll::Ready(item) = stream.poll_next_unpin(context)
            {
                is_changed = true;
                let is_outcome = matches!(item, Some(Ok(Frame::Outcome { .. })));
                if matches!(item, Some(Ok(Frame::Rows(_)))) {
                    self.device.uses_early_rows = client.uses_early_rows() == Some(true);
                }
                match item.transpose() {
                    Ok(Some(frame)) => self.device.handle_frame(*id, frame),
                    end => self.device.handle_call_end(*id, end.map(drop), &*client.platform),
                }
                // The acknowledgement does not wait for the fsyncs of the move that follows it.
                if is_outcome && !self.device.has_undecided_write(*id) {
                    break;
                }
            }
        }
        self.apply_device_changes();
        is_changed
    }

    /// Cancels the calls that the device has ended, drops a view of an old snapshot, and delivers
    /// outcomes. Returns whether there were any.
    pub(super) fn apply_device_changes(&mut self) -> bool {
        self.streams.retain(|(id, _)| self.device.has_call(*id));
        self.drop_outdated_seen_view();
        let snapshot = self.device.state.get_snapshot();
        if self.cached_view.take_if(|view| Some(view.snapshot) != snapshot).is_some() {
            self.device.state.reclaim_space();
        }
        self.deliver_outcomes()
    }
}
