//! The clocks and randomness that the client uses, so that a browser or a test can supply them.

use std::time::Duration;

/// Clocks and randomness.
pub trait Platform: Send + Sync {
    /// Returns the Unix time, which SQL sees. No guarantee depends on it.
    fn get_unix_time_ms(&self) -> u64;

    /// Returns the time since an arbitrary origin, for timeouts. It never decreases.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns cryptographically random bytes, which must differ between copies of a device.
    fn generate_random_bytes(&self) -> [u8; 16];
}

/// The operating system's clocks and randomness.
#[cfg(feature = "native")]
#[derive(Debug)]
pub struct SystemPlatform(std::time::Instant);

#[cfg(feature = "native")]
impl Default for SystemPlatform {
    fn default() -> Self {
        Self(std::time::Instant::now())
    }
}

#[cfg(feature = "native")]
impl Platform for SystemPlatform {
    fn get_unix_time_ms(&self) -> u64 {
        std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
    }

    fn get_monotonic_time(&self) -> Duration {
        self.0.elapsed()
    }

    fn generate_random_bytes(&self) -> [u8; 16] {
        // A generator in user space would repeat its ids in a forked process.
        let mut bytes = [0; 16];
        rand::TryRngCore::try_fill_bytes(&mut rand::rngs::OsRng, &mut bytes)
            .map_or_else(|_| rand::random(), |()| bytes)
    }
}
