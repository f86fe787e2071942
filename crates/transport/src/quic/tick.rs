//! Decides how long a server's endpoint collects work before it handles it. No I/O or clock.
//!
//! A datagram that is handled alone costs a context switch and runs cold code. A node with few
//! active connections has CPU to spare, and answers at once.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(500);
/// With this many connections that start a request in one window, the tick is at its maximum.
/// It grows with the square of their number, so a few dozen nearby clients wait for none.
const FULL_CONNECTION_COUNT: u32 = 500;
/// The resolution of the runtime's timers. A shorter tick is none.
const MIN_TICK: Duration = Duration::from_millis(1);

pub(super) struct TickController {
    max_tick: Duration,
    window_start: Instant,
    active_connection_count: u32,
    tick: Option<Duration>,
}

impl TickController {
    pub fn new(max_tick: Duration, now: Instant) -> Self {
        Self { max_tick, window_start: now, active_connection_count: 0, tick: None }
    }

    /// Counts a connection that has started a request, once per window. `counted_window` is that
    /// connection's record of this.
    pub fn count_connection(&mut self, counted_window: &mut Option<Instant>) {
        if counted_window.replace(self.window_start) != Some(self.window_start) {
            self.active_connection_count += 1;
        }
    }

    /// Returns the time between two rounds of work, or `None` if each event starts one.
    pub fn update_tick(&mut self, now: Instant) -> Option<Duration> {
        if now >= self.window_start + WINDOW {
            let count = std::mem::take(&mut self.active_connection_count);
            let count = count.min(FULL_CONNECTION_COUNT);
            let tick = self.max_tick * count.pow(2) / FULL_CONNECTION_COUNT.pow(2);
            (self.tick, self.window_start) = ((tick >= MIN_TICK).then_some(tick), now);
        }
        self.tick
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tick_follows_the_number_of_active_connections_and_not_their_traffic() {
        let (max_tick, mut now) = (Duration::from_millis(24), Instant::now());
        let mut controller = TickController::new(max_tick, now);
        let mut windows = [None; 1000];
        let mut run_window = |connection_count: usize| {
            for _ in 0..100 {
                let connections = windows.iter_mut().take(connection_count);
                connections.for_each(|window| controller.count_connection(window));
            }
            now += WINDOW;
            controller.update_tick(now)
        };
        assert_eq!(run_window(100), None);
        assert_eq!(run_window(250), Some(max_tick / 4));
        assert_eq!(run_window(1000), Some(max_tick));
        assert_eq!(run_window(1), None);
    }
}
