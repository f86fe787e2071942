//! The data that a write to a virtual table depends on, and that its changed rows do not show.
//!
//! A full-text table that does not store its documents cannot tell which one a write replaces. The
//! row of its content table is compared instead, or else the version of its whole index.

use std::collections::BTreeSet;

use lazypage_core::script::{TableExpectation, Value};
use lazypage_core::{ErrorKind, Result};

use crate::record::virtual_inputs::VirtualInputs;
use crate::run::virtual_tables::STRUCTURE_ROWID;
use crate::schema::Schema;
use crate::session::Session;
use crate::statement::Step;
use crate::verify::digest::ResultDigest;

/// Returns the further digests of the full-text tables that `step` has just written.
pub fn digest_full_text_inputs(
    session: &mut Session,
    step: &Step<'_>,
) -> Result<Vec<TableExpectation>> {
    let inputs = session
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
        let (tracker, sizes_name) = (session.tracker.borrow(), format!("{name}_docsize"));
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

/// Iterates over the tables under which the changes of the full-text indexes with external content are
/// digested, each with the name of its index.
pub fn iterate_external_index_tables(schema: &Schema) -> impl Iterator<Item = (&String, String)> {
    let indexes = schema.full_text_tables.iter().filter(|(_, table)| table.content_name.is_some());
    indexes.flat_map(|(name, _)| [(name, name.clone()), (name, format!("{name}_docsize"))])
}

/// Returns whether `table` belongs to a full-text index with external content that only follows the
/// ordinary rows which `step` changes. `expected` are its recorded changes.
///
/// The triggers of an UPDATE pass all indexed columns to the index, also those that another device has
/// changed. The server runs them on the current row, so the index stays correct.
pub fn is_derived_index(step: &Step<'_>, expected: &[TableExpectation], table: &str) -> bool {
    let Some(schema) = &step.schema else { return false };
    let target = step.prepared.accesses.target.as_ref().map(|(_, name)| name);
    let is_ordinary = |changes: &TableExpectation| {
        schema.find_table(&changes.table).is_some_and(|table| table.is_ordinary())
    };
    iterate_external_index_tables(schema)
        .any(|(index, name)| name == table && target != Some(index))
        && expected.iter().any(is_ordinary)
}

fn digest_content_rows(session: &mut Session, sql: &str, rowids: &BTreeSet<i64>) -> Result<u64> {
    let prepared = session.prepare_statement(sql)?;
    let mut digest = ResultDigest::new(&prepared.column_tags, None, false, false);
    for rowid in rowids {
        session.digest_rows(&prepared, &[&Value::Integer(*rowid)], &mut digest)?;
    }
    Ok(digest.get_digest())
}
