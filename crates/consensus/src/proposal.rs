//! A group's commands and read barriers, from the call until the driver's next round takes them.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::applied::Erased;
use crate::{HostConfig, ProposeError};

/// The size at which an entry stops taking commands.
const MAX_ENTRY_BYTES: usize = 512 << 10;
/// Added to the size of each command, which bounds the number of small ones.
const COMMAND_OVERHEAD_BYTES: usize = 256;

type Outcome = Result<Erased, ProposeError>;

/// Receives the applied index. Dropping it fails the read barrier.
pub(crate) type ReadWaiter = oneshot::Sender<u64>;

/// The outcome of a proposed command. Dropping it does not cancel the command.
pub struct Proposal<R> {
    receiver: oneshot::Receiver<Outcome>,
    response_type: PhantomData<fn() -> R>,
}

impl<R: 'static> Future for Proposal<R> {
    type Output = Result<R, ProposeError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.receiver.poll_unpin(context).map(|outcome| {
            let response = outcome.unwrap_or(Err(ProposeError::Unknown))?;
            Ok(*response.downcast().expect("the group's state machine returns this type"))
        })
    }
}

/// The sender of a command's outcome. Dropping it gives [`ProposeError::Unknown`].
pub(crate) struct CommandWaiter {
    capacity: OwnedSemaphorePermit,
    sender: oneshot::Sender<Outcome>,
}

impl CommandWaiter {
    pub fn send_outcome(self, outcome: Outcome) {
        drop(self.capacity);
        let _ = self.sender.send(outcome);
    }
}

struct QueuedCommand {
    term: u64,
    command: Bytes,
    waiter: CommandWaiter,
}

/// How urgently a queue needs a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    None,
    NextRound,
    /// The commands fill an entry.
    Immediate,
}

#[derive(Default)]
struct Queues {
    commands: VecDeque<QueuedCommand>,
    command_bytes: usize,
    reads: Vec<ReadWaiter>,
    is_closed: bool,
}

impl Queues {
    fn get_command_demand(&self, full_batch_size: usize) -> Demand {
        match self.commands.len() {
            0 => Demand::None,
            count if count < full_batch_size && self.command_bytes < MAX_ENTRY_BYTES => {
                Demand::NextRound
            }
            _ => Demand::Immediate,
        }
    }

    fn pop_command(&mut self, predicate: impl FnOnce(u64) -> bool) -> Option<QueuedCommand> {
        let queued = self.commands.pop_front_if(|queued| predicate(queued.term))?;
        self.command_bytes -= queued.command.len();
        Some(queued)
    }
}

pub(crate) struct ProposalQueue {
    queues: Mutex<Queues>,
    capacity: Arc<Semaphore>,
    max_command_bytes: usize,
}

impl ProposalQueue {
    pub fn new(config: &HostConfig) -> Self {
        let max_command_bytes = config.max_command_bytes.min(1 << 30);
        let capacity = config.max_pending_bytes.max(max_command_bytes + COMMAND_OVERHEAD_BYTES);
        Self {
            queues: Mutex::default(),
            capacity: Arc::new(Semaphore::new(capacity.min(Semaphore::MAX_PERMITS))),
            max_command_bytes,
        }
    }

    /// Enqueues `command` for `term`, or fails the proposal with the error in `term`. Also returns
    /// the queue's demand if the command has raised it.
    pub fn enqueue_command<R>(
        &self,
        term: Result<u64, ProposeError>,
        command: Bytes,
        full_batch_size: usize,
    ) -> (Proposal<R>, Demand) {
        let (sender, receiver) = oneshot::channel();
        let admission = self.reserve_capacity(command.len()).and_then(|it| Ok((it, term?)));
        let mut queues = self.queues.lock();
        let previous_demand = queues.get_command_demand(full_batch_size);
        match admission {
            Ok((capacity, term)) if !queues.is_closed => {
                queues.command_bytes += command.len();
                let waiter = CommandWaiter { capacity, sender };
                queues.commands.push_back(QueuedCommand { term, command, waiter });
            }
            Ok(_) => drop(sender.send(Err(ProposeError::NotLeader { leader: None }))),
            Err(error) => drop(sender.send(Err(error))),
        }
        let demand = queues.get_command_demand(full_batch_size);
        let proposal = Proposal { receiver, response_type: PhantomData };
        (proposal, if demand > previous_demand { demand } else { Demand::None })
    }

    /// Returns the queue's demand if the read has raised it.
    pub fn enqueue_read(&self, waiter: ReadWaiter) -> Demand {
        let mut queues = self.queues.lock();
        if !queues.is_closed {
            queues.reads.push(waiter);
        }
        if queues.reads.len() == 1 { Demand::NextRound } else { Demand::None }
    }

    fn reserve_capacity(&self, size: usize) -> Result<OwnedSemaphorePermit, ProposeError> {
        if size > self.max_command_bytes {
            return Err(ProposeError::TooLarge { size, limit: self.max_command_bytes });
        }
        let permit_count = (size + COMMAND_OVERHEAD_BYTES) as u32;
        let permit = self.capacity.clone().try_acquire_many_owned(permit_count);
        permit.map_err(|_| ProposeError::Overloaded)
    }

    /// Returns the demand of the reads, and of the commands if `includes_commands`.
    pub fn get_demand(&self, includes_commands: bool, full_batch_size: usize) -> Demand {
        let queues = self.queues.lock();
        let read_demand = if queues.reads.is_empty() { Demand::None } else { Demand::NextRound };
        match includes_commands {
            true => read_demand.max(queues.get_command_demand(full_batch_size)),
            false => read_demand,
        }
    }

    pub fn take_reads(&self) -> Vec<ReadWaiter> {
        std::mem::take(&mut self.queues.lock().reads)
    }

    /// Removes the commands of the next entry of `term`.
    pub fn take_commands(&self, term: u64) -> (Vec<Bytes>, Vec<CommandWaiter>) {
        let mut queues = self.queues.lock();
        let (mut commands, mut waiters, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while byte_count < MAX_ENTRY_BYTES
            && let Some(queued) = queues.pop_command(|queued_term| queued_term == term)
        {
            byte_count += queued.command.len() + COMMAND_OVERHEAD_BYTES;
            commands.push(queued.command);
            waiters.push(queued.waiter);
        }
        (commands, waiters)
    }

    /// Refuses the oldest commands, up to the first one of `serving_term`.
    pub fn refuse_commands(&self, serving_term: Option<u64>, error: &ProposeError) {
        let mut queues = self.queues.lock();
        while let Some(queued) = queues.pop_command(|term| Some(term) != serving_term) {
            queued.waiter.send_outcome(Err(error.clone()));
        }
    }

    /// Refuses the queued commands and reads, and all later ones.
    pub fn close(&self) {
        self.queues.lock().is_closed = true;
        self.refuse_all();
    }

    /// Refuses the queued commands and reads.
    pub fn refuse_all(&self) {
        self.take_reads();
        self.refuse_commands(None, &ProposeError::NotLeader { leader: None });
    }
}
