//! Pairs requests with their replies.

use std::collections::HashMap;

use lazypage_core::wire::SnapshotInfo;

use crate::event::{Event, EventBody, Reply, Request, Timestamp};

/// A request and the replies that were received.
pub struct Call<'a> {
    pub start: Timestamp,
    pub request: &'a Request,
    pub replies: Vec<(Timestamp, &'a Reply)>,
}

impl<'a> Call<'a> {
    /// Returns the snapshot that the call's pages belong to.
    pub fn find_snapshot(&self) -> Option<&'a SnapshotInfo> {
        self.replies.iter().find_map(|(_, reply)| match reply {
            Reply::Snapshot(snapshot) => Some(snapshot),
            _ => None,
        })
    }
}

/// Returns the calls in the order of their start. `events` is sorted by time.
pub fn group_calls(events: &[Event]) -> Vec<Call<'_>> {
    let mut calls: Vec<Call> = Vec::new();
    let mut call_indexes = HashMap::new();
    for event in events {
        match &event.body {
            EventBody::Request(call_id, request) => {
                call_indexes.insert(*call_id, calls.len());
                calls.push(Call { start: event.time, request, replies: Vec::new() });
            }
            EventBody::Reply(call_id, reply) => {
                if let Some(&index) = call_indexes.get(call_id) {
                    calls[index].replies.push((event.time, reply));
                }
            }
            _ => {}
        }
    }
    calls
}
