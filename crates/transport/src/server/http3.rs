//! The requests of `https.rs` over HTTP/3 (RFC 9114), for browsers.
//!
//! It shares the QUIC listener of devices. A browser's wake then saves TCP's round trip, and a lost
//! reply costs it none (journal/decisions/browser-http3.md).

use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use h3::qpack::{HeaderField, decode_stateless, encode_stateless};
use http_body_util::BodyExt;
use hyper::header::{self, HeaderValue};
use hyper::http::{request, uri::Authority};
use hyper::{Request, Response};
use lazypage_core::{Result, bail, error};
use quinn_proto::{VarInt, coding::Codec};

use super::RequestContext;
use super::https::{ResponseBody, route_request};
use super::request::{
    FRAME_QUEUE_LENGTH, RequestBuffer, RequestService, UPLOAD_TIMEOUT, build_upload_error,
};
use super::session::Session;
use crate::quic::{QuicStream, StreamInput};

const DATA_FRAME: u32 = 0;
const HEADERS_FRAME: u32 = 1;
const MAX_HEADER_BYTES: u64 = 16 << 10;
/// How long a browser remembers that a node serves HTTP/3: the default lease of a sleeping device.
const ALTERNATIVE_LIFETIME_S: u32 = 45 * 86_400;

/// Returns the value of `Alt-Svc` for `request`: HTTP/3 on the port that it was sent to, which is
/// that of the load balancer if there is one.
pub(super) fn build_alternative_service(request: &request::Parts) -> Option<HeaderValue> {
    let parse_host = || Authority::try_from(request.headers.get(header::HOST)?.as_bytes()).ok();
    let port = request.uri.authority().cloned().or_else(parse_host)?.port_u16().unwrap_or(443);
    format!("h3=\":{port}\"; ma={ALTERNATIVE_LIFETIME_S}").try_into().ok()
}

/// Reads the frames of a request stream.
struct FrameReader<'a> {
    stream: &'a mut QuicStream,
    input: BytesMut,
}

impl FrameReader<'_> {
    /// Appends to `input`. Returns `false` at the end of the stream.
    async fn receive_input(&mut self) -> Result<bool> {
        loop {
            let input = self.stream.read_input_with_timeout(UPLOAD_TIMEOUT).await;
            match input.map_err(build_upload_error)? {
                StreamInput::Data(data) => self.input.extend_from_slice(&data),
                StreamInput::Acknowledged => continue,
                StreamInput::End => return Ok(false),
            }
            return Ok(true);
        }
    }

    /// Returns the payload length of the next frame of `frame_type`, or `None` at the end of the
    /// stream. Other frames are skipped.
    async fn find_frame(&mut self, frame_type: u32) -> Result<Option<u64>> {
        loop {
            let mut rest = &self.input[..];
            if let (Ok(found_type), Ok(length)) =
                (VarInt::decode(&mut rest), VarInt::decode(&mut rest))
            {
                self.input.advance(self.input.len() - rest.len());
                if found_type == frame_type.into() {
                    return Ok(Some(length.into()));
                }
                self.read_payload(length.into(), |_| Ok(())).await?;
            } else if !self.receive_input().await? {
                return match self.input.is_empty() {
                    true => Ok(None),
                    false => Err(build_upload_error("it ends inside a frame header")),
                };
            }
        }
    }

    async fn read_payload(
        &mut self,
        mut length: u64,
        mut handle_part: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        while length > 0 {
            if self.input.is_empty() && !self.receive_input().await? {
                return Err(build_upload_error("it ends inside a frame"));
            }
            let part = self.input.split_to(length.min(self.input.len() as u64) as usize);
            length -= part.len() as u64;
            handle_part(&part)?;
        }
        Ok(())
    }

    async fn read_head(&mut self) -> Result<request::Parts> {
        let length = self.find_frame(HEADERS_FRAME).await?;
        let Some(length) = length.filter(|length| *length <= MAX_HEADER_BYTES) else {
            bail!(InvalidArgument, "the request has no header of at most {MAX_HEADER_BYTES} bytes");
        };
        let mut block = Vec::new();
        let append_part = |part: &[u8]| {
            block.extend_from_slice(part);
            Ok(())
        };
        self.read_payload(length, append_part).await?;
        decode_head(&block).ok_or_else(|| error!(InvalidArgument, "the header is malformed"))
    }

    async fn read_body(&mut self, service: &RequestService) -> Result<RequestBuffer> {
        let mut buffer = RequestBuffer::default();
        while let Some(length) = self.find_frame(DATA_FRAME).await? {
            self.read_payload(length, |part| service.append_bytes(&mut buffer, part)).await?;
        }
        Ok(buffer)
    }
}

