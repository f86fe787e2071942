//! Makes this process's randomness a function of the seed.
//!
//! Tokio's `select!`, election timeouts and the standard hash maps all seed themselves
//! from the C library's `getrandom`, so this program defines that function. On other systems than
//! Linux the simulation runs, but a seed does not reproduce.

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

static GENERATOR: Mutex<Option<StdRng>> = Mutex::new(None);

/// Determines the randomness of threads that start after the call.
pub fn set_seed(seed: u64) {
    *GENERATOR.lock() = Some(StdRng::seed_from_u64(seed));
}

/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[cfg(target_os = "linux")]
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    let mut generator = GENERATOR.lock();
    let generator = generator.get_or_insert_with(|| StdRng::seed_from_u64(0));
    for index in 0..length {
        // SAFETY: `index` is below `length`.
        unsafe { buffer.add(index).write(rand::Rng::random(generator)) };
    }
    length as isize
}
