//! The data that a write to a virtual table depends on, and that its changed rows do not show.
//!
//! A full-text table that does not store its documents cannot tell which one a write replaces. The
//! row of its content table is compared instead, or else the version of its whole index.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{TableExpectation, Value};
use lazypage_core::{ErrorKind, Result};

use crate::changes::{RowEvent, VirtualUpdate};
use crate::digest::ResultDigest;
use crate::schema::FullTextTable;
use crate::session::Session;
use crate::sqlite::ValueRef;
use crate::transaction::Step;
use crate::virtual_tables::STRUCTURE_ROWID;

/// What one statement has done to one virtual table.
#[derive(Default)]
struct TableInputs {
    /// The rows of an R*Tree that it updates, or the documents that it names.
    named_rowids: BTreeSet<i64>,
    /// The documents that it deletes itself. Their versions start again if the index is emptied.
    versioned_rowids: BTreeSet<i64>,
    /// Whether one of its triggers deletes a document.
    has_indirect_delete: bool,
}

/// The inputs of one statement.
#[derive(Default)]
pub struct VirtualInputs {
    tables: BTreeMap<String, TableInputs>,
    /// Whether it updates or deletes an ordinary row, from which its triggers take their documents.
    has_compared_row: bool,
    /// Whether it does that, or inserts an ordinary row.
    has_ordinary_change: bool,
}

impl VirtualInputs {
    pub fn add_change(&mut self, event: &RowEvent<'_>, is_direct_update: bool) {
        self.has_ordinary_change |= event.table.is_ordinary();
        let (Some(old), table) = (&event.old, event.table) else { return };
        self.has_compared_row |= table.is_ordinary();
        // FTS5 assigns a rowid by inserting a row without a size, which it replaces at once.
        if table.version_column.is_some()
            && old.values.first().is_some_and(|it| *it != ValueRef::Null)
        {
            let inputs = self.tables.entry(table.owner.clone()).or_default();
            inputs.versioned_rowids.extend(is_direct_update.then_some(old.rowid));
            inputs.has_indirect_delete |= !is_direct_update;
        }
    }

    pub fn add_update(
        &mut self,
        update: &VirtualUpdate<'_>,
        table: Option<&FullTextTable>,
        is_command: bool,
    ) {
        let inputs = self.tables.entry(update.table.to_owned()).or_default();
        inputs.has_indirect_delete |= is_command && !update.is_direct;
        if table.is_none_or(|table| table.content_query.is_some()) {
            let rowids = update.arguments.iter().take(2).filter_map(|it| it.convert_to_rowid());
            inputs.named_rowids.extend(rowids);
        }
    }

    /// Returns whether the statement has written the row `rowid`, even with the values that it had.
    pub fn has_named_row(&self, table: &str, rowid: i64) -> bool {
        self.tables.get(table).is_some_and(|inputs| inputs.named_rowids.contains(&rowid))
    }
}

/// Returns the further digests of the full-text tables that `step` has just written.
pub fn digest_full_text_inputs(
    session: &mut Session,
    step: &Step<'_>,
) -> Result<Vec<TableExpectation>> {
    let callbacks = session.handle.callbacks.clone();
    let inputs = callbacks
        .tracker
        .borrow_mut()
        .statement
        .as_mut()
        .map(|it| std::mem::take(&mut it.virtual_inputs));
    let inputs = inputs.filter(|_| step.computes_digests && !step.uses_version2_rules());
    let mut expectations = Vec::new();
    let (Some(VirtualInputs { tables, has_compared_row, has_ordinary_change }), Some(schema)) =
        (inputs, &step.schema)
    else {
        return Ok(expectations);
    };
    for (name, inputs) in tables {
        let Some(table) = schema.full_text_tables.get(&name) else { continue };
        if let Some(sql) = table.content_query.as_ref().filter(|_| !has_ordinary_change) {
            match digest_content_rows(session, sql, &inputs.named_rowids) {
                // The content table is gone.
                Err(error) if error.kind == ErrorKind::SqlError => {}
                digest => {
                    let (table, digest) = (format!("{name} (content)"), digest?);
                    expectations.push(TableExpectation { table, digest, ..Default::default() });
                }
            }
        }
        let is_unverified = inputs.has_indirect_delete && !has_compared_row;
        if !table.is_contentless || (!is_unverified && inputs.versioned_rowids.is_empty()) {
            continue;
        }
        let version = match session.handle.find_stored_row(table.data_root_page, STRUCTURE_ROWID, 0)
        {
            // The write to the table was skipped, so the recording is partial.
            Err(error) if error.kind == ErrorKind::NotResident => continue,
            row => row?.unwrap_or_default().leaf_hash,
        };
        let (tracker, sizes_name) = (callbacks.tracker.borrow(), format!("{name}_docsize"));
        let table = format!("{name}_data");
        let is_recorded_now =
            step.expected.is_none_or(|it| it.tables.iter().all(|other| other.table != table));
        let is_reused = inputs
            .versioned_rowids
            .iter()
            .any(|rowid| tracker.identities.may_be_lost(&sizes_name, *rowid));
        expectations.push(TableExpectation {
            table,
            digest: if is_unverified { version } else { 0 },
            row_digest: (is_recorded_now || is_reused).then_some(version.to_le_bytes()),
            ..TableExpectation::default()
        });
    }
    Ok(expectations)
}

fn digest_content_rows(session: &mut Session, sql: &str, rowids: &BTreeSet<i64>) -> Result<u64> {
    let prepared = session.prepare_statement(sql)?;
    let mut digest = ResultDigest::new(&prepared.column_tags, None, false, false);
    for rowid in rowids {
        session.digest_rows(&prepared, &[&Value::Integer(*rowid)], &mut digest)?;
    }
    Ok(digest.get_digest())
}
