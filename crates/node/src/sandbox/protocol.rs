//! The messages between a node and its workers, which run the same executable.
//!
//! Each is a 32-bit length and a postcard value. The two sides take turns, and the node starts.

use std::{
    borrow::Cow,
    io::{BufRead, Read},
    time::Duration,
};

use lazypage_core::{
    CompressedPage, PageIndex, PageSize, Result, VolumeId, error,
    script::{Script, TableRowids},
};
use lazypage_executor::{ContentVersion, RunOptions};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{PageList, ScriptResult, shared_pages::SharedLookup};

const LENGTH_BYTES: usize = size_of::<u32>();
/// A message up to this size takes one system call to read.
pub const READ_BUFFER_BYTES: usize = 64 << 10;

/// One script, and the snapshot that it runs on.
#[derive(Serialize, Deserialize)]
pub struct Job<'a> {
    pub volume_id: VolumeId,
    pub page_size: PageSize,
    pub page_count: u32,
    pub version: ContentVersion,
    pub script: Cow<'a, Script>,
    pub options: Cow<'a, RunOptions>,
    pub is_pinned: bool,
    /// Replaces the limit in `options`.
    pub max_cpu_time: Duration,
    /// Each distinct page that the script reads adds this to `max_cpu_time`.
    pub cpu_time_per_page: Duration,
}

/// A job for an inline worker.
#[derive(Serialize, Deserialize)]
pub struct InlineJob<'a> {
    pub job: Job<'a>,
    /// The rest of a batch. Each runs like a further job that continues the connection.
    pub later_scripts: Cow<'a, [Script]>,
    /// Absent if the worker is to ask for every page.
    pub shared_pages: Option<SharedLookup>,
    /// The `connection_id` of the job whose connection this one continues, if the worker has it.
    pub previous_id: Option<u64>,
    /// The version that the changes of that job have become.
    pub confirmed_version: Option<ContentVersion>,
    /// The other connections that the worker is to keep.
    pub kept_ids: Vec<u64>,
    pub connection_id: u64,
    /// After the job, the worker closes connections until its heap is no larger.
    pub max_retained_bytes: usize,
}

/// How a worker of the pool competes with its node for a processor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Priority {
    Low,
    /// For a script that has its volume's turn, which other writes wait for.
    Normal,
}

