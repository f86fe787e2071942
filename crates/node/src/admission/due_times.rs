//! The due times of one volume's deferred requests. No I/O or clock.
//!
//! Invariant: a due time is never removed for another request before it has passed.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::Instant;

use super::volume_limiter::RequestKey;

/// A device that returns at its next wake, this long after its due time, keeps its position.
pub const DEFERRAL_LIFETIME: Duration = Duration::from_secs(120);
/// Above this count most entries are of requests that never return, and have the shorter lifetime.
const MAX_LONG_LIVED_COUNT: usize = 1 << 14;
const SHORT_LIFETIME: Duration = Duration::from_secs(15);
/// It holds 17,000 deferrals per second with the longest delay. A further one gets no entry.
const MAX_ENTRY_COUNT: usize = 1 << 18;

/// Two indexes of the same entries. A serial number distinguishes those of one key and time.
#[derive(Default)]
pub struct DueTimes {
    by_key: BTreeSet<(RequestKey, Option<Instant>, u32)>,
    by_time: BTreeSet<(Instant, RequestKey, u32)>,
    next_serial: u32,
}

impl DueTimes {
    pub fn is_empty(&self) -> bool {
        self.by_time.is_empty()
    }

    fn find_earliest_entry(&self, key: RequestKey) -> Option<(Instant, RequestKey, u32)> {
        let &(found_key, time, serial) = self.by_key.range((key, None, 0)..).next()?;
        (found_key == key).then_some((time?, key, serial))
    }

    pub fn find_earliest_time(&self, key: RequestKey) -> Option<Instant> {
        self.find_earliest_entry(key).map(|(time, ..)| time)
    }

    /// Removes the earliest due time of `key`, unless it is after `max_time`. Returns whether it did.
    pub fn take_time(&mut self, key: RequestKey, max_time: Instant) -> bool {
        self.remove_entry_until(self.find_earliest_entry(key), max_time)
    }

    pub fn insert_time(&mut self, key: RequestKey, time: Instant, now: Instant) {
        if self.by_time.len() < MAX_ENTRY_COUNT
            || self.remove_entry_until(self.by_time.first().copied(), now)
        {
            self.next_serial = self.next_serial.wrapping_add(1);
            self.by_key.insert((key, Some(time), self.next_serial));
            self.by_time.insert((time, key, self.next_serial));
        }
    }

    pub fn remove_expired_times(&mut self, now: Instant) {
        while let Some(&entry @ (time, ..)) = self.by_time.first() {
            let is_crowded = self.by_time.len() > MAX_LONG_LIVED_COUNT;
            if now < time + if is_crowded { SHORT_LIFETIME } else { DEFERRAL_LIFETIME } {
                break;
            }
            self.remove_entry_until(Some(entry), now);
        }
    }

    fn remove_entry_until(
        &mut self,
        entry: Option<(Instant, RequestKey, u32)>,
        max_time: Instant,
    ) -> bool {
        entry.is_some_and(|entry @ (time, key, serial)| {
            time <= max_time
                && self.by_time.remove(&entry)
                && self.by_key.remove(&(key, Some(time), serial))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_table_replaces_only_times_that_have_passed() {
        let (mut times, now) = (DueTimes::default(), Instant::now());
        let (due_time, count) = (now + Duration::from_secs(1), MAX_ENTRY_COUNT as u64);
        (0..=count).for_each(|key| times.insert_time(key, due_time, now));
        assert_eq!([0, count].map(|key| times.find_earliest_time(key)), [Some(due_time), None]);
        times.insert_time(count, due_time, due_time);
        assert_eq!([0, count].map(|key| times.find_earliest_time(key)), [None, Some(due_time)]);
        times.remove_expired_times(due_time + SHORT_LIFETIME);
        assert_eq!([times.by_key.len(), times.by_time.len()], [MAX_LONG_LIVED_COUNT; 2]);
    }
}
