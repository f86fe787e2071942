//! Restores an object of which no copy is intact, from the intact blocks of all copies.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{Result, bail};

use super::Store;
use crate::object_file::BLOCK_BYTES;
use crate::protocol::{ByteRange, ObjectInfo, Reply, Request};
use crate::topology::Lane;

impl Store {
    /// Replaces the local copy of `info`. A range that no store can read is halved, down to a block.
    pub(super) async fn reassemble_object(self: &Arc<Self>, info: ObjectInfo) -> Result<()> {
        let (mut content, mut range_ends) = (Vec::new(), vec![info.size]);
        while let Some(&end) = range_ends.last() {
            let start = content.len() as u64;
            let block_count = (end - start).div_ceil(BLOCK_BYTES);
            if let Some(bytes) = self.read_any_copy(&info, start..end).await {
                content.extend_from_slice(&bytes);
                range_ends.pop();
            } else if block_count > 1 {
                range_ends.push(start + block_count / 2 * BLOCK_BYTES);
            } else {
                bail!(Corrupt, "no reachable store can read byte {start} of {}", info.key);
            }
        }
        self.access_disk(move |store| store.disk.write_object(info, &content, true)).await.map(drop)
    }

    async fn read_any_copy(&self, info: &ObjectInfo, range: Range<u64>) -> Option<Bytes> {
        let length = range.end - range.start;
        let request = Request::Get { key: info.key.clone(), range: ByteRange::Bounded(range) };
        let request = self.topology.encode_request(&request, []);
        for (store, _) in self.topology.list_stores() {
            if store.is_reachable()
                && let Ok((Reply::Content(found), bytes)) =
                    store.send_request(Lane::Download, request.clone()).await
                && (found.checksum, bytes.len() as u64) == (info.checksum, length)
            {
                return Some(bytes);
            }
        }
        None
    }
}
