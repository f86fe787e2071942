//! Reads and listings. One intact copy answers a read; absence needs every store's answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use lazypage_core::Result;

use super::StoreClient;
use crate::protocol::{ByteRange, MAX_BATCH_LENGTH, ObjectInfo, Reply, Request};
use crate::ranking::{COPY_COUNT, rank_stores, select_placements};
use crate::topology::{Lane, StoreHandle};

/// A read goes to one more store after this delay plus its length at `HEDGE_BYTES_PER_SECOND`.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
const HEDGE_BYTES_PER_SECOND: f64 = 50e6;
/// Longer reads use a connection of their own.
const MAX_SMALL_READ_BYTES: u64 = 256 << 10;
/// The length assumed for a read to the end of an object.
const MAX_ESTIMATED_READ_BYTES: u64 = 32 << 20;

/// An extension of a get, which says when the stores' denials show that an object does not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AbsenceRule {
    /// Every store denies it, except those of one failure domain that are dead.
    #[default]
    AllLiveStores,
    /// Every store outside one failure domain denies it. This does not wait for `dead_timeout`, but
    /// misses an object that is only in that domain because another store has just lost its disk.
    AllButOneDomain,
    /// Every store denies it, even a dead one. This also holds if one store's disk is an older copy.
    AllStores,
}

impl StoreClient {
    /// Returns whether `stores` are all in one failure domain, and there are at least three.
    fn is_one_of_three_domains(&self, stores: &[Arc<StoreHandle>]) -> bool {
        let (membership, members) = (self.topology.get_membership(), self.topology.list_stores());
        let domains = members.iter().map(|(store, _)| membership.get_verified_domain(&store.name));
        domains.unique().count() >= COPY_COUNT
            && stores.iter().map(|store| membership.get_verified_domain(&store.name)).all_equal()
    }

    /// Returns `range` of an object if a store on this machine has it in the kernel's page cache.
    /// It never waits.
    pub fn try_read_local(&self, key: &str, range: std::ops::Range<u64>) -> Option<Bytes> {
        let local_files = self.topology.list_local_files();
        local_files.iter().find_map(|files| files.try_read_range(key, range.clone()))
    }

    /// Returns `None` if the object does not exist.
    pub(super) async fn get_object(
        &self,
        key: &str,
        range: ByteRange,
        absence_rule: AbsenceRule,
    ) -> Result<Option<(ObjectInfo, Bytes)>> {
        if let Ok(Some(found)) = self.search_stores(key, &range, absence_rule).await {
            return Ok(Some(found));
        }
        // The object may have moved during the search, or to a store that is not yet known.
        self.topology.refresh_membership().await?;
        self.search_stores(key, &range, absence_rule).await
    }

    async fn search_stores(
        &self,
        key: &str,
        range: &ByteRange,
        absence_rule: AbsenceRule,
    ) -> Result<Option<(ObjectInfo, Bytes)>> {
        let estimated_length = match range {
            ByteRange::Bounded(range) => range.end.saturating_sub(range.start),
            ByteRange::Suffix(length) => *length,
        };
        let estimated_length = estimated_length.min(MAX_ESTIMATED_READ_BYTES);
        let lane =
            if estimated_length <= MAX_SMALL_READ_BYTES { Lane::Small } else { Lane::Download };
        let hedge_delay = MIN_HEDGE_DELAY
            + Duration::from_secs_f64(estimated_length as f64 / HEDGE_BYTES_PER_SECOND);
        let request = self
            .topology
            .encode_request(&Request::Get { key: key.to_owned(), range: range.clone() }, []);

        let members =
            Vec::from_iter(self.topology.list_stores().into_iter().map(|(store, _)| store));
        let (placements, mut stores) =
            (select_placements(key, &members), rank_stores(key, &members));
        stores.sort_by_cached_key(|store| {
            let is_placement = placements.iter().any(|placement| Arc::ptr_eq(placement, store));
            // A copy on this machine costs no network traffic.
            let is_local_copy = is_placement && store.is_local();
            (!store.is_reachable(), store.is_slow(), !is_placement, !is_local_copy)
        });
        let mut required_stores = match absence_rule {
            AbsenceRule::AllLiveStores => self.topology.list_required_stores(),
            AbsenceRule::AllButOneDomain | AbsenceRule::AllStores => members.clone(),
        };
        let mut stores = stores.into_iter().cloned();
        let mut reads = FuturesUnordered::new();
        let (mut last_error, mut hedged_stores) = (None, Vec::new());
        loop {
            let latest_store = stores.next();
            if let Some(store) = latest_store.clone() {
                let request = request.clone();
                reads.push(async move {
                    if let Some(files) = store.get_local_files()
                        && let Some((info, content)) = files.read_object(key, range.clone()).await
                    {
                        return (Ok((Reply::Content(info), content)), store);
                    }
                    (store.send_request(lane, request).await, store)
                });
            }
            let finished = tokio::select! {
                biased;
                finished = reads.next() => finished,
                () = tokio::time::sleep(hedge_delay), if stores.len() > 0 => {
                    hedged_stores.extend(latest_store.inspect(|store| store.mark_slow()));
                    continue;
                }
            };
            match finished {
                Some((Ok((Reply::Content(info), content)), store)) => {
                    let overtaken = hedged_stores.iter().take_while(|it| !Arc::ptr_eq(it, &store));
                    overtaken.for_each(|store| store.mark_overtaken());
                    return Ok(Some((info, content)));
                }
                Some((Ok((Reply::Absent, _)), store)) => {
                    required_stores.retain(|required| !Arc::ptr_eq(required, &store));
                    if required_stores.is_empty()
                        || (absence_rule == AbsenceRule::AllButOneDomain
                            && self.is_one_of_three_domains(&required_stores))
                    {
                        return Ok(None);
                    }
                }
                Some((Ok(_), store)) => last_error = Some(store.build_reply_error()),
                Some((Err(error), _)) => last_error = Some(error),
                None => {
                    let build_error = || {
                        lazypage_core::error!(
                            Unavailable,
                            "the set of stores changed during a read"
                        )
                    };
                    return Err(last_error.unwrap_or_else(build_error));
                }
            }
        }
    }

    /// Returns the next objects after the key `after`, in order, and whether more may follow.
    pub(super) async fn list_page(
        &self,
        prefix: &str,
        after: &str,
    ) -> Result<(Vec<ObjectInfo>, bool)> {
        self.topology.refresh_membership().await?;
        let list_store = async |store: Arc<StoreHandle>| store.list_objects(prefix, after).await;
        let pages: Vec<Vec<ObjectInfo>> =
            try_join_all(self.topology.list_required_stores().into_iter().map(list_store)).await?;
        // Beyond the end of any full page, that store's objects are not yet known.
        let full_pages = pages.iter().filter(|page| page.len() == MAX_BATCH_LENGTH);
        let last_key = full_pages.filter_map(|page| Some(page.last()?.key.clone())).min();
        let objects = pages
            .into_iter()
            .flatten()
            .filter(|info| last_key.as_ref().is_none_or(|key| info.key <= *key));
        let objects: BTreeMap<_, _> = objects.map(|info| (info.key.clone(), info)).collect();
        Ok((objects.into_values().collect(), last_key.is_some()))
    }
}
