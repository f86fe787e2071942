//! Keeps a reservation for as long as a migration runs.

use std::{
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::Duration,
};

use lazypage_core::{Result, locks::Mutex, wire::Reserve};
use lazypage_replica::Ticket;

use super::{Engine, Retry};

/// How long other writers wait after the holder of a renewed reservation disappears.
const RENEWED_DURATION_MS: u32 = 10_000;
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
/// A transaction that runs no statement for this long loses its reservation, so that an application
/// which has stopped in it does not block the volume.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A reservation that a thread renews. Dropping it releases the reservation.
pub(crate) struct RenewedReservation {
    engine: Arc<Engine>,
    number: u64,
    /// When the application's last call has ended. Absent during a call.
    idle_since: Arc<Mutex<Option<Duration>>>,
    /// Dropping the sender ends the thread.
    renewer: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Engine {
    /// Syncs under a reservation, and starts to renew it.
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach the thread")]
    pub fn start_renewed_reservation(self: &Arc<Self>) -> Result<RenewedReservation> {
        let number = self.get_ticket_number();
        let reserve = Some(Reserve { duration_ms: RENEWED_DURATION_MS, only_if_refused: false });
        self.sync(&[], Some(&Ticket { number, reserve }), &mut Retry::new(self))?;
        self.retire_ticket(false);
        let (engine, idle_since) = (self.clone(), Arc::<Mutex<_>>::default());
        let mut reservation = RenewedReservation { engine, number, idle_since, renewer: None };
        if !self.client.platform.is_cooperative() {
            let (engine, idle_since) = (self.clone(), reservation.idle_since.clone());
            let (sender, receiver) = mpsc::channel();
            let renew = move || engine.renew_reservation(number, &idle_since, &receiver);
            let builder = std::thread::Builder::new().name("lazypage-reserve".into());
            reservation.renewer = Some((sender, builder.spawn(renew)?));
        }
        Ok(reservation)
    }

    /// Syncs under a reservation, and renews it while `write` runs with its ticket.
    pub fn run_reserved<T>(self: &Arc<Self>, write: impl FnOnce(Ticket) -> Result<T>) -> Result<T> {
        let reservation = self.start_renewed_reservation()?;
        write(reservation.get_ticket())
    }

    fn renew_reservation(
        &self,
        number: u64,
        idle_since: &Mutex<Option<Duration>>,
        end_signal: &mpsc::Receiver<()>,
    ) {
        let interval = (self.lock().get_granted_duration() / 3).max(MIN_RENEWAL_INTERVAL);
        let mut renewal_time = self.get_time() + interval;
        while end_signal.recv_timeout(interval.min(IDLE_CHECK_INTERVAL))
            == Err(mpsc::RecvTimeoutError::Timeout)
        {
            let now = self.get_time();
            if idle_since.lock().is_some_and(|time| now > time + IDLE_TIMEOUT) {
                return self.release_reservation(number);
            }
            if now >= renewal_time {
                self.request_reservation(number, RENEWED_DURATION_MS, interval);
                renewal_time = now + interval;
            }
        }
    }
}

impl RenewedReservation {
    /// Returns the ticket of the write that ends the reservation.
    pub fn get_ticket(&self) -> Ticket {
        Ticket { number: self.number, reserve: None }
    }

    /// States whether the transaction waits for the application. It starts as busy.
    pub fn set_idle(&self, is_idle: bool) {
        *self.idle_since.lock() = is_idle.then(|| self.engine.get_time());
    }
}

impl Drop for RenewedReservation {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.renewer.take() {
            drop(sender);
            let _ = thread.join();
        }
        // A renewal may have arrived after the write had ended the reservation.
        self.engine.release_reservation(self.number);
    }
}
