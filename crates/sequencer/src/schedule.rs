//! Decides which write of a volume runs next, and who holds its reservation.
//!
//! Reservations are granted first come, first served, and only to a ticket whose device is waiting.
//! As many writes as are queued when one reservation ends run before the next is granted. A
//! reservation only delays other writes, so safety never depends on it.

use std::{collections::VecDeque, time::Duration};

use lazypage_core::{Error, Result};

use crate::{
    Notification, ReservationRequest, Submission, Time, Waiter, fair_queue::FairQueue,
    sequencer::Notifications,
};

/// How long a ticket keeps its position after its last request.
const TICKET_LIFETIME: Duration = Duration::from_secs(120);
const MAX_TICKETS: usize = 4096;
/// Requests that wait on one ticket: the original, a hedge and retries.
const MAX_WAITERS_PER_TICKET: usize = 4;
/// This much of a reservation is a slow round trip, and does not count towards the device's share.
const FREE_RESERVATION_TIME: Duration = Duration::from_secs(1);

struct Ticket<W> {
    request: ReservationRequest,
    requested_at: Time,
    waiters: Vec<W>,
}

impl<W: Waiter> Ticket<W> {
    fn is_waiting(&self) -> bool {
        self.waiters.iter().any(W::is_waiting)
    }
}

struct Holder {
    request: ReservationRequest,
    granted_at: Time,
    deadline: Time,
}

/// The queued writes and the reservation tickets of one volume.
pub struct Schedule<J, W> {
    pub queue: FairQueue<(Submission, J)>,
    tickets: VecDeque<Ticket<W>>,
    holder: Option<Holder>,
    /// The number of writes that run before the next grant.
    drain_count: usize,
}

impl<J, W: Waiter> Schedule<J, W> {
    pub fn new() -> Self {
        Self { queue: FairQueue::default(), tickets: VecDeque::new(), holder: None, drain_count: 0 }
    }

    /// Queues a ticket, or rejoins it.
    pub fn request_reservation(
        &mut self,
        request: ReservationRequest,
        waiter: W,
        now: Time,
        notifications: &mut Notifications<W>,
    ) -> Result<()> {
        self.queue.record_request(&request.device, now);
        if let Some(Holder { request: held, deadline, .. }) = &mut self.holder
            && held.ticket == request.ticket
            && *deadline > now
        {
            if request.is_renewable {
                *deadline = now + request.duration;
            }
            notifications.push_back((waiter, Notification::Granted(*deadline - now)));
        } else if let Some(ticket) =
            self.tickets.iter_mut().find(|ticket| ticket.request.ticket == request.ticket)
        {
            if ticket.waiters.len() == MAX_WAITERS_PER_TICKET {
                ticket.waiters.remove(0);
            }
            ticket.waiters.push(waiter);
            (ticket.request, ticket.requested_at) = (request, now);
        } else {
            self.drop_abandoned_tickets(now);
            if self.tickets.len() >= MAX_TICKETS {
                let message = format!("{MAX_TICKETS} writers already wait for this volume");
                return Err(Error::overloaded(message, Duration::from_secs(1)));
            }
            if self.tickets.is_empty() {
                self.drain_count = self.queue.count_jobs();
            }
            self.tickets.push_back(Ticket { request, requested_at: now, waiters: vec![waiter] });
        }
        Ok(())
    }

    /// Removes `ticket` from the queue, and ends its reservation.
    pub fn release_ticket(&mut self, ticket: u64, now: Time) {
        self.tickets.retain(|queued| queued.request.ticket != ticket);
        if self.holder.as_ref().is_some_and(|holder| holder.request.ticket == ticket) {
            self.end_reservation(now);
        }
    }

    /// Ends the reservation and drops all tickets. Returns their waiters.
    pub fn cancel_tickets(&mut self) -> impl Iterator<Item = W> {
        self.holder = None;
        self.tickets.drain(..).flat_map(|ticket| ticket.waiters)
    }

    pub fn is_reserved(&self) -> bool {
        self.holder.is_some()
    }

    /// Returns whether a reservation is held or a ticket keeps a position.
    pub fn has_tickets(&mut self, now: Time) -> bool {
        self.drop_abandoned_tickets(now);
        self.holder.is_some() || !self.tickets.is_empty()
    }

    /// Returns the next write, or when to ask again. It may grant, so no write may be running.
    pub fn pop_write(
        &mut self,
        now: Time,
        notifications: &mut Notifications<W>,
    ) -> Result<(Submission, J), Option<Time>> {
        if self.holder.as_ref().is_some_and(|holder| holder.deadline <= now) {
            self.end_reservation(now);
        }
        if self.holder.is_none() && self.drain_count > 0 {
            self.drain_count -= 1;
            match self.queue.pop_job(now) {
                Ok(write) => return Ok(write),
                Err(_) => self.drain_count = 0,
            }
        }
        let grant_time = self.grant_reservation(now, notifications);
        let Some(holder) = &self.holder else {
            return self
                .queue
                .pop_job(now)
                .map_err(|time| time.into_iter().chain(grant_time).min());
        };
        let has_ticket = |(submission, _): &(Submission, J)| {
            submission.ticket.is_some_and(|used| used.ticket == holder.request.ticket)
        };
        self.queue.remove_job(has_ticket).ok_or(Some(holder.deadline))
    }

    /// Ends the reservation if `submission` is the last write of its holder.
    pub fn finish_write(&mut self, submission: &Submission, now: Time) {
        if let Some(used) = submission.ticket.filter(|used| used.ends_reservation)
            && self.holder.as_ref().is_some_and(|holder| holder.request.ticket == used.ticket)
        {
            self.end_reservation(now);
        }
    }

    fn end_reservation(&mut self, now: Time) {
        if let Some(holder) = self.holder.take().filter(|holder| !holder.request.is_renewable) {
            let held_time = now.min(holder.deadline) - holder.granted_at;
            let charged_time = held_time.saturating_sub(FREE_RESERVATION_TIME);
            self.queue.charge_time(&holder.request.device, charged_time, now);
        }
        self.drain_count = self.queue.count_jobs();
    }

    /// Grants a free reservation. If only delayed devices wait for it, returns when one is due.
    fn grant_reservation(
        &mut self,
        now: Time,
        notifications: &mut Notifications<W>,
    ) -> Option<Time> {
        if self.holder.is_some() {
            return None;
        }
        let find_delay = |ticket: &Ticket<W>| self.queue.find_delay(&ticket.request.device, now);
        let is_due = |ticket: &Ticket<W>| ticket.is_waiting() && find_delay(ticket).is_none();
        let Some(index) = self.tickets.iter().position(is_due) else {
            return self.tickets.iter().filter(|it| it.is_waiting()).filter_map(find_delay).min();
        };
        let Ticket { request, waiters, .. } = self.tickets.remove(index)?;
        let grant = Notification::Granted(request.duration);
        let waiters = waiters.into_iter().filter(W::is_waiting);
        notifications.extend(waiters.map(|waiter| (waiter, grant.clone())));
        self.holder = Some(Holder { granted_at: now, deadline: now + request.duration, request });
        None
    }

    fn drop_abandoned_tickets(&mut self, now: Time) {
        self.tickets
            .retain(|ticket| now < ticket.requested_at + TICKET_LIFETIME || ticket.is_waiting());
    }
}
