//! The operating system's clocks and randomness.

use std::time::Duration;

use crate::Platform;

/// The operating system's clocks and randomness.
#[derive(Debug)]
pub struct SystemPlatform(std::time::Instant);

impl Default for SystemPlatform {
    fn default() -> Self {
        Self(std::time::Instant::now())
    }
}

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
