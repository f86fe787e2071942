//! Makes this process's randomness a function of the seed, and hides the machine's core count.
//!
//! Tokio's `select!`, election timeouts and the standard hash maps all seed themselves
//! from the C library's `getrandom`, so this program defines that function. On other systems than
//! Linux the simulation runs, but a seed does not reproduce.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

const CORE_COUNT: u8 = 2;

static HAS_SEED: AtomicBool = AtomicBool::new(false);
static GENERATOR: Mutex<Option<StdRng>> = Mutex::new(None);

/// Determines the randomness of threads that start after the call.
pub fn set_seed(seed: u64) {
    HAS_SEED.store(true, Ordering::Relaxed);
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

/// Reports [`CORE_COUNT`] cores once there is a seed. Caches and admission limits follow the count,
/// so a seed would otherwise not reproduce on another machine.
///
/// # Safety
/// `set` must be valid for writes of `byte_count` bytes.
#[cfg(target_os = "linux")]
#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(
    process_id: libc::pid_t,
    byte_count: usize,
    set: *mut u8,
) -> libc::c_int {
    // SAFETY: the caller guarantees that `set` has `byte_count` bytes.
    unsafe {
        set.write_bytes(0, byte_count);
        let result = libc::syscall(libc::SYS_sched_getaffinity, process_id, byte_count, set);
        if result > 0 && HAS_SEED.load(Ordering::Relaxed) {
            set.write_bytes(0, byte_count);
            set.write((1 << CORE_COUNT) - 1);
        }
        result.min(0) as libc::c_int
    }
}
