//! Orders a group's proposals and batches them into log entries.
//!
//! Few entries are in flight at once, so under load the commands that arrive during one round of
//! replication share the next entry. On a busy host, the groups submit at common instants
//! (`pacing`), so that their entries also share network writes and fsyncs.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::errors::ClientWriteError;
use openraft::impls::OneshotResponder;
use openraft::raft::ClientWriteResult;
use openraft::type_config::TypeConfigExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::ProposeError;
use crate::pacing::Pacer;
use crate::raft::{Erased, Payload, Raft, Types};
use crate::replica::Replica;

const MAX_ENTRIES_IN_FLIGHT: usize = 2;
/// The size at which an entry stops taking commands.
const MAX_ENTRY_BYTES: usize = 512 << 10;
/// Added to the size of each command, which bounds the number of small ones.
const COMMAND_OVERHEAD_BYTES: usize = 256;

type Outcome = Result<Erased, ProposeError>;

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

struct Waiter {
    sender: oneshot::Sender<Outcome>,
    _capacity: OwnedSemaphorePermit,
}

struct QueuedCommand {
    term: u64,
    command: Bytes,
    waiter: Waiter,
}

pub(crate) struct ProposalQueue {
    /// `None` once the replica is stopped.
    commands: Mutex<Option<VecDeque<QueuedCommand>>>,
    command_queued: Notify,
    /// The number of commands for which the proposer stops waiting.
    full_batch_size: AtomicUsize,
    capacity: Arc<Semaphore>,
    max_command_bytes: usize,
}

impl ProposalQueue {
    pub fn new(config: &crate::HostConfig) -> Self {
        let max_command_bytes = config.max_command_bytes.min(1 << 30);
        let capacity = config.max_pending_bytes.max(max_command_bytes + COMMAND_OVERHEAD_BYTES);
        Self {
            commands: Mutex::new(Some(VecDeque::new())),
            command_queued: Notify::new(),
            full_batch_size: AtomicUsize::new(0),
            capacity: Arc::new(Semaphore::new(capacity.min(Semaphore::MAX_PERMITS))),
            max_command_bytes,
        }
    }

    /// Enqueues `command` for `term`, or fails the proposal with the error in `term`.
    pub fn enqueue_command<R>(
        &self,
        term: Result<u64, ProposeError>,
        command: Bytes,
    ) -> Proposal<R> {
        let (sender, receiver) = oneshot::channel();
        let mut commands = self.commands.lock();
        match (
            self.reserve_capacity(command.len()).and_then(|permit| Ok((permit, term?))),
            &mut *commands,
        ) {
            (Ok((permit, term)), Some(commands)) => {
                let waiter = Waiter { sender, _capacity: permit };
                commands.push_back(QueuedCommand { term, command, waiter });
                // Each notification may wake a thread.
                if commands.len() == 1 || self.is_full_batch(commands) {
                    self.command_queued.notify_one();
                }
            }
            (Ok(_), None) => drop(sender.send(Err(ProposeError::NotLeader { leader: None }))),
            (Err(error), _) => drop(sender.send(Err(error))),
        }
        Proposal { receiver, response_type: PhantomData }
    }

    fn reserve_capacity(&self, size: usize) -> Result<OwnedSemaphorePermit, ProposeError> {
        if size > self.max_command_bytes {
            return Err(ProposeError::TooLarge { size, limit: self.max_command_bytes });
        }
        let permit_count = (size + COMMAND_OVERHEAD_BYTES) as u32;
        let permit = self.capacity.clone().try_acquire_many_owned(permit_count);
        permit.map_err(|_| ProposeError::Overloaded)
    }

    fn is_empty(&self) -> bool {
        self.commands.lock().as_ref().is_none_or(VecDeque::is_empty)
    }

    fn is_full_batch(&self, commands: &VecDeque<QueuedCommand>) -> bool {
        commands.len() >= self.full_batch_size.load(Ordering::Relaxed)
            || commands.iter().map(|queued| queued.command.len()).sum::<usize>() >= MAX_ENTRY_BYTES
    }

    fn has_full_batch(&self) -> bool {
        self.commands.lock().as_ref().is_some_and(|commands| self.is_full_batch(commands))
    }

