//! The messages between a node and its workers, which run the same executable.
//!
//! Each is a 32-bit length and a postcard value. The two sides take turns, and the node starts.

use std::{borrow::Cow, time::Duration};

use lazypage_core::{CompressedPage, PageIndex, PageSize, Result, VolumeId, error, script::Script};
use lazypage_script::{ContentVersion, RunOptions};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{PageList, ScriptResult};

pub const LENGTH_BYTES: usize = size_of::<u32>();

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

#[derive(Serialize, Deserialize)]
pub enum NodeMessage<'a> {
    Run(Box<Job<'a>>),
    /// Consecutive pages from the requested index on. Without any, the script is to fail.
    Pages(Vec<CompressedPage>),
    /// Asks for `MorePages`.
    ReadMorePages,
}

#[derive(Serialize, Deserialize)]
pub struct WorkerMessage {
    /// The pages that the script has read for the first time since the previous message.
    pub read_indexes: Vec<PageIndex>,
    pub event: WorkerEvent,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerEvent {
    /// Asks for `Pages`.
    PageMiss(PageIndex),
    /// The outer error is not the script's own.
    Finished(Result<ScriptResult>),
    /// The next changed pages. None means that all have been sent.
    MorePages(Result<PageList>),
}

pub fn encode_message(message: &impl Serialize) -> Result<Vec<u8>> {
    let describe =
        |cause: &dyn std::fmt::Display| error!(Internal, "cannot encode a worker message: {cause}");
    let length = postcard::experimental::serialized_size(message).map_err(|it| describe(&it))?;
    let mut bytes = Vec::with_capacity(LENGTH_BYTES + length);
    bytes.extend(u32::try_from(length).map_err(|it| describe(&it))?.to_le_bytes());
    postcard::to_extend(message, bytes).map_err(|it| describe(&it))
}

pub fn decode_message<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body)
        .map_err(|cause| error!(Internal, "cannot decode a worker message: {cause}"))
}
