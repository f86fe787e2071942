//! Builds the records that the unit tests of the audit's exemptions examine.

use lazypage_client::{Outcome, Rows, TransactionId, WriteMode};

use super::Audit;
use crate::{
    content::{Content, Row, RowId},
    schema::Template,
    workload::{ConflictResolution, Fate, INITIAL_LSN, Log, Write, WriteIndex},
};

pub fn create_job(status: &str, hours: i64) -> Row {
    vec!["initial".into(), 1.into(), status.into(), hours.into()]
}

pub fn create_write(statements: &[&str]) -> Write {
    Write {
        id: TransactionId([0; 16]),
        device_index: 0,
        mode: WriteMode::Checked,
        statements: statements.iter().map(|sql| Template(sql.to_string())).collect(),
        based_on: None,
        results: None,
        local_changes: None,
        named_rows: Vec::new(),
        seen_writes: Vec::new(),
        fate: Fate::default(),
    }
}

/// Resolutions with the same `token_number` are of one conflict.
pub fn create_resolution(token_number: u8, newer_writes: Vec<WriteIndex>) -> ConflictResolution {
    let id = TransactionId([token_number; 16]);
    ConflictResolution {
        token: format!("{id}.{id}").parse().unwrap(),
        rows: Vec::new(),
        row_resolutions: Vec::new(),
        is_only_write: false,
        newer_writes,
        lsns: INITIAL_LSN..=INITIAL_LSN,
    }
}

/// Returns the outcome of a write that has succeeded on the first snapshot.
pub fn get_success() -> Option<Outcome> {
    Some(Outcome::Unchanged { lsn: INITIAL_LSN, rows: Rows::default() })
}

/// Returns an audit with two snapshots, in which job 2 is open and has 3 hours.
pub fn create_audit(log: &Log) -> Audit<'_> {
    let columns = ["tag", "customer_id", "status", "hours"].map(String::from).to_vec();
    let content = Content {
        rows: [(("job", RowId::Rowid(2)), create_job("open", 3))].into(),
        columns: [("job", columns)].into(),
        ..Content::default()
    };
    let contents = [(INITIAL_LSN, content.clone()), (INITIAL_LSN + 1, content)].into();
    let (commits, commit_lsns, changes, coverage) = Default::default();
    Audit { log, commits, commit_lsns, contents, changes, coverage }
}
