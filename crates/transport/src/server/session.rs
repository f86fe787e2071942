//! What a server remembers about one device connection.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lazypage_core::wire::{Frame, FrameDecoder, RequestDictionary, read_envelope_token};
use lazypage_core::{Result, error};

use super::DeviceRequest;
use crate::quic::{FLAG_KEEP, FLAG_SHORTENED};
use crate::token::{Claims, MAX_TOKEN_BYTES};

#[derive(Debug, Default)]
pub(super) struct Session {
    is_served: AtomicBool,
    /// Set once, so that a request in flight can never get another token than its client meant.
    kept: OnceLock<(String, RequestDictionary)>,
    pub stall_monitor: OnceLock<Arc<super::stall_monitor::StallMonitor>>,
}

impl Session {
    /// Whether a request has got more than an error. A refused wake stays a new one when it retries.
    pub fn is_served(&self) -> bool {
        self.is_served.load(Relaxed)
    }

    pub fn mark_served(&self) {
        self.is_served.store(true, Relaxed);
    }

    /// Returns `bytes`. The connection is closed if the client does not read them in time.
    pub fn track_delivery(&self, bytes: Bytes) -> Bytes {
        match self.stall_monitor.get() {
            Some(monitor) => monitor.track_frames(bytes),
            None => bytes,
        }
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
                self.mark_served();
            }
        }
    }

    /// Decodes `encoded`, and keeps or restores its token and dictionary as `flags` ask. Decoding
    /// can take much memory, so `verify_token` must pass first.
    pub fn decode_request(
        &self,
        flags: u8,
        encoded: Bytes,
        verify_token: impl Fn(&str) -> Result<Arc<Claims>>,
    ) -> Result<DeviceRequest> {
        if flags & FLAG_SHORTENED != 0 {
            let (token, dictionary) = (self.kept.get())
                .ok_or_else(|| error!(Unavailable, "this connection has no kept request"))?;
            let claims = verify_token(token)?;
            let mut request = DeviceRequest::decode(dictionary.expand_request(&encoded)?, claims)?;
            request.envelope.token.clone_from(token);
            return Ok(request);
        }
        let token = read_envelope_token(&encoded)?;
        let claims = verify_token(token)?;
        if flags & FLAG_KEEP != 0 && token.len() <= MAX_TOKEN_BYTES {
            let _ = self.kept.set((token.to_owned(), RequestDictionary::new(&encoded)?));
        }
        DeviceRequest::decode(encoded, claims)
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::{Access, ErrorKind};

    use super::*;

    /// Envelopes with the token `t`: one that is not valid zstd, and one that is not a request.
    const INVALID_COMPRESSION: &[u8] = b"\x01t\x01\xff";
    const INVALID_REQUEST: &[u8] = b"\x01t\x00\xff";

    fn get_error_kind(
        session: &Session,
        flags: u8,
        envelope: &'static [u8],
        is_token_valid: bool,
    ) -> ErrorKind {
        let verify_token = |token: &str| {
            assert_eq!(token, "t");
            let claims = Claims::new("device", Vec::new(), Access::Read, 0);
            if is_token_valid {
                Ok(claims.into())
            } else {
                Err(error!(PermissionDenied, "invalid token"))
            }
        };
        session.decode_request(flags, envelope.into(), verify_token).err().unwrap().kind
    }

    fn assert_token_is_checked_first(session: &Session, flags: u8) {
        for envelope in [INVALID_COMPRESSION, INVALID_REQUEST] {
            assert_eq!(
                get_error_kind(session, flags, envelope, false),
                ErrorKind::PermissionDenied
            );
            assert_eq!(get_error_kind(session, flags, envelope, true), ErrorKind::InvalidArgument);
        }
    }

    #[test]
    fn token_is_checked_before_a_complete_request_is_decompressed_or_decoded() {
        assert_token_is_checked_first(&Session::default(), 0);
    }

    #[test]
    fn token_is_checked_before_a_kept_request_is_decompressed_or_decoded() {
        assert_token_is_checked_first(&Session::default(), FLAG_KEEP);
    }

    #[test]
    fn token_is_checked_before_a_shortened_request_is_decompressed_or_decoded() {
        let kept = ("t".to_owned(), RequestDictionary::new(INVALID_REQUEST).unwrap()).into();
        assert_token_is_checked_first(&Session { kept, ..Session::default() }, FLAG_SHORTENED);
    }
}
