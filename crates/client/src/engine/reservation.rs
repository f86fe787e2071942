//! Reservations, which delay a volume's other writers so that one write finds its base current.
//!
//! No guarantee depends on them, so a renewal or release that fails is ignored.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use lazypage_core::{
    Result,
    script::Script,
    wire::{Exchange, Operation, Reserve},
};
use lazypage_replica::{Ticket, TicketStatus};

use super::{Engine, Retry};

/// Enough to download a grant's pages and upload a commit on a bad link.
const RETRY_DURATION_MS: u32 = 2_000;
/// How long other writers wait after the holder of a renewed reservation disappears.
const RENEWED_DURATION_MS: u32 = 10_000;
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

impl Engine {
    fn get_ticket_number(&self) -> u64 {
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

    fn request_reservation(&self, number: u64, duration_ms: u32, timeout: Duration) {
        let reserve = Some(Reserve { duration_ms, only_if_refused: false });
        let exchange = Exchange { ticket: Some(number), reserve, ..Exchange::default() };
        if let Ok(mut stream) = self.start_call(Operation::Exchange(exchange), false) {
            let retry = Retry::with_timeout(self, timeout);
            while let Ok(Some(_)) = self.receive_frame(&mut stream, &retry) {}
        }
    }

    /// Syncs under a reservation, and renews it while `write` runs with its ticket.
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    pub fn run_reserved<T>(&self, write: impl FnOnce(Ticket) -> Result<T>) -> Result<T> {
        let number = self.get_ticket_number();
        let reserve = Some(Reserve { duration_ms: RENEWED_DURATION_MS, only_if_refused: false });
        self.sync(&[], Some(&Ticket { number, reserve }), &mut Retry::new(self))?;
        let interval = (self.lock().get_granted_duration() / 3).max(MIN_RENEWAL_INTERVAL);
        let is_finished = AtomicBool::new(false);
        let renew = || {
            let check = || is_finished.load(Ordering::Relaxed).then_some(());
            while self.wait_until(self.get_time() + interval, |_, _| check()).is_none() {
                self.request_reservation(number, RENEWED_DURATION_MS, interval);
            }
        };
        let write = || write(Ticket { number, reserve: None });
        let result = if self.client.platform.is_cooperative() {
            write()
        } else {
            std::thread::scope(|scope| {
                scope.spawn(renew);
                let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(write));
                self.update(|_| is_finished.store(true, Ordering::Relaxed));
                result.unwrap_or_else(|payload| std::panic::resume_unwind(payload))
            })
        };
        // A renewal may have arrived after the write had ended the reservation.
        self.retire_ticket(true);
        result
    }
}
