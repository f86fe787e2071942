//! The mark of a script that the SQLite extension has derived from the pages of a COMMIT.
//!
//! It is a parameter that no statement uses, so every recording and rewriting keeps it.

use super::{RowidSource, Script, Setting, Value};

/// Its value is the result of [`Script::has_dependent_rows`].
const PARAMETER_NAME: &str = "lazypage_has_dependent_rows";

impl Script {
    /// Marks it as derived. See [`Self::has_dependent_rows`].
    pub fn mark_as_derived(&mut self, has_dependent_rows: bool) {
        self.parameters.push((PARAMETER_NAME.into(), has_dependent_rows.into()));
    }

    /// Iterates over the values of `parameters`, without the mark.
    pub fn iterate_shared_values(&self) -> impl Iterator<Item = &Value> {
        self.parameters.iter().filter(|(name, _)| name != PARAMETER_NAME).map(|(_, value)| value)
    }

    fn find_mark(&self) -> Option<&Value> {
        self.parameters.iter().find(|(name, _)| name == PARAMETER_NAME).map(|(_, value)| value)
    }

    /// Returns whether it was derived from pages. Release 0.2.0 marked that only by its settings.
    pub fn is_derived(&self) -> bool {
        let is_off = |setting| !self.settings.get(setting);
        self.find_mark().is_some()
            || (is_off(Setting::Triggers)
                && is_off(Setting::ForeignKeys)
                && matches!(self.rowids, RowidSource::Native | RowidSource::Unreserved))
    }

    /// Returns whether some of its row changes may be the effects of others, through a trigger, a
    /// cascade or a change of a key. A resolution must then keep all of them or none.
    pub fn has_dependent_rows(&self) -> bool {
        match self.find_mark() {
            Some(mark) => *mark != Value::from(false),
            None => self.is_derived() && self.write_set.row_changes.len() != 1,
        }
    }
}
