//! Stated limits. Input above one is refused with `LimitExceeded`.

use std::time::Duration;

use crate::{Result, bail};

const MIB: usize = 1 << 20;

/// One request or frame, before and after decompression.
pub const MAX_MESSAGE_BYTES: usize = 32 * MIB;
/// The decoded lists of a message or script may take this many times its limit in bytes.
pub const MAX_LIST_EXPANSION: usize = 4;
/// Uncompressed page bytes of a commit that is sent inline. Larger commits are staged.
pub const MAX_INLINE_COMMIT_BYTES: usize = 4 * MIB;
/// Uncompressed page bytes of one staged chunk.
pub const MAX_CHUNK_BYTES: usize = 16 * MIB;
/// Chunks of one staged commit.
pub const MAX_CHUNK_COUNT: u32 = 65_536;
/// Pages of one volume.
pub const MAX_PAGE_COUNT: u32 = u32::MAX - 1;
/// One script, with its parameters and expectations, by [`crate::count_message_bytes`].
pub const MAX_SCRIPT_BYTES: usize = 16 * MIB;
/// The encoded rows kept in an outcome record.
pub const MAX_OUTCOME_ROWS_BYTES: usize = MIB;
/// The rows of a query that runs on a server.
pub const MAX_QUERY_RESULT_BYTES: usize = 16 * MIB;
/// Writes in one exchange.
pub const MAX_WRITES_PER_EXCHANGE: usize = 256;
/// Writes that one write may require.
pub const MAX_REQUIRED_WRITES: usize = 1024;
/// Scripts in one prefetch or record request.
pub const MAX_SCRIPTS_PER_REQUEST: usize = 1024;
/// Pages that one request may declare as held.
pub const MAX_HELD_PAGES: u64 = 262_144;
/// Snapshots as of which one request may declare pages as held.
pub const MAX_HELD_GROUPS: usize = 1024;
/// Pages that one request may ask for by index.
pub const MAX_FETCH_PAGES: u64 = 262_144;
/// Blocks of 65,536 pages that the page sets of one message may touch: one for each held page, and
/// all those of a volume.
pub const MAX_PAGE_SET_BLOCKS: u64 = MAX_HELD_PAGES + 65_536;
/// Leases that one request may release.
pub const MAX_RELEASED_LEASES: usize = 256;
/// Bytes of a volume, snapshot or device name.
pub const MAX_NAME_BYTES: usize = 255;

/// Returns how many of the `write_count` writes of a deferred request its retry after `delay` has.
/// Smaller requests shorten a busy volume's queue, so that it reaches every device within seconds.
pub fn compute_retry_write_count(write_count: usize, delay: Duration) -> usize {
    const TARGET_DELAY: Duration = Duration::from_millis(2500);
    let share = TARGET_DELAY.div_duration_f64(delay.max(TARGET_DELAY));
    ((write_count as f64 * share) as usize).max(1)
}

/// Refuses `actual` if it is above `limit`. `quantity` names it in the message.
pub fn check_limit<T: PartialOrd + std::fmt::Display>(
    quantity: &str,
    actual: T,
    limit: T,
) -> Result<()> {
    if actual > limit {
        bail!(LimitExceeded, "{quantity} is {actual}, above the limit of {limit}");
    }
    Ok(())
}

/// Refuses a volume, snapshot or device name that is empty, too long or has control characters.
pub fn check_name(name: &str) -> Result<()> {
    check_limit("the name's length in bytes", name.len(), MAX_NAME_BYTES)?;
    if name.is_empty() || name.chars().any(char::is_control) {
        bail!(InvalidArgument, "name {name:?} is empty or contains a control character");
    }
    Ok(())
}
