//! Message encoding: one tag byte, then a [`format`] value, either plain or as one zstd frame.
//!
//! An envelope is its token, as a varint length and UTF-8, and then a message. The token is never
//! compressed: beside text that others choose, its compressed length would reveal it.
//! In a reply, each frame is preceded by its length as a little-endian `u32`.

use std::borrow::Cow;

use bytes::{Buf, Bytes, BytesMut};
use serde::{Serialize, de::DeserializeOwned};
use zstd::zstd_safe;

use super::{
    Envelope, Frame, Operation, Request,
    delta_filter::{apply_filter, reverse_filter},
};
use crate::{
    Error, ErrorKind, Result, bail,
    decoded_size::limit_decoded_size,
    error,
    format::{self, Input},
    limits::{MAX_MESSAGE_BYTES, check_limit},
    page::{with_compressor, with_decompressor},
};

const TAG_PLAIN: u8 = 0;
const TAG_COMPRESSED: u8 = 1;
/// Compressed after the delta filter.
const TAG_FILTERED: u8 = 2;
const LENGTH_BYTES: usize = size_of::<u32>();
/// Smaller messages do not shrink without a dictionary.
const MIN_COMPRESSED_BYTES: usize = 200;
const REQUEST_COMPRESSION_LEVEL: i32 = 3;
/// Its hash table is a quarter of level 3's, which saves the node cache misses.
const REPLY_COMPRESSION_LEVEL: i32 = 1;
/// A server keeps this much per connection.
const MAX_DICTIONARY_BYTES: usize = 4 << 10;

fn serialize_body(message: &impl Serialize) -> Result<Vec<u8>> {
    let body = format::encode_value(message);
    check_limit("the message size in bytes", body.len() + 1, MAX_MESSAGE_BYTES)?;
    Ok(body)
}

/// Returns `None` unless the result is shorter than `body`.
fn compress_body(body: &[u8], dictionary: &[u8], level: i32) -> Option<Vec<u8>> {
    // The capacity makes compression stop early.
    let mut compressed = Vec::with_capacity(body.len());
    let result = with_compressor(|context| {
        context.compress_using_dict(&mut compressed, body, dictionary, level)
    });
    result.is_ok_and(|length| length < body.len()).then_some(compressed)
}

/// Returns the tag and the payload of a message. Without `level`, it is not compressed.
fn pack_body(body: Vec<u8>, level: Option<i32>, dictionary: &[u8]) -> (u8, Vec<u8>) {
    let level = level.filter(|_| body.len() + dictionary.len() >= MIN_COMPRESSED_BYTES);
    match level.and_then(|level| compress_body(&body, dictionary, level)) {
        Some(compressed) => (TAG_COMPRESSED, compressed),
        None => (TAG_PLAIN, body),
    }
}

fn build_envelope(token: &str, (tag, payload): (u8, Vec<u8>)) -> Result<Bytes> {
    let token = postcard::to_stdvec(token).expect("a string has a postcard encoding");
    let envelope = [&token[..], &[tag], &payload].concat();
    check_limit("the message size in bytes", envelope.len(), MAX_MESSAGE_BYTES)?;
    Ok(envelope.into())
}

/// Returns the token and the message of an encoded envelope.
fn split_envelope(input: &[u8]) -> Result<(&str, &[u8])> {
    postcard::take_from_bytes(input)
        .map_err(|error| error!(InvalidArgument, "cannot decode a token: {error}"))
}

fn build_frame((tag, payload): (u8, Vec<u8>)) -> Bytes {
    [&(payload.len() as u32 + 1).to_le_bytes()[..], &[tag], &payload].concat().into()
}

/// Returns the uncompressed value of the message `input`.
fn unpack_body<'a>(input: &'a [u8], dictionary: &[u8]) -> Result<Cow<'a, [u8]>> {
    check_limit("the message size in bytes", input.len(), MAX_MESSAGE_BYTES)?;
    Ok(match input.split_first() {
        Some((&TAG_PLAIN, body)) => body.into(),
        Some((&TAG_COMPRESSED, frame)) => decompress_body(frame, dictionary)?.into(),
        Some((&TAG_FILTERED, frame)) => reverse_filter(decompress_body(frame, dictionary)?)
            .ok_or_else(|| error!(InvalidArgument, "a filtered message has an invalid stride"))?
            .into(),
        _ => bail!(InvalidArgument, "a message has the unknown tag {:?}", input.first()),
    })
}

fn decode_message<T: DeserializeOwned>(input: &[u8]) -> Result<T> {
    decode_limited_value("a message", &unpack_body(input, &[])?)
}

