//! The time zone of the `localtime` and `utc` modifiers, and its capture on a device.

use std::ffi::c_int;

use lazypage_core::script::tokens::tokenize;
use lazypage_core::script::{Conflict, ConflictKind, Script, TimeZone, Value};
use lazypage_core::{Result, error};

use crate::handle::initialize_library;

/// 2038-01-18. SQLite maps any later or negative time to a year before it.
const END_TIME_S: i64 = 2_147_385_600;
/// No offset has been in use for less time than this.
const SAMPLING_INTERVAL_S: i64 = 7 * 86_400;

unsafe extern "C" {
    fn lazypage_sqlite3_find_system_offset(unix_time_s: i64, offset_s: *mut c_int) -> c_int;
}

/// Returns this machine's offset from UTC at `unix_time_s`, in seconds.
fn find_system_offset(unix_time_s: i64) -> Option<i32> {
    initialize_library().ok()?;
    let mut offset_s = 0;
    // SAFETY: SQLite is initialized, and `offset_s` is writable.
    let is_found = unsafe { lazypage_sqlite3_find_system_offset(unix_time_s, &mut offset_s) };
    (is_found != 0).then_some(offset_s)
}

/// Answers the lookups of one transaction.
#[derive(Default)]
pub struct LocalTime {
    zone: TimeZone,
    time_ms: u64,
    /// The zone and the time of a token's query, which answer before `zone` while it is verified.
    pub query_zone: Option<(TimeZone, u64)>,
    /// Whether this machine's time zone answers what `zone` does not.
    has_fallback: bool,
    /// The greatest distance from `time_ms` of a lookup that used the fallback.
    fallback_distance_s: Option<u64>,
}

impl LocalTime {
    pub fn new(zone: &TimeZone, time_ms: u64, has_fallback: bool) -> Self {
        Self {
            zone: zone.clone(),
            time_ms,
            query_zone: None,
            has_fallback,
            fallback_distance_s: None,
        }
    }

    pub fn find_offset(&mut self, unix_time_s: i64) -> Result<i32> {
        let query_zone = self.query_zone.as_ref();
        let offset = query_zone.and_then(|(zone, time_ms)| zone.find_offset(unix_time_s, *time_ms));
        let offset = offset.or(self.zone.find_offset(unix_time_s, self.time_ms)).or_else(|| {
            let distance_s = unix_time_s.abs_diff((self.time_ms / 1000) as i64);
            self.fallback_distance_s = self.fallback_distance_s.max(Some(distance_s));
            find_system_offset(unix_time_s).filter(|_| self.has_fallback)
        });
        offset.ok_or_else(|| match self.query_zone {
            // The query has met a time that it did not meet on the device.
            Some(_) => {
                Conflict { kind: ConflictKind::ReadTokenChanged, ..Conflict::default() }.into()
            }
            None => error!(
                SqlError,
                "the script has no time zone offset for the Unix time {unix_time_s}"
            ),
        })
    }

    /// Makes [`Self::complete_zone`] return a known zone.
    pub fn require_zone(&mut self) {
        if self.zone == TimeZone::Unknown {
            self.fallback_distance_s.get_or_insert(0);
        }
    }

    /// Returns a time zone that answers all lookups so far.
    pub fn complete_zone(&mut self) -> TimeZone {
        if let Some(distance_s) = self.fallback_distance_s.take() {
            self.zone = read_system_zone(self.time_ms, distance_s > TimeZone::CURRENT_RADIUS_S);
        }
        self.zone.clone()
    }
}

/// Returns whether `sql` has the literal `'localtime'` or `'utc'`.
pub fn names_zone_modifier(sql: &str) -> bool {
    tokenize(sql).any(|token| {
        ["'localtime'", "'utc'", "\"localtime\"", "\"utc\""].iter().any(|it| token.is_keyword(it))
    })
}

/// Stores this machine's time zone in `script`, unless it has one. Call it after setting `time_ms`
/// and `based_on`, whose queries use it where their own zones have no offset.
///
/// Unless the script or its token names a modifier, only the current offset is stored. A recording
/// adds the others if a view, trigger or default needs them.
pub fn capture_time_zone(script: &mut Script) {
    if script.time_zone != TimeZone::Unknown {
        return;
    }
    let is_modifier = |value: &Value| matches!(value, Value::Text(text) if ["localtime", "utc"].iter().any(|it| it.eq_ignore_ascii_case(text)));
    let mut queries = script.based_on.iter().flat_map(|token| &token.queries);
    let needs_transitions = script.statements.iter().any(|it| names_zone_modifier(&it.sql))
        || script.iterate_parameters().any(is_modifier)
        || queries.any(|query| match query.time_zone {
            TimeZone::Unknown => {
                names_zone_modifier(&query.statement.sql)
                    || query.statement.parameters.iter().any(is_modifier)
            }
            TimeZone::Current(_) => true,
            TimeZone::Transitions(_) => false,
        });
    script.time_zone = read_system_zone(script.time_ms, needs_transitions);
}

fn read_system_zone(time_ms: u64, needs_transitions: bool) -> TimeZone {
    let (time_s, radius_s) = ((time_ms / 1000) as i64, TimeZone::CURRENT_RADIUS_S as i64);
    match [time_s - radius_s, time_s + radius_s].map(find_system_offset) {
        [Some(before), Some(after)] if before == after && !needs_transitions => {
            TimeZone::Current(before)
        }
        _ => read_system_transitions(),
    }
}

/// Returns this machine's time zone, with the offsets of all dates.
pub fn read_system_transitions() -> TimeZone {
    find_transitions(find_system_offset).map_or(TimeZone::Unknown, TimeZone::Transitions)
}

fn find_transitions(find_offset: impl Fn(i64) -> Option<i32>) -> Option<Vec<(u32, i32)>> {
    let (mut time_s, mut offset) = (0, find_offset(0)?);
    let mut transitions = vec![(0, offset)];
    while time_s < END_TIME_S {
        let mut end_s = END_TIME_S.min(time_s + SAMPLING_INTERVAL_S);
        if find_offset(end_s)? != offset {
            while end_s - time_s > 1 {
                let middle_s = time_s.midpoint(end_s);
                *(if find_offset(middle_s)? == offset { &mut time_s } else { &mut end_s }) =
                    middle_s;
            }
            offset = find_offset(end_s)?;
            transitions.push((end_s as u32, offset));
        }
        time_s = end_s;
    }
    Some(transitions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transitions_are_found_to_the_second() {
        let expected = vec![(0, 3600), (1_000_000_007, 7200), (1_001_000_000, -1800)];
        let zone = TimeZone::Transitions(expected.clone());
        assert_eq!(find_transitions(|time_s| zone.find_offset(time_s, 0)), Some(expected));
    }
}
