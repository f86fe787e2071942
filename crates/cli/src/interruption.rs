//! Defers termination signals, so that a command can delete its temporary files before it exits.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The number of the last termination signal, or 0 if none has arrived.
#[derive(Default)]
pub struct PendingSignal(Arc<AtomicUsize>);

impl PendingSignal {
    /// Returns an error if a termination signal has arrived.
    pub fn check_interruption(&self) -> Result<()> {
        let signal = self.0.load(Ordering::Relaxed);
        ensure!(signal == 0, "interrupted by signal {signal}");
        Ok(())
    }
}

/// Runs `run`, which must poll its argument. If a termination signal arrived meanwhile, the process
/// then dies of that signal. The handlers stay installed, so call this last in a command.
pub fn defer_termination<T>(run: impl FnOnce(&PendingSignal) -> Result<T>) -> Result<T> {
    let pending_signal = PendingSignal::default();
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register_usize(signal, pending_signal.0.clone(), signal as usize)?;
    }
    let result = run(&pending_signal);
    match pending_signal.0.load(Ordering::Relaxed) {
        0 => {}
        signal => signal_hook::low_level::emulate_default_handler(signal as i32)?,
    }
    result
}