#[derive(Serialize, Deserialize)]
pub enum NodeMessage<'a> {
    Run(Box<Job<'a>>, Priority),
    RunInline(Box<InlineJob<'a>>),
    /// Consecutive pages from the requested index on. Without any, the script is to fail.
    Pages(Vec<CompressedPage>),
    /// Asks for `MorePages`.
    ReadMorePages,
}

#[derive(Serialize, Deserialize)]
pub struct WorkerMessage {
    /// The pages that the script has read for the first time since the previous message.
    pub read_indexes: Vec<PageIndex>,
    /// At the end of a script: the rowids whose assumed fates it has asked about.
    pub requested_rowids: TableRowids,
    pub event: WorkerEvent,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerEvent {
    /// Asks for `Pages`.
    PageMiss(PageIndex),
    /// The outer error is not the script's own.
    Finished(Result<ScriptResult>),
    /// `result` is absent if the script has reached an inline limit. With `has_many_catalogs`, the
    /// worker's heap is large. With `has_loaded_tables`, a repetition has less to do.
    /// With `has_next_script`, the worker keeps its turn, and runs the next of `later_scripts`.
    FinishedInline {
        result: Option<Result<ScriptResult>>,
        cpu_time: Duration,
        has_many_catalogs: bool,
        has_loaded_tables: bool,
        has_next_script: bool,
    },
    /// The next changed pages. None means that all have been sent.
    MorePages(Result<PageList>),
}

/// Appends to a vector, and fails instead of reallocating it.
struct FixedCapacity(Vec<u8>);

impl postcard::ser_flavors::Flavor for FixedCapacity {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() > self.0.capacity() - self.0.len() {
            return Err(postcard::Error::SerializeBufferFull);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Fails if `message` and its length take more than `max_bytes`.
fn encode_within(message: &impl Serialize, max_bytes: usize) -> postcard::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(max_bytes);
    bytes.extend([0; LENGTH_BYTES]);
    let mut bytes = postcard::serialize_with_flavor(message, FixedCapacity(bytes))?;
    let length = u32::try_from(bytes.len() - LENGTH_BYTES);
    let length = length.map_err(|_| postcard::Error::SerializeBufferFull)?;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(bytes)
}

/// Encodes `message` in one pass, unless it exceeds [`READ_BUFFER_BYTES`].
pub fn encode_short_message(message: &impl Serialize) -> Option<Vec<u8>> {
    encode_within(message, READ_BUFFER_BYTES).ok()
}

/// A long message is measured first, so that its buffer has no unused capacity.
pub fn encode_message(message: &impl Serialize) -> Result<Vec<u8>> {
    encode_within(message, READ_BUFFER_BYTES)
        .or_else(|_| {
            encode_within(message, LENGTH_BYTES + postcard::experimental::serialized_size(message)?)
        })
        .map_err(|cause| error!(Internal, "cannot encode a worker message: {cause}"))
}

/// Blocks until a message has arrived. One that has arrived at once is decoded in `reader`'s buffer.
pub fn read_message<T: DeserializeOwned>(reader: &mut impl BufRead, max_bytes: usize) -> Result<T> {
    // `read_body` repeats an interrupted read, and reports the end of the input.
    let buffered = match reader.fill_buf() {
        Err(error) if error.kind() == std::io::ErrorKind::Interrupted => &[],
        result => result?,
    };
    if let Some((length, rest)) = buffered.split_first_chunk()
        && let Some(body) = rest.get(..u32::from_le_bytes(*length) as usize)
        && body.len() <= max_bytes
    {
        let (message, byte_count) = (decode_message(body), LENGTH_BYTES + body.len());
        reader.consume(byte_count);
        return message;
    }
    decode_message(&read_body(reader, max_bytes)?)
}

/// Blocks until a message has arrived, and returns it without its length.
pub fn read_body(socket: &mut impl Read, max_bytes: usize) -> std::io::Result<Vec<u8>> {
    let mut length = [0; LENGTH_BYTES];
    socket.read_exact(&mut length)?;
    let mut body = allocate_body(u32::from_le_bytes(length), max_bytes)?;
    socket.read_exact(&mut body).map(|()| body)
}

/// Returns the buffer for a message of `length` bytes, unless that exceeds `max_bytes`.
pub fn allocate_body(length: u32, max_bytes: usize) -> std::io::Result<Vec<u8>> {
    if length as usize > max_bytes {
        return Err(std::io::Error::other(format!("its message has {length} bytes")));
    }
    Ok(vec![0; length as usize])
}

pub fn decode_message<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body)
        .map_err(|cause| error!(Internal, "cannot decode a worker message: {cause}"))
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    #[test]
    fn messages_around_the_size_of_the_buffer_round_trip() {
        let lengths = [0, 100].into_iter().chain(READ_BUFFER_BYTES - 12..READ_BUFFER_BYTES + 4);
        let messages = Vec::from_iter(lengths.map(|length| "m".repeat(length)));
        let encoded = Vec::from_iter(messages.iter().map(|text| encode_message(text).unwrap()));
        for (message, bytes) in messages.iter().zip(&encoded) {
            let expected = Some(bytes).filter(|bytes| bytes.len() <= READ_BUFFER_BYTES);
            assert_eq!(encode_short_message(message).as_ref(), expected);
        }
        let input = encoded.concat();
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, &input[..]);
        for message in &messages {
            assert_eq!(read_message::<String>(&mut reader, usize::MAX).unwrap(), *message);
        }
        assert!(read_message::<String>(&mut reader, usize::MAX).is_err());
        assert!(read_message::<String>(&mut &encoded[1][..], 99).is_err());
    }
}
