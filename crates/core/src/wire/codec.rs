//! Message encoding: one tag byte, then postcard, either plain or as one zstd frame.
//!
//! In a reply, each frame is preceded by its length as a little-endian `u32`.

use bytes::{Buf, Bytes, BytesMut};
use serde::{Serialize, de::DeserializeOwned};
use zstd::zstd_safe;

use super::{Envelope, Frame, Operation, Request};
use crate::{
    Result, bail, error,
    limits::{MAX_MESSAGE_BYTES, check_limit},
    page::{COMPRESSOR, DECOMPRESSOR},
};

const TAG_PLAIN: u8 = 0;
const TAG_COMPRESSED: u8 = 1;
const LENGTH_BYTES: usize = size_of::<u32>();
/// Smaller messages do not shrink.
const MIN_COMPRESSED_BYTES: usize = 200;
const COMPRESSION_LEVEL: i32 = 3;

/// Encodes a message after `prefix_length` zero bytes.
fn encode_message(
    message: &impl Serialize,
    is_compressible: bool,
    prefix_length: usize,
) -> Result<Vec<u8>> {
    let mut output = vec![0; prefix_length];
    output.push(TAG_PLAIN);
    let mut output = postcard::to_extend(message, output)
        .map_err(|error| error!(Internal, "cannot encode a message: {error}"))?;
    check_limit("the message size in bytes", output.len() - prefix_length, MAX_MESSAGE_BYTES)?;
    let body = &output[prefix_length + 1..];
    if is_compressible && body.len() >= MIN_COMPRESSED_BYTES {
        // The capacity makes compression fail unless the result is smaller.
        let mut compressed = Vec::with_capacity(body.len());
        let result = COMPRESSOR
            .with_borrow_mut(|context| context.compress(&mut compressed, body, COMPRESSION_LEVEL));
        if result.is_ok_and(|length| length < body.len()) {
            output.truncate(prefix_length);
            output.push(TAG_COMPRESSED);
            output.extend_from_slice(&compressed);
        }
    }
    Ok(output)
}

fn decode_message<T: DeserializeOwned>(input: &[u8]) -> Result<T> {
    check_limit("the message size in bytes", input.len(), MAX_MESSAGE_BYTES)?;
    let decompressed;
    let body = match input.split_first() {
        Some((&TAG_PLAIN, body)) => body,
        Some((&TAG_COMPRESSED, frame)) => {
            decompressed = decompress_body(frame)?;
            &decompressed
        }
        _ => bail!(InvalidArgument, "a message has the unknown tag {:?}", input.first()),
    };
    match postcard::take_from_bytes(body) {
        Ok((message, [])) => Ok(message),
        Ok((_, rest)) => bail!(InvalidArgument, "a message has {} trailing bytes", rest.len()),
        Err(error) => bail!(InvalidArgument, "cannot decode a message: {error}"),
    }
}

fn decompress_body(frame: &[u8]) -> Result<Vec<u8>> {
    let Ok(Some(length)) = zstd_safe::get_frame_content_size(frame) else {
        bail!(InvalidArgument, "a compressed message does not state its size");
    };
    check_limit("the decompressed message size in bytes", length, MAX_MESSAGE_BYTES as u64)?;
    let mut body = Vec::with_capacity(length as usize);
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut body, frame)).map_err(
        |code| {
            let cause = zstd_safe::get_error_name(code);
            error!(InvalidArgument, "cannot decompress a message: {cause}")
        },
    )?;
    Ok(body)
}

/// Encodes the body of a request.
pub fn encode_envelope(envelope: &Envelope) -> Result<Bytes> {
    let is_chunk =
        matches!(envelope.request, Request::Volume { operation: Operation::Stage(_), .. });
    Ok(encode_message(envelope, !is_chunk, 0)?.into())
}

/// Decodes the body of a request.
pub fn decode_envelope(input: &[u8]) -> Result<Envelope> {
    decode_message(input)
}

/// Encodes one frame of a reply, with its length prefix.
pub fn encode_frame(frame: &Frame) -> Result<Bytes> {
    let mut output = encode_message(frame, !matches!(frame, Frame::Pages(_)), LENGTH_BYTES)?;
    let length = (output.len() - LENGTH_BYTES) as u32;
    output[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(output.into())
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
