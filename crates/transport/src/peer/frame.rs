//! The frames of a peer connection: a 14-byte little-endian header (payload length `u32`, kind
//! `u8`, service `u8`, call id `u64`) and the payload. The TLS ALPN identifier carries the version.

use std::io;

use bytes::Bytes;

use super::MAX_PEER_MESSAGE_BYTES;

pub(super) const HEADER_BYTES: usize = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum FrameKind {
    /// Either direction: sent on an idle connection.
    KeepAlive = 0,
    /// Client: starts a call.
    Request = 1,
    /// Client: the reply is no longer needed.
    Cancel = 2,
    /// Client: the payload is the count (`u32`) of reply bytes consumed since the last credit.
    Credit = 3,
    /// Server: one message of a streamed reply.
    Message = 4,
    /// Server: the last message of a reply.
    LastMessage = 5,
    /// Server: the end of a reply, with no message.
    End = 6,
    /// Server: the reply is incomplete.
    Abort = 7,
    /// Server: the handler was not called; the payload is the reason.
    Refusal = 8,
}

const FRAME_KINDS: [FrameKind; 9] = {
    use FrameKind::*;
    [KeepAlive, Request, Cancel, Credit, Message, LastMessage, End, Abort, Refusal]
};

#[derive(Debug, PartialEq)]
pub(super) struct Frame {
    pub kind: FrameKind,
    /// Zero in all frames but requests.
    pub service: u8,
    pub call_id: u64,
    pub payload: Bytes,
}

impl Frame {
    pub fn new(kind: FrameKind, call_id: u64, payload: Bytes) -> Self {
        Self { kind, service: 0, call_id, payload }
    }

    /// The size on the wire, which is also what queues and flow control windows count.
    pub fn get_encoded_length(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    pub fn encode_header(&self) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        header[..4].copy_from_slice(&(self.payload.len() as u32).to_le_bytes());
        header[4] = self.kind as u8;
        header[5] = self.service;
        header[6..].copy_from_slice(&self.call_id.to_le_bytes());
        header
    }

    /// Returns the frame with an empty payload, and the length of the payload that follows.
    pub fn decode_header(header: [u8; HEADER_BYTES]) -> io::Result<(Self, usize)> {
        let [l0, l1, l2, l3, kind, service, call_id @ ..] = header;
        let payload_length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if payload_length > MAX_PEER_MESSAGE_BYTES {
            return Err(io::Error::other(format!(
                "payload length {payload_length} exceeds {MAX_PEER_MESSAGE_BYTES} bytes"
            )));
        }
        let kind = *FRAME_KINDS
            .get(usize::from(kind))
            .ok_or_else(|| io::Error::other(format!("unknown frame kind {kind}")))?;
        let call_id = u64::from_le_bytes(call_id);
        Ok((Self { kind, service, call_id, payload: Bytes::new() }, payload_length))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn accepted_header_encodes_to_the_same_bytes(
            length in prop_oneof![0u32..2000, (MAX_PEER_MESSAGE_BYTES as u32 + 1)..],
            kind in 0u8..16,
            mut header: [u8; HEADER_BYTES],
        ) {
            header[..4].copy_from_slice(&length.to_le_bytes());
            header[4] = kind;
            let decoded = Frame::decode_header(header);
            prop_assert_eq!(decoded.is_ok(), length < 2000 && kind < 9);
            if let Ok((mut frame, payload_length)) = decoded {
                frame.payload = vec![0; payload_length].into();
                prop_assert_eq!(frame.encode_header(), header);
            }
        }
    }
}
