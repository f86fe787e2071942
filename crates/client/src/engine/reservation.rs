//! Reservations, which delay a volume's other writers so that one write finds its base current.
//!
//! No guarantee depends on them, so a renewal or release that fails is ignored.

use std::time::Duration;

use lazypage_core::{
    Result,
    script::Script,
    wire::{Exchange, Operation, Reserve},
};
use lazypage_replica::{Ticket, TicketStatus};

use super::{Engine, Retry};

/// Enough to download a grant's pages and upload a commit on a bad link.
const RETRY_DURATION_MS: u32 = 2_000;
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

impl Engine {
    pub(super) fn get_ticket_number(&self) -> u64 {
        *self.lock().ticket_number.get_or_insert_with(|| self.client.generate_random_number())
    }

    /// Returns the ticket of a write that queues for a reservation if it is refused.
    pub fn create_retry_ticket(&self) -> Ticket {
        let reserve = Reserve { duration_ms: RETRY_DURATION_MS, only_if_refused: true };
        Ticket { number: self.get_ticket_number(), reserve: Some(reserve) }
    }

    /// If the last strict retry needed a reservation, syncs under one and prefetches `script`, so
    /// that no upload is wasted on a stale base. Returns whether it did.
    pub fn reserve_if_contended(&self, script: Script) -> Result<bool> {
        let is_contended = self.is_contended();
        if is_contended {
            self.sync_under_reservation(&[script])?;
        }
        Ok(is_contended)
    }

    /// Returns whether the replica is online, and its last strict retry needed a reservation.
    pub fn is_contended(&self) -> bool {
        let shared = self.lock();
        shared.is_contended && !shared.is_offline
    }

    fn sync_under_reservation(&self, scripts: &[Script]) -> Result<()> {
        let lsn = self.lock_current().state.get_lsn();
        let reserve = Some(Reserve { duration_ms: RETRY_DURATION_MS, only_if_refused: false });
        let ticket = Ticket { number: self.get_ticket_number(), reserve };
        let snapshot = self.sync(scripts, Some(&ticket), &mut Retry::new(self))?.snapshot;
        self.lock().is_contended = Some(snapshot.id.lsn) != lsn;
        Ok(())
    }

    /// Syncs under a reservation and prefetches `scripts`. Returns the number of the ticket, which the
    /// caller must use for a write or release.
    pub fn acquire_reservation(&self, scripts: &[Script]) -> Result<u64> {
        self.sync_under_reservation(scripts)?;
        let number = self.get_ticket_number();
        self.retire_ticket(false);
        Ok(number)
    }

    pub fn release_reservation(&self, number: u64) {
        self.request_reservation(number, 0, RELEASE_TIMEOUT);
    }

    /// Waits for the sync, and any grant, that follows the refusal of a write with the retry ticket.
    pub fn wait_for_grant(&self) -> Result<()> {
        self.lock().is_contended = true;
        let (number, mut retry) = (self.get_ticket_number(), Retry::new(self));
        let status = self.upload_until(&mut retry, None, |shared| {
            Some(shared.get_ticket_status(number)).filter(|it| *it != TicketStatus::Pending)
        })?;
        if status == TicketStatus::Granted {
            return Ok(());
        }
        let reserve = Some(Reserve { duration_ms: RETRY_DURATION_MS, only_if_refused: false });
        self.sync(&[], Some(&Ticket { number, reserve }), &mut retry).map(drop)
    }

    /// Ends the use of the current ticket. `may_be_held` releases it, which takes a round trip.
    pub fn retire_ticket(&self, may_be_held: bool) {
        let number = self.lock().ticket_number.take();
        if let Some(number) = number.filter(|_| may_be_held) {
            self.release_reservation(number);
        }
    }

    pub(super) fn request_reservation(&self, number: u64, duration_ms: u32, timeout: Duration) {
        let reserve = Some(Reserve { duration_ms, only_if_refused: false });
        let exchange = Exchange { ticket: Some(number), reserve, ..Exchange::default() };
        if let Ok(mut stream) = self.start_call(Operation::Exchange(exchange), false) {
            let retry = Retry::with_timeout(self, timeout);
            while let Ok(Some(_)) = self.receive_frame(&mut stream, &retry) {}
        }
    }
}