/// Returns the method, the path, the host and any authorization in the QPACK `block`.
fn decode_head(mut block: &[u8]) -> Option<request::Parts> {
    let fields = decode_stateless(&mut block, MAX_HEADER_BYTES).ok()?.fields;
    let find_value =
        |name: &str| Some(&*fields.iter().find(|it| it.name == name.as_bytes())?.value);
    let request = Request::builder().method(find_value(":method")?).uri(find_value(":path")?);
    let mut request = request.header(header::HOST, find_value(":authority")?);
    if let Some(authorization) = find_value("authorization") {
        request = request.header(header::AUTHORIZATION, authorization);
    }
    Some(request.body(()).ok()?.into_parts().0)
}

fn encode_frame_header(frame_type: u32, length: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    VarInt::from(frame_type).encode(&mut bytes);
    VarInt::try_from(length).map_err(io::Error::other)?.encode(&mut bytes);
    Ok(bytes.into())
}

/// The header waits for the first part of the body, so that they share a datagram.
async fn write_response(
    stream: &mut QuicStream,
    response: Response<ResponseBody>,
) -> io::Result<()> {
    let (head, body) = response.into_parts();
    let fields =
        head.headers.iter().map(|(name, value)| HeaderField::new(name.as_str(), value.as_bytes()));
    let status = HeaderField::new(":status", head.status.as_str());
    let mut block = Vec::new();
    encode_stateless(&mut block, [status].into_iter().chain(fields))
        .map_err(|cause| io::Error::other(cause.to_string()))?;
    let mut chunks = vec![encode_frame_header(HEADERS_FRAME, block.len())?, block.into()];
    let mut batches = body.into_data_stream().ready_chunks(FRAME_QUEUE_LENGTH);
    loop {
        let batch = tokio::select! {
            biased;
            batch = batches.next() => batch,
            () = stream.wait_for_cancellation() => return Ok(()),
        };
        let Some(batch) = batch else { return stream.write_chunks(&mut chunks, true).await };
        for Ok(data) in batch {
            chunks.extend([encode_frame_header(DATA_FRAME, data.len())?, data]);
        }
        stream.write_chunks(&mut chunks, false).await?;
        chunks.clear();
    }
}

/// Answers one request. A stream without a valid header is reset.
pub(super) async fn serve_stream(
    mut stream: QuicStream,
    context: RequestContext,
    session: Arc<Session>,
    service: Arc<RequestService>,
) {
    let mut reader = FrameReader { stream: &mut stream, input: BytesMut::new() };
    let Ok(head) = reader.read_head().await else { return };
    let upload = reader.read_body(&service);
    let mut response = route_request(&head, upload, context, session, service.clone()).await;
    response.headers_mut().extend(build_alternative_service(&head).map(|it| (header::ALT_SVC, it)));
    let _ = write_response(&mut stream, response).await;
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn arbitrary_header_block_is_refused(block in prop::collection::vec(any::<u8>(), 0..12)) {
            prop_assert!(decode_head(&[&[0, 0], &block[..]].concat()).is_none());
            prop_assert!(decode_head(&block).is_none());
        }
    }
}
