//! Calls that need no replica: volumes, raw pages, history, leases, import and export.
//!
//! None of them takes a lease. All block the calling thread.

mod backup;
mod export;
#[cfg(feature = "feed")]
pub mod feed;
mod history;
mod import;
#[cfg(feature = "sql")]
#[doc(hidden)]
pub mod math_indexes;
mod pages;
#[cfg(feature = "sql")]
mod remote;
mod restore_marker;
mod resume_file;
mod sqlite_file;
mod support;
mod transfer;
mod volumes;

use std::{sync::Arc, time::Duration};

use futures::{
    executor::{block_on, block_on_stream},
    future::{Either, select},
};
pub use import::ImportKind;
use lazypage_core::{
    Error, ErrorKind, Outcome, Result, SnapshotId, TransactionId, error,
    transport::{CallOptions, Transport},
    wire::{Envelope, Frame, Operation, Request, VolumeRef},
};
use lazypage_replica::Backoff;
pub use pages::ChangeSummary;
pub use sqlite_file::close_imported_files;
pub use transfer::Progress;

/// A repetition receives the same pages again, so only this many attempts restart the timeout.
const MAX_PARTIAL_REPLY_COUNT: u32 = 16;

/// A handle for stateless calls. Cloning it shares the transport.
#[derive(Clone)]
pub struct Admin {
    transport: Arc<dyn Transport>,
    token: String,
    timeout: Duration,
    /// If set, its token and token refresher replace `token`.
    client: Option<crate::Client>,
}

impl Admin {
    /// Creates a handle whose calls fail with `Unavailable` after `timeout` without progress.
    pub fn new(transport: Arc<dyn Transport>, token: String, timeout: Duration) -> Self {
        Self { transport, token, timeout, client: None }
    }

    pub(crate) fn from_client(client: &crate::Client) -> Self {
        let admin =
            Self::new(client.transport.clone(), client.get_token().to_string(), client.timeout);
        Self { client: Some(client.clone()), ..admin }
    }

    /// Sends `request` and returns its whole reply. A transient failure is retried with backoff
    /// until the timeout, which each frame of pages restarts; every request is idempotent.
    ///
    /// The error of a change has `may_be_applied`, unless the servers have refused every attempt.
    fn send_request(&self, request: Request, is_bulk: bool) -> Result<Vec<Frame>> {
        let (may_change_state, mut has_unanswered_attempt) = (request.may_change_state(), false);
        let result = self.repeat_request(request, is_bulk, |_, error| {
            // A node of release 0.4.0 can answer `Overloaded` in place of an outcome.
            has_unanswered_attempt |=
                error.may_be_applied || error.kind.is_transient() || error.kind.can_follow_effect();
            false
        });
        result.map_err(|it| it.with_possible_effect(may_change_state && has_unanswered_attempt))
    }

    /// Passes the frames and the error of each failed attempt to `accepts_failure`. If that returns true,
    /// the result is those frames and a `Frame::Error`.
    fn repeat_request(
        &self,
        request: Request,
        is_bulk: bool,
        mut accepts_failure: impl FnMut(&[Frame], &Error) -> bool,
    ) -> Result<Vec<Frame>> {
        let token = self.client.as_ref().map(|client| client.get_token().to_string());
        let mut envelope = Envelope { token: token.unwrap_or_else(|| self.token.clone()), request };
        let mut refreshing_client = self.client.as_ref();
        let mut deadline = self.transport.sleep(self.timeout);
        let (mut backoff, mut partial_reply_count) = (Backoff::default(), 0);
        loop {
            let options = CallOptions { is_bulk, ..CallOptions::new(self.timeout) };
            let frames = block_on_stream(self.transport.start_call(envelope.clone(), options));
            let mut has_pages = false;
            let frames = frames.inspect(|frame| {
                if matches!(frame, Ok(Frame::Pages(_)))
                    && partial_reply_count < MAX_PARTIAL_REPLY_COUNT
                {
                    (has_pages, deadline) = (true, self.transport.sleep(self.timeout));
                }
            });
            let mut reply = Vec::new();
            let result = (frames.map(|frame| frame.and_then(reject_undecided)))
                .try_for_each(|frame| frame.map(|frame| reply.push(frame)));
            partial_reply_count += u32::from(has_pages);
            let error: Error = match result {
                Ok(()) => return Ok(reply),
                Err(error) if accepts_failure(&reply, &error) => {
                    reply.push(Frame::Error(error));
                    return Ok(reply);
                }
                Err(error) if ErrorKind::is_transient(error.kind) => error,
                Err(error) if error.kind == ErrorKind::TokenExpired => {
                    match refreshing_client.take() {
                        Some(client) if client.refresh_token(&envelope.token)? => {
                            envelope.token = client.get_token().to_string();
                            continue;
                        }
                        _ => return Err(error),
                    }
                }
                Err(error) => return Err(error),
            };
            // This answer may follow an upload that took longer than the timeout.
            if error.kind == ErrorKind::Overloaded && backoff.get_failure_count() == 0 {
                deadline = self.transport.sleep(self.timeout);
            }
            let delay = self.transport.sleep(backoff.choose_delay(&error, rand::random()));
            if let Either::Left(_) = block_on(select(&mut deadline, delay)) {
                return Err(error);
            }
        }
    }

    fn send_operation(
        &self,
        volume: &VolumeRef,
        operation: Operation,
        is_bulk: bool,
    ) -> Result<Vec<Frame>> {
        lazypage_core::limits::check_name(&volume.name)?;
        self.send_request(Request::Volume { volume: volume.clone(), operation }, is_bulk)
    }

    /// Sends an operation that commits `transaction_id`, and returns the snapshot that it made.
    fn send_commit(
        &self,
        volume: &VolumeRef,
        transaction_id: TransactionId,
        operation: Operation,
        is_bulk: bool,
    ) -> Result<SnapshotId> {
        let read_outcome = |frames| {
            find_frame(frames, "Outcome", |frame| match frame {
                Frame::Outcome { outcome: Outcome::Committed { snapshot, .. }, .. } => {
                    Some(Ok(snapshot))
                }
                Frame::Outcome { outcome: Outcome::Unchanged { lsn, .. }, .. } => {
                    Some(self.get_snapshot(volume, Some(lsn)).map(|snapshot| snapshot.id))
                }
                Frame::Outcome { outcome: Outcome::Refused(error), .. } => Some(Err(error)),
                _ => None,
            })?
        };
        let result = self.send_operation(volume, operation, is_bulk).and_then(read_outcome);
        result.map_err(|error| error.with_transaction_id(transaction_id))
    }
}

fn reject_undecided(frame: Frame) -> Result<Frame> {
    match frame {
        Frame::Undecided { error, .. } => Err(error),
        frame => Ok(frame),
    }
}

fn find_frame<T>(
    frames: Vec<Frame>,
    frame_name: &str,
    select: impl FnMut(Frame) -> Option<T>,
) -> Result<T> {
    let selected = frames.into_iter().find_map(select);
    selected.ok_or_else(|| error!(Internal, "the reply lacks its {frame_name} frame"))
}

fn reference_by_name(name: &str) -> VolumeRef {
    VolumeRef { name: name.to_owned(), id: None }
}

fn generate_id_bytes() -> [u8; 16] {
    crate::Platform::generate_random_bytes(&crate::SystemPlatform::default())
}
