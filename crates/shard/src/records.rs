//! Bounds the size of an outcome record, which is stored for 45 days only to answer a retry.

use lazypage_core::{Outcome, script::Rows};

/// Larger result rows are in the first reply only. A retry gets none, and `Rows::is_truncated`.
pub const MAX_RECORDED_ROWS_BYTES: usize = Rows::MAX_STORED_BYTES;
/// The limit on each text of a recorded refusal.
const MAX_RECORDED_TEXT_BYTES: usize = 2 << 10;

fn bound_text(text: &mut String) {
    if text.len() > MAX_RECORDED_TEXT_BYTES {
        text.truncate(text.floor_char_boundary(MAX_RECORDED_TEXT_BYTES));
        text.push_str("...");
    }
}

/// Removes the rows and the ends of texts that are too large to record.
pub(crate) fn bound_outcome(outcome: &mut Outcome) {
    match outcome {
        Outcome::Committed { rows, .. } | Outcome::Unchanged { rows, .. } => {
            rows.bound_for_storage()
        }
        Outcome::Refused(error) => {
            bound_text(&mut error.message);
            if let Some(conflict) = &mut error.conflict {
                conflict.table.iter_mut().chain([&mut conflict.sql]).for_each(bound_text);
                [&mut conflict.expected, &mut conflict.found]
                    .into_iter()
                    .for_each(Rows::bound_for_storage);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::script::Conflict;

    use super::*;

    fn create_rows(byte_count: usize) -> Rows {
        let rows = vec![vec![vec![7; byte_count].into()]];
        Rows { columns: vec!["photo".into()], rows, last_insert_rowid: 5, ..Rows::default() }
    }

    #[test]
    fn only_large_rows_are_dropped_and_marked() {
        let truncated = Rows { rows: Vec::new(), is_truncated: true, ..create_rows(0) };
        for (byte_count, expected) in [(8000, create_rows(8000)), (900_000, truncated)] {
            let mut outcome = Outcome::Unchanged { lsn: 1, rows: create_rows(byte_count) };
            bound_outcome(&mut outcome);
            assert_eq!(outcome, Outcome::Unchanged { lsn: 1, rows: expected });
        }
    }

    #[test]
    fn a_large_refusal_keeps_its_kind_in_a_small_record() {
        let (sql, found) = ("€".repeat(100_000), create_rows(900_000));
        let mut outcome = Outcome::Refused(Conflict { sql, found, ..Conflict::default() }.into());
        bound_outcome(&mut outcome);
        assert!(postcard::to_stdvec(&outcome).unwrap().len() <= MAX_RECORDED_ROWS_BYTES);
        assert!(matches!(outcome, Outcome::Refused(error) if error.conflict.is_some()));
    }
}
