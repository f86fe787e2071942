//! The streams of a replica, their watches, and the events that they have not taken yet.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use lazypage_core::{
    Digest, Error, Result, bail,
    format::encode_value,
    limits::check_limit,
    script::{ReadToken, Script},
};
use lazypage_executor::is_terminal_error;
use lazypage_replica::ReplicaState;

use super::{Event, SyncPolicy, WatchId};
use crate::{
    QueryResult,
    data_version::DataVersion,
    engine::Shared,
    sql::{Dependencies, WatchedQuery},
};

const MAX_WATCH_COUNT: usize = 4096;
/// A stream that falls further behind loses its oldest `Synced`, `SyncFailed` and `WriteDecided`.
const MAX_QUEUED_EVENT_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct Registry {
    streams: BTreeMap<u64, Stream>,
    pub(super) watches: BTreeMap<WatchId, WatchState>,
    last_id: u64,
    /// Counts the changes of the streams and of the set of watches.
    pub(super) revision: u64,
    /// Counts the changes of what the subscription must cover.
    pub(super) filter_revision: u64,
    /// A sync must fetch the pages of a new pin, or follow a new policy.
    pub(super) needs_sync: bool,
}

struct Stream {
    policy: SyncPolicy,
    reports_only_rows: bool,
    watch_ids: BTreeSet<WatchId>,
    events: VecDeque<Event>,
    /// The values as of the last events that it has taken.
    data_version: DataVersion,
    write_counts: (usize, usize),
}

pub(super) struct WatchState {
    pub query: Arc<WatchedQuery>,
    /// The data on which the latest result is known to hold.
    pub data_version: Option<DataVersion>,
    /// Absent if any commit may affect the latest result.
    pub dependencies: Option<Arc<Dependencies>>,
    /// Why the query could not run on `data_version` without the network.
    pub miss: Option<Error>,
    /// Whether the network has not ended `miss` either.
    pub has_failed_fetch: bool,
    /// The digest and the token of the result that the application has.
    delivered: Option<(Digest, ReadToken)>,
    pending: Option<(Digest, Result<QueryResult>)>,
}

/// Returns a digest that is equal for results between which nothing is reported.
pub(super) fn compute_result_digest(result: &Result<QueryResult>) -> Digest {
    let encoded = match result {
        Ok(QueryResult { rows, earlier_rows, .. }) => {
            let statements = earlier_rows.iter().chain([rows]);
            encode_value(&Vec::from_iter(statements.map(|rows| (&rows.columns, &rows.rows))))
        }
        Err(error) if is_terminal_error(error) => encode_value(&error.to_string()),
        Err(error) => encode_value(&error.kind.to_string()),
    };
    Digest::hash_bytes(&encoded)
}

impl WatchState {
    /// Replaces the pending result by `result`, unless the application has an equivalent one.
    pub fn set_result(
        &mut self,
        digest: Digest,
        result: Result<QueryResult>,
        state: &ReplicaState,
    ) {
        let is_known = self.delivered.as_ref().is_some_and(|(delivered_digest, token)| {
            *delivered_digest == digest
                && !result.as_ref().is_ok_and(|new| is_outdated(token, &new.read_token, state))
        });
        self.pending = (!is_known).then_some((digest, result));
    }

    /// Like [`Self::set_result`]. Returns whether the watch has become ready.
    pub fn set_error(&mut self, error: Error, state: &ReplicaState) -> bool {
        let (result, was_pending) = (Err(error), self.pending.is_some());
        self.set_result(compute_result_digest(&result), result, state);
        self.pending.is_some() && !was_pending
    }

    /// Returns whether an own write has changed the rows of the token that the application has.
    pub fn has_rebased_token(&self, state: &ReplicaState) -> bool {
        let token = self.delivered.as_ref().map(|(_, token)| token);
        token.is_some_and(|token| state.rebase_read_token(token.clone()) != *token)
    }

    fn take_result(&mut self) -> Option<Result<QueryResult>> {
        let (digest, result) = self.pending.take()?;
        let token = result.as_ref().map(|result| result.read_token.clone());
        self.delivered = Some((digest, token.unwrap_or_default()));
        Some(result)
    }
}

/// Returns whether a write based on `old` would conflict, although `new` has the same rows. That is so
/// if an own write has changed those rows, and another commit has restored them.
fn is_outdated(old: &ReadToken, new: &ReadToken, state: &ReplicaState) -> bool {
    let rebased = state.rebase_read_token(old.clone());
    let mut queries = rebased.queries.iter().zip(&new.queries);
    rebased != *old && queries.any(|(left, right)| left.statement.expect != right.statement.expect)
}

fn count_writes(state: &ReplicaState) -> (usize, usize) {
    (state.get_queued_entry_count(), state.get_failed_entry_count())
}

impl Registry {
    pub(super) fn has_stream(&self, id: u64) -> bool {
        self.streams.contains_key(&id)
    }

    /// Returns the strongest policy of any stream.
    pub(super) fn get_sync_policy(&self) -> SyncPolicy {
        self.streams.values().map(|stream| stream.policy).max().unwrap_or_default()
    }

