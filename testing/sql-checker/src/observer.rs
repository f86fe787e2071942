//! Copies each snapshot of a volume before it expires.

use std::collections::BTreeMap;

use bytes::Bytes;
use lazypage_core::{ErrorKind, Lsn, PageContent, Result, TransactionId};
use lazypage_history::VolumeReader;

/// Follows the commits of one volume. On a recording transport, it also does the work of the
/// history checker's auditor.
pub struct Observer {
    reader: VolumeReader,
    /// Every snapshot up to this one has been copied, or has expired.
    observed_lsn: Lsn,
    pub(crate) snapshots: BTreeMap<Lsn, Vec<Bytes>>,
    pub(crate) transaction_ids: BTreeMap<Lsn, TransactionId>,
}

impl Observer {
    pub fn new(reader: VolumeReader) -> Self {
        let (snapshots, transaction_ids) = Default::default();
        Self { reader, observed_lsn: 0, snapshots, transaction_ids }
    }

    /// Copies the snapshots up to the head. After an error, the next call continues.
    pub async fn copy_new_snapshots(&mut self) -> Result<()> {
        let head_lsn = self.reader.read_head_lsn().await?;
        for lsn in self.observed_lsn + 1..=head_lsn {
            match self.copy_snapshot(lsn).await {
                Err(error) if error.kind == ErrorKind::SnapshotExpired => {}
                result => result?,
            }
            self.observed_lsn = lsn;
        }
        let logged_lsn = self.transaction_ids.keys().next_back().copied().unwrap_or(0);
        self.transaction_ids.extend(self.reader.read_log(logged_lsn, head_lsn).await?);
        Ok(())
    }

    async fn copy_snapshot(&mut self, lsn: Lsn) -> Result<()> {
        let previous = self.snapshots.last_key_value();
        let (since, mut pages) = previous.map(|(lsn, it)| (*lsn, it.clone())).unwrap_or_default();
        let (snapshot, changed_pages) = self.reader.read_changed_pages(since, lsn).await?;
        pages.resize(snapshot.page_count as usize, vec![0; snapshot.page_size.as_usize()].into());
        for page in changed_pages {
            let PageContent::Full(content) = page.content else {
                panic!("P3: a delta has no base")
            };
            pages[page.index as usize] = content.decompress(snapshot.page_size)?;
        }
        self.snapshots.insert(lsn, pages);
        Ok(())
    }
}
