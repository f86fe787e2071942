//! The clocks and randomness that a driver supplies, so that a simulation can replace them.

use std::time::Duration;

/// Clocks and randomness.
pub trait Platform: Send + Sync {
    /// Returns the Unix time, which SQL sees. No guarantee depends on it.
    fn get_unix_time_ms(&self) -> u64;

    /// Returns the time since an arbitrary origin, for timeouts. It never decreases.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns cryptographically random bytes, which must differ between copies of a device.
    fn generate_random_bytes(&self) -> [u8; 16];

    /// Returns 64 of the bits of [`Self::generate_random_bytes`].
    fn generate_random_number(&self) -> u64 {
        u128::from_le_bytes(self.generate_random_bytes()) as u64
    }

    /// Returns whether the platform schedules the calls, as on wasm and in the seeded simulation.
    /// The driver then starts no thread, and blocks only in [`Self::wait_for_wakeup`].
    fn is_cooperative(&self) -> bool {
        cfg!(target_family = "wasm")
    }

    /// If cooperative, suspends the current call until [`Self::wake_waiters`], or for at most
    /// `timeout`.
    fn wait_for_wakeup(&self, _timeout: Duration) {}

    /// If cooperative, resumes every call that is in [`Self::wait_for_wakeup`].
    fn wake_waiters(&self) {}
}
