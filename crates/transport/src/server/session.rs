//! What a server remembers about one device connection.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use lazypage_core::wire::{Frame, FrameDecoder, RequestDictionary, read_envelope_token};
use lazypage_core::{Result, error};

use super::DeviceRequest;
use crate::quic::{FLAG_KEEP, FLAG_SHORTENED};
use crate::token::MAX_TOKEN_BYTES;

#[derive(Debug, Default)]
pub(super) struct Session {
    is_served: AtomicBool,
    /// Set once, so that a request in flight can never get another token than its client meant.
    kept: OnceLock<(String, RequestDictionary)>,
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

    /// Decodes `encoded`, and keeps or restores its token and dictionary as `flags` ask. Decoding
    /// can take much memory, so `check_token` must pass first.
    pub fn decode_request(
        &self,
        flags: u8,
        encoded: Bytes,
        check_token: impl Fn(&str) -> Result<()>,
    ) -> Result<DeviceRequest> {
        if flags & FLAG_SHORTENED != 0 {
            let (token, dictionary) = (self.kept.get())
                .ok_or_else(|| error!(Unavailable, "this connection has no kept request"))?;
            check_token(token)?;
            let mut request = DeviceRequest::decode(dictionary.expand_request(&encoded)?)?;
            request.envelope.token.clone_from(token);
            return Ok(request);
        }
        let token = read_envelope_token(&encoded)?;
        if flags & FLAG_KEEP != 0 && token.len() <= MAX_TOKEN_BYTES {
            let _ = self.kept.set((token.to_owned(), RequestDictionary::new(&encoded)?));
        }
        check_token(token)?;
        DeviceRequest::decode(encoded)
    }
}
