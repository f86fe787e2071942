//! What a server remembers about one device connection.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lazypage_core::wire::{Envelope, Frame, FrameDecoder};
use lazypage_core::{Result, error};

use crate::quic::{FLAG_KEEP_TOKEN, FLAG_TOKEN_OMITTED};
use crate::token::MAX_TOKEN_BYTES;

#[derive(Debug, Default)]
pub(super) struct Session {
    is_served: AtomicBool,
    /// Set once, so that a request in flight can never get another token than its client meant.
    token: OnceLock<String>,
}

impl Session {
    /// Whether a request has got more than an error. A refused wake stays a new one when it retries.
    pub fn is_served(&self) -> bool {
        self.is_served.load(Relaxed)
    }

    /// Notes the encoded `frames` of a reply.
    pub fn observe_frames(&self, frames: &[u8]) {
        if self.is_served() {
            return;
        }
        let mut decoder = FrameDecoder::default();
        decoder.push_bytes(frames);
        while let Ok(Some(frame)) = decoder.take_frame() {
            if !matches!(frame, Frame::Error(_) | Frame::KeepAlive | Frame::Route { .. }) {
                self.is_served.store(true, Relaxed);
            }
        }
    }

    /// Keeps the token of `envelope`, or puts the kept one into it, as `flags` ask.
    pub fn exchange_token(&self, flags: u8, envelope: &mut Envelope) -> Result<()> {
        if flags & FLAG_TOKEN_OMITTED != 0 {
            let token = (self.token.get())
                .ok_or_else(|| error!(Unavailable, "this connection has no token"))?;
            envelope.token.clone_from(token);
        } else if flags & FLAG_KEEP_TOKEN != 0 && envelope.token.len() <= MAX_TOKEN_BYTES {
            let _ = self.token.set(envelope.token.clone());
        }
        Ok(())
    }
}
