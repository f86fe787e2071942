//! The permit of one request, which it gives up while it only waits.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::Permit;

/// A request that runs longer than this is waiting or streaming, and no longer counts as load.
const MAX_PERMIT_TIME: Duration = Duration::from_secs(1);

/// Holds a request's permit and its expiry time. It is empty for a request that needs none.
#[derive(Default)]
pub struct PermitSlot(Mutex<Option<(Permit, Instant)>>);

impl PermitSlot {
    /// Runs `work` under `permit`, for at most [`MAX_PERMIT_TIME`], and then without it.
    pub async fn run_with_permit<T>(&self, permit: Permit, work: impl Future<Output = T>) -> T {
        let expiry_time = Instant::now() + MAX_PERMIT_TIME;
        *self.0.lock() = Some((permit, expiry_time));
        tokio::pin!(work);
        let result = timeout_at(expiry_time, &mut work).await;
        drop(self.0.lock().take());
        match result {
            Ok(value) => value,
            Err(_) => work.await,
        }
    }

    /// Waits for `event`, such as a log entry, while another request uses the permit. Afterwards
    /// the request counts as running again, even above the limit: it is never refused halfway.
    pub async fn wait_without_permit<T>(&self, event: impl Future<Output = T>) -> T {
        let held = self.0.lock().take();
        let Some((permit, expiry_time)) = held else { return event.await };
        let (admission, volume) = (permit.admission.clone(), permit.volume);
        drop(permit);
        let value = event.await;
        if let Some(admission) = admission.filter(|_| Instant::now() < expiry_time) {
            let permit = admission.create_permit(&mut admission.state.lock(), volume);
            *self.0.lock() = Some((permit, expiry_time));
        }
        value
    }
}
