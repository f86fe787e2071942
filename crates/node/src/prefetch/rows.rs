//! The rows of a read, which a device on a slow link can use before their pages have arrived.

use bytes::Bytes;
use lazypage_core::{
    PageIndex, PageSize, Result,
    script::{Script, TimeZone},
    wire::{Frame, QueryRows, encode_frame},
};
use lazypage_executor::RunOptions;

use crate::sandbox::{Interruption, ScriptOutput, ScriptResult, SqlSession};

/// Fewer pages arrive almost as soon as the rows would.
const MIN_PAGE_COUNT: usize = 3;
/// The device waits for the pages before it goes offline, so their size is bounded.
const MAX_PAGE_BYTES: usize = 512 << 10;
/// The encoded rows are at most this fraction of the uncompressed pages, which shrink to a third.
const MIN_SIZE_RATIO: usize = 8;

/// Runs the read `script` with its rows and its token. Returns `None` if it exceeds an inline limit.
pub async fn run_for_rows(
    session: &mut SqlSession<'_>,
    script: &Script,
    options: &RunOptions,
) -> Result<Option<ScriptResult>, Interruption> {
    let options = RunOptions {
        deny_writes: true,
        discard_rows: false,
        keep_earlier_rows: true,
        create_read_token: true,
        ..options.clone()
    };
    match session.run_inline(script, &options).await {
        Err(Interruption::LimitReached) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the encoded `Rows` frame of `output`, if it is worth sending ahead of `page_indexes`.
pub fn encode_rows(
    ScriptOutput { read, .. }: ScriptOutput,
    page_indexes: &[PageIndex],
    page_size: PageSize,
) -> Result<Option<Bytes>> {
    let page_bytes = page_indexes.len() * page_size.as_usize();
    let Some((statements, read_token)) = read.map(|read| *read) else { return Ok(None) };
    // A token has a time zone if its query has used one, which was then this machine's.
    let uses_time_zone = read_token.queries.iter().any(|it| it.time_zone != TimeZone::Unknown);
    if uses_time_zone || page_indexes.len() < MIN_PAGE_COUNT || page_bytes > MAX_PAGE_BYTES {
        return Ok(None);
    }
    let pages = page_indexes.iter().copied().collect();
    let frame = encode_frame(&Frame::Rows(Box::new(QueryRows { statements, read_token, pages })))?;
    Ok(Some(frame).filter(|frame| frame.len() * MIN_SIZE_RATIO <= page_bytes))
}
