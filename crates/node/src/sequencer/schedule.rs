//! Decides which write of a volume runs next, and who holds its reservation. No I/O or clocks.
//!
//! Reservations are granted first come, first served, and only to a ticket whose device is waiting.
//! The writes that are queued when one reservation ends run before the next is granted. A
//! reservation only delays other writes, so safety never depends on it.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use lazypage_core::{Error, Result};
use tokio::sync::oneshot;

/// How long a ticket keeps its position after its last request.
const TICKET_LIFETIME: Duration = Duration::from_secs(120);
const MAX_TICKETS: usize = 4096;
/// Requests that wait on one ticket: the original, a hedge and retries.
const MAX_WAITERS_PER_TICKET: usize = 4;

/// A request for the reservation.
#[derive(Clone, Copy, Debug)]
pub struct ReservationRequest {
    pub ticket: u64,
    pub duration: Duration,
    /// Whether asking again extends a reservation that is already held.
    pub is_renewable: bool,
}

/// The ticket that a write carries.
#[derive(Clone, Copy, Debug)]
pub struct TicketUse {
    pub ticket: u64,
    /// The write is the last of its exchange.
    pub ends_reservation: bool,
}

struct Ticket {
    request: ReservationRequest,
    requested_at: Instant,
    waiters: Vec<oneshot::Sender<Duration>>,
}

/// What the volume's worker does next.
#[derive(Debug, PartialEq)]
pub enum Step<J> {
    Run(J),
    /// Nothing, until a new request arrives or the reservation expires at this time.
    Idle(Option<Instant>),
}

/// The queued writes, of type `J`, and the reservation tickets of one volume.
pub struct Schedule<J> {
    jobs: VecDeque<(Option<TicketUse>, J)>,
    tickets: VecDeque<Ticket>,
    /// The ticket that holds the reservation, and its deadline.
    holder: Option<(u64, Instant)>,
    /// Queued writes that run before the next grant.
    drain_count: usize,
}

impl<J> Default for Schedule<J> {
    fn default() -> Self {
        Self { jobs: VecDeque::new(), tickets: VecDeque::new(), holder: None, drain_count: 0 }
    }
}

impl<J> Schedule<J> {
    /// Queues a write. The caller bounds the number of writes.
    pub fn push_job(&mut self, ticket: Option<TicketUse>, job: J) {
        self.jobs.push_back((ticket, job));
    }

    /// Returns whether a write is queued.
    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Queues a ticket, or rejoins it. The receiver gets the duration of the grant.
    pub fn request_reservation(
        &mut self,
        request: ReservationRequest,
        now: Instant,
    ) -> Result<oneshot::Receiver<Duration>> {
        let (sender, receiver) = oneshot::channel();
        if let Some((ticket, deadline)) = &mut self.holder
            && *ticket == request.ticket
            && *deadline > now
        {
            if request.is_renewable {
                *deadline = now + request.duration;
            }
            let _ = sender.send(*deadline - now);
        } else if let Some(ticket) =
            self.tickets.iter_mut().find(|ticket| ticket.request.ticket == request.ticket)
        {
            if ticket.waiters.len() == MAX_WAITERS_PER_TICKET {
                ticket.waiters.remove(0);
            }
            ticket.waiters.push(sender);
            (ticket.request, ticket.requested_at) = (request, now);
        } else {
            self.drop_abandoned_tickets(now);
            if self.tickets.len() >= MAX_TICKETS {
                let message = format!("{MAX_TICKETS} writers already wait for this volume");
                return Err(Error::overloaded(message, Duration::from_secs(1)));
            }
            if self.tickets.is_empty() {
                self.drain_count = self.jobs.len();
            }
            self.tickets.push_back(Ticket { request, requested_at: now, waiters: vec![sender] });
        }
        Ok(receiver)
    }

    /// Removes `ticket` from the queue, and ends its reservation.
    pub fn release_ticket(&mut self, ticket: u64) {
        self.tickets.retain(|queued| queued.request.ticket != ticket);
        if self.holder.is_some_and(|(holder, _)| holder == ticket) {
            self.end_reservation();
        }
    }

    /// Returns whether a reservation is held or a ticket keeps a position.
    pub fn has_tickets(&mut self, now: Instant) -> bool {
        self.drop_abandoned_tickets(now);
        self.holder.is_some() || !self.tickets.is_empty()
    }

    /// Returns the next step. Call it only while no write is running, since it may grant.
    pub fn take_step(&mut self, now: Instant) -> Step<J> {
        if self.holder.is_some_and(|(_, deadline)| deadline <= now) {
            self.end_reservation();
        }
        if self.holder.is_none() && self.drain_count == 0 {
            self.grant_reservation(now);
        }
        let Some((holder, deadline)) = self.holder else {
            self.drain_count = self.drain_count.saturating_sub(1);
            return self.jobs.pop_front().map_or(Step::Idle(None), |(_, job)| Step::Run(job));
        };
        let is_holder = |ticket: Option<TicketUse>| ticket.is_some_and(|t| t.ticket == holder);
        let position = self.jobs.iter().position(|(ticket, _)| is_holder(*ticket));
        let Some((ticket, job)) = position.and_then(|position| self.jobs.remove(position)) else {
            return Step::Idle(Some(deadline));
        };
        if ticket.is_some_and(|ticket| ticket.ends_reservation) {
            self.end_reservation();
        }
        Step::Run(job)
    }

    fn end_reservation(&mut self) {
        self.holder = None;
        self.drain_count = self.jobs.len();
    }

    fn grant_reservation(&mut self, now: Instant) {
        let position = self.tickets.iter().position(Ticket::is_waiting);
        if let Some(ticket) = position.and_then(|position| self.tickets.remove(position)) {
            self.holder = Some((ticket.request.ticket, now + ticket.request.duration));
            for waiter in ticket.waiters {
                let _ = waiter.send(ticket.request.duration);
            }
        }
    }

    fn drop_abandoned_tickets(&mut self, now: Instant) {
        self.tickets
            .retain(|ticket| now < ticket.requested_at + TICKET_LIFETIME || ticket.is_waiting());
    }
}

impl Ticket {
    fn is_waiting(&self) -> bool {
        self.waiters.iter().any(|waiter| !waiter.is_closed())
    }
}

#[cfg(test)]
#[path = "schedule_tests.rs"]
mod tests;