    /// Removes the commands of the next entry, which all have the same term.
    fn take_batch(&self) -> Option<(u64, Vec<Bytes>, Vec<Waiter>)> {
        let mut queue = self.commands.lock();
        let queue = queue.as_mut()?;
        let term = queue.front()?.term;
        let (mut commands, mut waiters, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while byte_count < MAX_ENTRY_BYTES
            && let Some(queued) = queue.pop_front_if(|queued| queued.term == term)
        {
            byte_count += queued.command.len() + COMMAND_OVERHEAD_BYTES;
            commands.push(queued.command);
            waiters.push(queued.waiter);
        }
        Some((term, commands, waiters))
    }

    /// Refuses the queued commands and all later ones.
    pub fn close(&self) {
        let commands = self.commands.lock().take().into_iter().flatten();
        let waiters = commands.map(|queued| queued.waiter).collect();
        complete_waiters(waiters, Err(ProposeError::NotLeader { leader: None }));
    }
}

fn complete_waiters(waiters: Vec<Waiter>, result: Result<Vec<Erased>, ProposeError>) {
    let mut responses = result.map(Vec::into_iter);
    for Waiter { sender, _capacity: capacity } in waiters {
        drop(capacity);
        let _ = sender.send(match &mut responses {
            Ok(responses) => responses.next().ok_or(ProposeError::Unknown),
            Err(error) => Err(error.clone()),
        });
    }
}

/// Distinguishes a write that was not appended from one whose outcome is unknown.
pub(crate) fn convert_write_error(error: ClientWriteError<Types>) -> ProposeError {
    match error {
        ClientWriteError::ForwardToLeader(hint) => {
            ProposeError::NotLeader { leader: hint.leader_id }
        }
        ClientWriteError::PreconditionFailed(_) => ProposeError::NotLeader { leader: None },
        _ => ProposeError::Unknown,
    }
}

/// Submits `payload` if the replica leads `term`, and returns a future of its responses.
pub(crate) async fn submit_entry<'a>(
    replica: &'a Replica,
    raft: &Raft,
    term: u64,
    payload: Payload,
) -> impl Future<Output = Result<Vec<Erased>, ProposeError>> + use<'a> {
    let (sender, receiver) = Types::oneshot::<ClientWriteResult<Types>>();
    let refusal = replica.get_serving_term(Some(term)).err();
    if refusal.is_none() {
        // If Raft has stopped, the responder is dropped and the outcome is unknown.
        let responder = OneshotResponder::new(sender);
        let _ = raft.write(payload).with_leader(term).responder(responder).await;
    }
    async move {
        refusal.map_or(Ok(()), Err)?;
        let result = replica.run_while_serving(term, receiver).await?;
        let response = result.map_err(|_| ProposeError::Unknown)?.map_err(convert_write_error)?;
        Ok(response.data.values.into_inner())
    }
}

/// Counts an entry as in flight on its host.
struct InFlightGuard<'a>(&'a Mutex<Pacer>);

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().record_completion();
    }
}

/// Waits until the next entry should be submitted.
async fn wait_for_batch(replica: &Replica) {
    let (queue, host) = (&replica.proposals, &replica.host);
    while queue.is_empty() {
        queue.command_queued.notified().await;
    }
    let Some(period) = host.pacer.lock().get_period(Instant::now()) else { return };
    queue.full_batch_size.store(host.pacer.lock().get_full_batch_size(), Ordering::Relaxed);
    let batch_filled = async {
        while !queue.has_full_batch() {
            queue.command_queued.notified().await;
        }
    };
    let _ = timeout_at(host.get_next_tick(period), batch_filled).await;
}

/// Moves queued commands into the log.
pub(crate) async fn run_proposer(replica: &Replica, raft: &Raft) {
    let mut in_flight = FuturesUnordered::new();
    let mut batch_ready = pin!(wait_for_batch(replica));
    loop {
        let has_capacity = in_flight.len() < MAX_ENTRIES_IN_FLIGHT;
        tokio::select! {
            biased;
            Some(()) = in_flight.next() => continue,
            () = &mut batch_ready, if has_capacity => batch_ready.set(wait_for_batch(replica)),
        }
        let Some((term, commands, waiters)) = replica.proposals.take_batch() else { continue };
        replica.host.pacer.lock().record_submission(replica.group_id, commands.len());
        let guard = InFlightGuard(&replica.host.pacer);
        let result = submit_entry(replica, raft, term, Payload::Commands(commands)).await;
        in_flight.push(result.map(|result| {
            drop(guard);
            complete_waiters(waiters, result);
        }));
    }
}