    /// Returns whether the replica must follow the commits of other devices.
    pub(super) fn follows_commits(&self) -> bool {
        !self.watches.is_empty() || self.get_sync_policy() == SyncPolicy::EveryCommit
    }

    pub(super) fn uses_network(&self) -> bool {
        !self.watches.is_empty() || self.get_sync_policy() > SyncPolicy::Watches
    }

    pub(super) fn set_sync_policy(&mut self, stream_id: u64, policy: SyncPolicy) {
        if let Some(stream) = self.streams.get_mut(&stream_id).filter(|it| it.policy != policy) {
            stream.policy = policy;
            self.needs_sync |= policy == SyncPolicy::EveryCommit;
            self.revision += 1;
            self.filter_revision += 1;
        }
    }

    /// Queues an event for each stream that reports more than rows.
    pub fn publish_event(&mut self, create_event: impl Fn() -> Event) {
        for stream in self.streams.values_mut().filter(|stream| !stream.reports_only_rows) {
            if stream.events.len() == MAX_QUEUED_EVENT_COUNT {
                stream.events.pop_front();
            }
            stream.events.push_back(create_event());
        }
    }
}

impl Shared {
    pub(super) fn add_stream(&mut self, reports_only_rows: bool) -> u64 {
        let stream = Stream {
            policy: SyncPolicy::default(),
            reports_only_rows,
            watch_ids: BTreeSet::new(),
            events: VecDeque::new(),
            data_version: DataVersion::read(&self.state),
            write_counts: count_writes(&self.state),
        };
        self.live.last_id += 1;
        self.live.streams.insert(self.live.last_id, stream);
        self.live.last_id
    }

    pub(super) fn remove_stream(&mut self, stream_id: u64) {
        let stream = self.live.streams.get(&stream_id);
        for id in stream.map(|stream| stream.watch_ids.clone()).unwrap_or_default() {
            self.remove_watch(stream_id, id);
        }
        self.live.set_sync_policy(stream_id, SyncPolicy::default());
        self.live.streams.remove(&stream_id);
        self.live.revision += 1;
    }

    pub(super) fn add_watch(
        &mut self,
        stream_id: u64,
        query: WatchedQuery,
        pin: Option<Script>,
    ) -> Result<WatchId> {
        let live = &mut self.live;
        let Some(stream) = live.streams.get_mut(&stream_id) else {
            bail!(InvalidArgument, "the event stream is closed");
        };
        check_limit("the number of watches", live.watches.len() + 1, MAX_WATCH_COUNT)?;
        live.last_id += 1;
        let (id, query) = (live.last_id, Arc::new(query));
        let watch = WatchState {
            query,
            data_version: None,
            dependencies: None,
            miss: None,
            has_failed_fetch: false,
            delivered: None,
            pending: None,
        };
        live.watches.insert(id, watch);
        stream.watch_ids.insert(id);
        live.needs_sync = true;
        live.revision += 1;
        self.state.set_watch_pin(id, pin);
        Ok(id)
    }

    pub(super) fn remove_watch(&mut self, stream_id: u64, id: WatchId) {
        if self.live.streams.get_mut(&stream_id).is_some_and(|stream| stream.watch_ids.remove(&id))
        {
            self.live.watches.remove(&id);
            self.live.revision += 1;
            self.live.filter_revision += 1;
            self.state.set_watch_pin(id, None);
        }
    }

    /// Returns whether the stream `id` has an event, or is closed.
    pub(super) fn is_stream_ready(&self, id: u64) -> bool {
        let Some(stream) = self.live.streams.get(&id) else { return true };
        let has_changed_state = || {
            stream.data_version != DataVersion::read(&self.state)
                || stream.write_counts != count_writes(&self.state)
        };
        !stream.events.is_empty()
            || (!stream.reports_only_rows && has_changed_state())
            || stream.watch_ids.iter().any(|id| self.live.watches[id].pending.is_some())
    }

    pub(super) fn take_events(&mut self, id: u64) -> Vec<Event> {
        let (data_version, write_counts) =
            (DataVersion::read(&self.state), count_writes(&self.state));
        let Some(stream) = self.live.streams.get_mut(&id) else { return Vec::new() };
        let mut events = Vec::from(std::mem::take(&mut stream.events));
        if !stream.reports_only_rows {
            if std::mem::replace(&mut stream.write_counts, write_counts) != write_counts {
                let (queued_write_count, refused_write_count) = write_counts;
                events.push(Event::OutboxChanged { queued_write_count, refused_write_count });
            }
            if std::mem::replace(&mut stream.data_version, data_version) != data_version {
                events.push(Event::DataChanged);
            }
        }
        let Registry { streams, watches, .. } = &mut self.live;
        events.extend(streams[&id].watch_ids.iter().filter_map(|&watch_id| {
            Some(Event::Rows { watch_id, result: watches.get_mut(&watch_id)?.take_result()? })
        }));
        let reports_reset = |event: &Event| matches!(event, Event::Synced(it) if it.was_reset);
        if events.iter().any(reports_reset) {
            self.state.mark_reset_reported();
        }
        events
    }
}
