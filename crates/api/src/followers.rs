//! The application's watches and subscriptions, which share one event stream.

use std::collections::BTreeMap;
use std::time::Duration;

use lazypage_client::{
    Event, EventStream, ReadOptions, Replica, Result, Script, SyncPolicy, WatchId, json,
};
use parking_lot::Mutex;
use serde_json::{Value as Json, json};

use crate::format_json;

/// A wait that has lost a race with [`Followers::close_stream`] ends after this long.
const EVENT_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct State {
    /// Open while there is a follower.
    stream: Option<EventStream>,
    /// By the handle that the application has chosen. A subscription has no id.
    watch_ids: BTreeMap<String, Option<WatchId>>,
}

impl State {
    fn apply_sync_policy(&mut self) {
        let has_subscription = self.watch_ids.values().any(Option::is_none);
        let policy = if has_subscription { SyncPolicy::EveryCommit } else { SyncPolicy::Watches };
        self.stream.take_if(|_| self.watch_ids.is_empty()).iter().for_each(EventStream::close);
        self.stream.iter().for_each(|stream| stream.set_sync_policy(policy));
    }
}

/// Only [`Self::wait_for_events`] waits, and it does so without the lock.
#[derive(Default)]
pub struct Followers(Mutex<State>);

impl Followers {
    /// Adds a watch of `query`, or without one a subscription. Either begins with a sync.
    pub fn add_follower(
        &self,
        replica: &Replica,
        handle: String,
        query: Option<(Script, ReadOptions)>,
    ) -> Result<()> {
        let state = &mut *self.0.lock();
        let stream = state.stream.get_or_insert_with(|| replica.open_event_stream());
        let result = match query {
            Some((script, options)) => stream.add_watch(replica, &script, options).map(Some),
            None => {
                // The change from this policy to `EveryCommit` requests the sync.
                stream.set_sync_policy(SyncPolicy::Outbox);
                Ok(None)
            }
        };
        let result = result.map(|watch_id| _ = state.watch_ids.insert(handle, watch_id));
        state.apply_sync_policy();
        result
    }

    pub fn remove_follower(&self, handle: &str) {
        let state = &mut *self.0.lock();
        if let (Some(stream), Some(Some(id))) = (&state.stream, state.watch_ids.remove(handle)) {
            stream.remove_watch(id);
        }
        state.apply_sync_policy();
    }

    /// Removes all followers, and ends the wait for their events.
    pub fn close_stream(&self) {
        let state = &mut *self.0.lock();
        state.watch_ids.clear();
        state.apply_sync_policy();
    }

    /// Keeps the replica in sync until it has events. Returns the `type` and the JSON `text` of each,
    /// with the `handle` of its watch or a failed sync's `error`.
    pub fn wait_for_events(&self) -> Json {
        let stream = self.0.lock().stream.clone();
        let events = stream.map(|stream| stream.wait_for_events(EVENT_WAIT_TIMEOUT));
        let find_handle = |id: &WatchId| {
            let state = self.0.lock();
            state.watch_ids.iter().find(|(_, other)| **other == Some(*id)).map(|it| it.0.clone())
        };
        let describe_event = |event: &Event| {
            let converted = json::convert_event(event);
            let mut description = json!({ "type": converted["type"] });
            match event {
                Event::Rows { watch_id, .. } => {
                    description["handle"] = find_handle(watch_id).into()
                }
                Event::SyncFailed(_) => description["error"] = converted["error"].clone(),
                _ => {}
            }
            description["text"] = format_json(converted).into();
            description
        };
        events.iter().flatten().map(describe_event).collect()
    }
}
