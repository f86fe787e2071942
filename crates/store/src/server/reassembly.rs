//! Restores an object of which no copy is intact, from the intact blocks of all copies.
//!
//! If a block is lost in every copy, a drain moves the other blocks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{Result, bail};
use xxhash_rust::xxh3::xxh3_128;

use super::Store;
use crate::object_file::BLOCK_BYTES;
use crate::protocol::{ByteRange, ObjectInfo, Reply, Request};
use crate::topology::{Lane, StoreHandle};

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

    /// Has each of `placements` add the intact blocks of the local copy of `key` to its own.
    pub(super) async fn send_intact_blocks(
        self: &Arc<Self>,
        key: String,
        placements: &[Arc<StoreHandle>],
    ) -> Result<()> {
        let mut stores = self.topology.list_stores().into_iter();
        if let Some((store, _)) =
            stores.find(|(it, _)| !it.is_reachable() && !self.topology.is_dead(it))
        {
            bail!(
                Unavailable,
                "store {} does not answer, and may have the lost blocks",
                store.name
            );
        }
        let encode_request = move |store: &Store| {
            Ok(store.disk.read_partial_copy(&key)?.map(|(info, copy)| {
                let (lost_blocks, checksum) = (copy.lost_blocks, xxh3_128(&copy.content));
                let request = Request::MergeBlocks { info, lost_blocks, checksum };
                store.topology.encode_request(&request, [&Bytes::from(copy.content)])
            }))
        };
        let Some(request) = self.access_disk(encode_request).await? else { return Ok(()) };
        for store in placements.iter().filter(|store| store.name != self.name) {
            let (reply, _) = store.send_request(Lane::Upload, request.clone()).await?;
            if !matches!(reply, Reply::Stored { .. }) {
                return Err(store.build_reply_error());
            }
        }
        Ok(())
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
