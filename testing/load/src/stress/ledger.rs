//! What the applications of one volume were told about each SQL write (P2, P7).
//!
//! A write is identified by its key, which it stores in one row and which its retries keep,
//! whatever transaction ids they get.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use lazypage_client::{Script, Value};
use parking_lot::Mutex;

/// Every other integer parameter of a workload is below this.
const MIN_KEY: i64 = 1 << 40;

/// Returns a new key. It does not come from a device's seed, so that runs can share a cluster.
pub fn generate_key() -> i64 {
    rand::random_range(MIN_KEY..i64::MAX)
}

/// Returns the key of a write, which is the last one among the parameters of `script`.
pub fn find_key(script: &Script) -> Option<i64> {
    let mut parameters = script.statements.iter().flat_map(|statement| &statement.parameters).rev();
    parameters.find_map(|value| match *value {
        Value::Integer(key @ MIN_KEY..) => Some(key),
        _ => None,
    })
}

#[derive(Debug, Default)]
struct Reports {
    is_applied: bool,
    is_refused: bool,
    is_retried: bool,
}

/// The reports of all devices, by key.
#[derive(Default)]
pub struct Ledger(Mutex<HashMap<i64, Reports>>);

impl Ledger {
    pub fn record_applied(&self, key: Option<i64>) {
        self.update_reports(key, |reports| reports.is_applied = true);
    }

    pub fn record_refused(&self, key: Option<i64>) {
        self.update_reports(key, |reports| reports.is_refused = true);
    }

    pub fn record_retried(&self, key: Option<i64>) {
        self.update_reports(key, |reports| reports.is_retried = true);
    }

    fn update_reports(&self, key: Option<i64>, update: impl FnOnce(&mut Reports)) {
        if let Some(key) = key {
            update(self.0.lock().entry(key).or_default());
        }
    }

    /// Compares the reports with `stored_keys`, the keys of all rows of the final snapshot.
    pub fn check_keys(&self, stored_keys: impl IntoIterator<Item = i64>) -> anyhow::Result<()> {
        let mut applied_keys = HashSet::new();
        for key in stored_keys {
            ensure!(applied_keys.insert(key), "the write with key {key} was applied twice");
        }
        for (key, reports) in self.0.lock().iter() {
            let has_row = applied_keys.contains(key);
            let is_contradicted = match has_row {
                true => reports.is_refused && !reports.is_retried,
                false => reports.is_applied,
            };
            ensure!(
                !is_contradicted,
                "the write with key {key}: has_row is {has_row}, {reports:?}"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_repeated_and_refused_rows_are_detected() {
        let ledger = Ledger::default();
        ledger.record_applied(Some(1));
        ledger.record_refused(Some(2));
        ledger.record_refused(Some(3));
        ledger.record_retried(Some(3));
        let cases =
            [(&[1][..], true), (&[1, 3], true), (&[], false), (&[1, 1], false), (&[1, 2], false)];
        for (keys, expected) in cases {
            assert_eq!(ledger.check_keys(keys.iter().copied()).is_ok(), expected, "{keys:?}");
        }
    }
}
