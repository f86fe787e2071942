//! The driver's input from other threads.

use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::message::Message;
use crate::proposal::Demand;
use crate::replica::GroupReplica;
use crate::running::Operation;
use crate::{GroupId, Health, NodeId};

/// The number of waiting events from which peers' batches are refused. Each peer sends one at a
/// time, and each other event has a caller that waits for it.
const MAX_EVENTS_BEFORE_BATCH: usize = 16_384;

/// A peer's request.
pub(crate) struct InboundBatch {
    pub sender: NodeId,
    pub messages: Vec<Message>,
    pub byte_count: usize,
    pub response: oneshot::Sender<Bytes>,
}

pub(crate) enum Event {
    Batch(InboundBatch),
    Start(Box<GroupReplica>),
    Stop(GroupId),
    Operation(GroupId, Operation),
}

#[derive(Default)]
struct State {
    events: Vec<Event>,
    /// The groups whose proposal queue has raised its demand.
    demanding_groups: Vec<GroupId>,
    /// While set, the driver wakes by itself for the next round.
    is_round_scheduled: bool,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    pub wakeup: Notify,
    pub is_busy: AtomicBool,
    pub is_releasing_leadership: AtomicBool,
    pub health: Mutex<Health>,
    /// The number of commands that fill an entry. The driver sets it.
    pub full_batch_size: AtomicUsize,
}

impl Inbox {
    /// Drops `event` if the driver has ended or is overloaded.
    pub fn push_event(&self, event: Event) {
        let mut state = self.state.lock();
        let is_full = state.events.len() >= MAX_EVENTS_BEFORE_BATCH;
        if !(state.is_closed || is_full && matches!(event, Event::Batch(_))) {
            state.events.push(event);
            drop(state);
            self.wakeup.notify_one();
        }
    }

    /// Wakes the driver only if necessary, since that may wake a thread.
    pub fn push_demand(&self, group_id: GroupId, demand: Demand) {
        if demand > Demand::None {
            let mut state = self.state.lock();
            state.demanding_groups.push(group_id);
            if demand == Demand::Immediate || !state.is_round_scheduled {
                drop(state);
                self.wakeup.notify_one();
            }
        }
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.state.lock().events)
    }

    pub fn take_demanding_groups(&self) -> Vec<GroupId> {
        std::mem::take(&mut self.state.lock().demanding_groups)
    }

    pub fn set_round_scheduled(&self, is_round_scheduled: bool) {
        let mut state = self.state.lock();
        state.is_round_scheduled = is_round_scheduled;
        if !is_round_scheduled && !state.demanding_groups.is_empty() {
            self.wakeup.notify_one();
        }
    }

    /// Drops the waiting events and all later ones.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.take_events();
    }
}
