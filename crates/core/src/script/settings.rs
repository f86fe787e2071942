//! The state of a connection that can change a statement's result, and so travels with a script.

use serde::{Deserialize, Serialize};

/// Pragmas that cannot change a result, or that a volume has no use for.
const TUNING_PRAGMAS: &[&str] = &[
    "analysis_limit",
    "automatic_index",
    "busy_timeout",
    "cache_size",
    "cache_spill",
    "cell_size_check",
    "checkpoint_fullfsync",
    "fullfsync",
    "journal_size_limit",
    "mmap_size",
    "read_uncommitted",
    "synchronous",
    "temp_store",
    "threads",
    "wal_autocheckpoint",
];

/// Returns whether setting the pragma `name` has no effect on results or stored data.
pub fn is_tuning_pragma(name: &str) -> bool {
    TUNING_PRAGMAS.iter().any(|pragma| pragma.eq_ignore_ascii_case(name))
}

/// Parses the argument of a boolean pragma as SQLite does. An unknown word is false.
pub fn parse_pragma_boolean(text: &str) -> bool {
    let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
    let hexadecimal = text.strip_prefix("0x").or(text.strip_prefix("0X"));
    let number = match hexadecimal {
        Some(digits) => {
            let digit_count = digits.bytes().take_while(u8::is_ascii_hexdigit).count();
            i32::from_str_radix(&digits[..digit_count], 16)
        }
        None => text[..digit_count].parse(),
    };
    number.is_ok_and(|number| number != 0)
        || ["on", "yes", "true"].iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// One boolean setting. The variant order is part of the wire and stored formats: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setting {
    /// On by default. Unless it is specified, DROP TABLE does not delete the rows first,
    /// and its transaction fails if it leaves orphans.
    ForeignKeys,
    /// On by default. It has no pragma.
    Triggers,
    RecursiveTriggers,
    CaseSensitiveLike,
    LegacyAlterTable,
    IgnoreCheckConstraints,
    ReverseUnorderedSelects,
    /// Only for `strict` writes.
    WritableSchema,
}

impl Setting {
    /// Every setting.
    pub const ALL: [Self; 8] = [
        Self::ForeignKeys,
        Self::Triggers,
        Self::RecursiveTriggers,
        Self::CaseSensitiveLike,
        Self::LegacyAlterTable,
        Self::IgnoreCheckConstraints,
        Self::ReverseUnorderedSelects,
        Self::WritableSchema,
    ];

    /// Returns the name of its pragma, or `triggers`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::ForeignKeys => "foreign_keys",
            Self::Triggers => "triggers",
            Self::RecursiveTriggers => "recursive_triggers",
            Self::CaseSensitiveLike => "case_sensitive_like",
            Self::LegacyAlterTable => "legacy_alter_table",
            Self::IgnoreCheckConstraints => "ignore_check_constraints",
            Self::ReverseUnorderedSelects => "reverse_unordered_selects",
            Self::WritableSchema => "writable_schema",
        }
    }

    /// Returns the setting that the pragma `name` controls.
    pub fn from_pragma(name: &str) -> Option<Self> {
        let mut settings = Self::ALL.into_iter().filter(|setting| *setting != Self::Triggers);
        settings.find(|setting| setting.get_name().eq_ignore_ascii_case(name))
    }

    fn get_mask(self) -> u16 {
        1 << self as u16
    }
}

/// What `last_insert_rowid()`, `changes()` and `total_changes()` return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counters {
    pub last_insert_rowid: i64,
    pub changes: i64,
    pub total_changes: i64,
}

/// The value of each [`Setting`], and the [`Counters`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    pub(super) specified_bits: u16,
    pub(super) value_bits: u16,
    pub counters: Counters,
}

/// Set in `value_bits` while `foreign_keys` is off, if it was specified as on before that. No
/// [`Setting`] has this bit, so release 0.4.0 ignores it.
const RESUMES_CASCADES_MASK: u16 = 1 << 15;

impl Settings {
    /// Returns whether the application has set `setting`.
    pub fn is_specified(&self, setting: Setting) -> bool {
        self.specified_bits & setting.get_mask() != 0
    }

    /// Returns the specified value of `setting`, or else its default.
    pub fn get(&self, setting: Setting) -> bool {
        match self.is_specified(setting) {
            true => self.value_bits & setting.get_mask() != 0,
            false => matches!(setting, Setting::ForeignKeys | Setting::Triggers),
        }
    }

    /// Specifies `setting`.
    pub fn set(&mut self, setting: Setting, value: bool) {
        let mask = setting.get_mask();
        self.specified_bits |= mask;
        self.value_bits = if value { self.value_bits | mask } else { self.value_bits & !mask };
    }

    /// Applies `PRAGMA setting = value`. A `foreign_keys = ON` that follows an `OFF` restores the state
    /// before that `OFF`. Migration tools emit this pair, and a later DROP TABLE must not cascade
    /// because of it.
    pub fn apply_pragma(&mut self, setting: Setting, value: bool) {
        let (was_specified, is_change) = (self.is_specified(setting), self.get(setting) != value);
        self.set(setting, value);
        if setting != Setting::ForeignKeys || !is_change {
            return;
        }
        let resumes_cascades = self.value_bits & RESUMES_CASCADES_MASK != 0;
        self.value_bits &= !RESUMES_CASCADES_MASK;
        if !value && was_specified {
            self.value_bits |= RESUMES_CASCADES_MASK;
        } else if value && !resumes_cascades {
            self.specified_bits &= !setting.get_mask();
            self.value_bits &= !setting.get_mask();
        }
    }

    /// Copies from `defaults` each setting that is not specified here.
    pub fn inherit_unspecified(&mut self, defaults: Self) {
        let mut mask = defaults.specified_bits & !self.specified_bits;
        self.specified_bits |= mask;
        if mask & Setting::ForeignKeys.get_mask() != 0 {
            mask |= RESUMES_CASCADES_MASK;
        }
        self.value_bits = self.value_bits & !mask | defaults.value_bits & mask;
    }

    /// Returns these settings with `setting` specified.
    pub fn with(mut self, setting: Setting, value: bool) -> Self {
        self.set(setting, value);
        self
    }
}

/// The device's offsets from UTC in seconds, for the `localtime` and `utc` modifiers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeZone {
    /// A device uses its own time zone.
    #[default]
    Unknown,
    /// The offset within [`Self::CURRENT_RADIUS_S`] of the script's time.
    Current(i32),
    /// Each offset from 1970 to 2038, after the Unix time at which it starts, ascending.
    Transitions(#[serde(with = "crate::decoded_size::counted_list")] Vec<(u32, i32)>),
}

impl TimeZone {
    /// See [`Self::Current`].
    pub const CURRENT_RADIUS_S: u64 = 2 * 86_400;

    /// Returns the offset at `unix_time_s`, if it is known. `time_ms` is the script's time.
    pub fn find_offset(&self, unix_time_s: i64, time_ms: u64) -> Option<i32> {
        match self {
            Self::Unknown => None,
            Self::Current(offset) => {
                let distance_s = unix_time_s.abs_diff((time_ms / 1000) as i64);
                (distance_s <= Self::CURRENT_RADIUS_S).then_some(*offset)
            }
            Self::Transitions(offsets) => {
                let count = offsets.partition_point(|(start, _)| i64::from(*start) <= unix_time_s);
                offsets.get(count.saturating_sub(1)).map(|(_, offset)| *offset)
            }
        }
    }
}