/// Decodes `subject`, which is part of a message, within the limits on a message's memory.
pub(super) fn decode_limited_value<T: DeserializeOwned>(subject: &str, bytes: &[u8]) -> Result<T> {
    limit_decoded_size(|| Input::Message.decode_value(bytes))?
        .map_err(|cause| Error::from_decode_error(ErrorKind::InvalidArgument, subject, cause))
}

fn decompress_body(frame: &[u8], dictionary: &[u8]) -> Result<Vec<u8>> {
    let Ok(Some(length)) = zstd_safe::get_frame_content_size(frame) else {
        bail!(InvalidArgument, "a compressed message does not state its size");
    };
    check_limit("the decompressed message size in bytes", length, MAX_MESSAGE_BYTES as u64)?;
    let mut body = Vec::with_capacity(length as usize);
    with_decompressor(|context| context.decompress_using_dict(&mut body, frame, dictionary))
        .map_err(|code| {
            let cause = zstd_safe::get_error_name(code);
            error!(InvalidArgument, "cannot decompress a message: {cause}")
        })?;
    Ok(body)
}

/// Encodes the body of a request.
pub fn encode_envelope(Envelope { token, request }: &Envelope) -> Result<Bytes> {
    let is_chunk = matches!(request, Request::Volume { operation: Operation::Stage(_), .. });
    let level = (!is_chunk).then_some(REQUEST_COMPRESSION_LEVEL);
    build_envelope(token, pack_body(serialize_body(request)?, level, &[]))
}

/// Decodes the body of a request.
pub fn decode_envelope(input: &[u8]) -> Result<Envelope> {
    let (token, message) = split_envelope(input)?;
    Ok(Envelope { token: token.to_owned(), request: decode_message(message)? })
}

/// Returns the token of an encoded envelope, without decoding its request.
pub fn read_envelope_token(input: &[u8]) -> Result<&str> {
    Ok(split_envelope(input)?.0)
}

/// The start of a connection's first request, against which its later ones are compressed. They
/// repeat its SQL and its held pages.
#[derive(Debug)]
pub struct RequestDictionary(Box<[u8]>);

impl RequestDictionary {
    /// Creates the dictionary of the encoded envelope `first_request`.
    pub fn new(first_request: &[u8]) -> Result<Self> {
        let request = unpack_body(split_envelope(first_request)?.1, &[])?;
        Ok(Self(request[..request.len().min(MAX_DICTIONARY_BYTES)].into()))
    }

    /// Converts an encoded envelope to one with an empty token, which only [`Self::expand_request`]
    /// can read.
    pub fn shorten_request(&self, encoded: &[u8]) -> Result<Bytes> {
        let body = unpack_body(split_envelope(encoded)?.1, &[])?;
        build_envelope("", pack_body(body.into(), Some(REQUEST_COMPRESSION_LEVEL), &self.0))
    }

    /// Converts the result of [`Self::shorten_request`] to an encoded envelope with an empty token.
    pub fn expand_request(&self, shortened: &[u8]) -> Result<Bytes> {
        build_envelope("", (TAG_PLAIN, unpack_body(split_envelope(shortened)?.1, &self.0)?.into()))
    }
}

/// Encodes one frame of a reply, with its length prefix. Pages are sent as they are.
pub fn encode_frame(frame: &Frame) -> Result<Bytes> {
    let level = (!matches!(frame, Frame::Pages(_))).then_some(REPLY_COMPRESSION_LEVEL);
    Ok(build_frame(pack_body(serialize_body(frame)?, level, &[])))
}

/// Like [`encode_frame`], for a frame with uncompressed pages, which it compresses together.
pub fn encode_frame_of_raw_pages(frame: &Frame) -> Result<Bytes> {
    let body = serialize_body(frame)?;
    Ok(build_frame(match compress_body(&apply_filter(&body), &[], REPLY_COMPRESSION_LEVEL) {
        Some(compressed) => (TAG_FILTERED, compressed),
        None => (TAG_PLAIN, body),
    }))
}

/// Splits the bytes of a reply into frames.
#[derive(Debug, Default)]
pub struct FrameDecoder {
    buffer: BytesMut,
}

impl FrameDecoder {
    /// Appends received bytes. Call [`Self::take_frame`] until it returns `None` before the next.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Returns the next frame, or `None` if it has not arrived whole.
    pub fn take_frame(&mut self) -> Result<Option<Frame>> {
        let Some((prefix, rest)) = self.buffer.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*prefix) as usize;
        check_limit("the frame size in bytes", length, MAX_MESSAGE_BYTES)?;
        let Some(message) = rest.get(..length) else {
            return Ok(None);
        };
        let frame = decode_message(message)?;
        self.buffer.advance(LENGTH_BYTES + length);
        Ok(Some(frame))
    }
}
