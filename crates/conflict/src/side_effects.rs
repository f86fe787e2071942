//! Describes by row and column how the changes of a statement differ between two recordings.
//!
//! It covers triggers, cascades, REPLACE, virtual tables, and the rows that a schema change drops.

use std::collections::BTreeSet;

use lazypage_core::{
    Result,
    format::legacy::Layout,
    script::{ChangeSource, RowChange, RowChangeKind, Statement, TableExpectation, Value},
};

use super::{
    RowCause, RowConflict, compute_cell_hash,
    database::{Scratch, extract_key},
    encode_row_key,
    recording::{CATALOG_NAME, iterate_ddl_tables, iterate_row_tables, iterate_tables},
    rewrite::Form,
    statement_run::StatementRun,
    transitions::{
        Transition, Transitions, find_value, merge_listed_changes, merge_sampled_changes,
    },
};

/// The differences of one statement.
#[derive(Default)]
pub(super) struct Differences {
    /// The existing rows that it now changes, or changes from other values.
    pub overwritten: Vec<RowConflict>,
    /// The hashes of the cells in those rows in which another device's value is lost. That is not so
    /// in a counter, to which a trigger adds the same amount as on the device.
    pub destroyed_cells: Vec<u64>,
    /// Those that harm no value of another device. They explain a statement that has no others.
    pub harmless: Vec<RowConflict>,
    /// A table in which it changes more rows than can be listed.
    pub unlisted_table: Option<String>,
    /// Whether it changes other rows than on the device, or inserts other values.
    pub has_other_rows: bool,
    /// The tables of the indexes that follow its other changes, and are not compared.
    pub derived_tables: Vec<String>,
    /// Its changes on the device, and now.
    pub transitions: [Transitions; 2],
}

pub(super) fn is_same_increment(values: [Option<&Value>; 4]) -> bool {
    let numbers = values.map(|value| match value? {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Real(real) => Some(*real),
        _ => None,
    });
    let [Some(base), Some(old_mine), Some(theirs), Some(mine)] = numbers else { return false };
    let magnitude = base.abs() + old_mine.abs() + theirs.abs() + mine.abs();
    mine != old_mine && ((mine - theirs) - (old_mine - base)).abs() <= magnitude * f64::EPSILON
}

/// What [`Differences::add_row`] needs to know about the statement.
struct RowContext<'a> {
    /// The keys of the rows that its replacements change literally.
    pinned_keys: BTreeSet<Vec<u8>>,
    /// An UPDATE of a view or a virtual table has only side effects, and none of them is a counter.
    may_have_counters: bool,
    unshown_cells: &'a BTreeSet<u64>,
}

impl Differences {
    /// Compares the changes of one row.
    fn add_row(&mut self, context: &RowContext, old: Option<&Transition>, new: &Transition) {
        let mut row = RowConflict::new(&new.table, new.key.clone(), RowCause::SideEffect);
        let mut read_row = RowConflict::new(&new.table, new.key.clone(), RowCause::Read);
        row.is_deleted_by_me = new.is_delete();
        row.is_inserted_by_them = new.before.is_some() && old.is_none_or(|it| it.before.is_none());
        for (name, _) in new.before.as_ref().or(new.after.as_ref()).into_iter().flatten() {
            let [base, old_mine] = [old.map(|it| &it.before), old.map(|it| &it.after)]
                .map(|image| image.and_then(|image| find_value(image, name)));
            let [theirs, mine] = [&new.before, &new.after].map(|image| find_value(image, name));
            let is_changed = new.is_changed(name)
                || old.is_some_and(|it| it.before.is_some() && it.is_changed(name));
            let [base_value, old_mine_value, mine_value, theirs_value] =
                [base, old_mine, mine, theirs].map(|value| value.unwrap_or(&Value::Null));
            let hash = compute_cell_hash(&new.table, &new.key, name);
            let is_unshown = context.unshown_cells.contains(&hash);
            // An added column that is NULL is no difference.
            let is_different = (base_value, old_mine_value) != (theirs_value, mine_value)
                || old.is_none_or(|it| it.before.is_some() != new.before.is_some());
            if is_changed && (is_different || is_unshown) {
                row.add_column(name, [base_value, mine_value, theirs_value]);
                let is_counter =
                    context.may_have_counters && is_same_increment([base, old_mine, theirs, mine]);
                self.destroyed_cells
                    .extend(((base != theirs || is_unshown) && !is_counter).then_some(hash));
            } else if base.is_some() && base != theirs {
                read_row.add_column(name, [base_value, base_value, theirs_value]);
            }
        }
        self.harmless.extend((!read_row.columns.is_empty()).then_some(read_row));
        let is_pinned = context.pinned_keys.contains(&encode_row_key(&new.table, &new.key));
        match new.before {
            _ if row.columns.is_empty() && !(row.is_deleted_by_me && row.is_inserted_by_them) => {}
            // The comparison of the assigned values covers it.
            Some(_) if row.is_inserted_by_them && is_pinned => {}
            Some(_) => self.overwritten.push(row),
            None => self.harmless.push(row),
        }
    }

    /// Lists the rows that a schema change now drops, and did not on the device.
    fn add_dropped_rows(
        &mut self,
        old: Option<&TableExpectation>,
        new: &TableExpectation,
        key_columns: &[String],
    ) {
        let samples = old.and_then(|it| it.sample.as_deref()).zip(new.sample.as_deref());
        let create_row = |key| RowConflict {
            is_deleted_by_me: true,
            ..RowConflict::new(&new.table, key, RowCause::SideEffect)
        };
        let Some((old, new)) = samples.filter(|(old, new)| !old.is_truncated && !new.is_truncated)
        else {
            return self.overwritten.push(create_row(Vec::new()));
        };
        self.harmless.push(RowConflict { is_deleted_by_me: false, ..create_row(Vec::new()) });
        for values in new.rows.iter().filter(|row| !old.rows.contains(row)) {
            let key = extract_key(key_columns, &new.columns, values);
            let has_key = |row: &&Vec<Value>| {
                key.is_some() && extract_key(key_columns, &old.columns, row) == key
            };
            let old_values = old.rows.iter().find(has_key);
            let mut row = create_row(key.unwrap_or_default());
            row.is_inserted_by_them = old_values.is_none();
            for (name, theirs) in new.columns.iter().zip(values) {
                let base = old_values.zip(old.columns.iter().position(|it| it == name));
                let base = base.map(|(values, index)| &values[index]);
                if base != Some(theirs) && row.key.iter().all(|(key_name, _)| key_name != name) {
                    row.add_column(name, [base.unwrap_or(&Value::Null), &Value::Null, theirs]);
                }
            }
            self.overwritten.push(row);
        }
    }
}

/// Merges the samples of `statements`. Also returns the tables that they do not cover.
pub(super) fn merge_samples(
    scratch: &mut Scratch,
    statements: &[Statement],
) -> Result<(Transitions, BTreeSet<String>)> {
    let (mut transitions, mut incomplete_tables) = (Transitions::new(), BTreeSet::new());
    for table in iterate_row_tables(statements) {
        if !merge_sampled_changes(&mut transitions, table, &scratch.list_key_columns(&table.table)?)
        {
            incomplete_tables.insert(table.table.clone());
        }
    }
    Ok((transitions, incomplete_tables))
}

/// Returns whether `old` and `new` are of the same rows, and insert the same values. With
/// `is_native`, the new rows are only counted.
fn has_same_rows([old, new]: [&[&Transition]; 2], is_native: bool) -> bool {
    let is_compared = |transition: &&&Transition| !is_native || transition.before.is_some();
    let is_same_row = |(old, new): (&&Transition, &&Transition)| {
        let mut inserted_cells = old.after.iter().flatten().filter(|_| new.before.is_none());
        old.key == new.key
            && inserted_cells.all(|(name, it)| find_value(&new.after, name) == Some(it))
    };
    let [compared_old, compared_new] = [old, new].map(|it| it.iter().filter(is_compared));
    old.len() == new.len()
        && compared_old.clone().count() == compared_new.clone().count()
        && compared_old.zip(compared_new).all(is_same_row)
}

/// Returns the tables of the full-text indexes with external content, if the triggers of `run` only
/// keep those in step with its changes of ordinary rows.
fn list_derived_tables(scratch: &mut Scratch, run: &StatementRun) -> Result<Vec<String>> {
    let tables = Vec::from_iter(iterate_row_tables(std::slice::from_ref(run.old)));
    let is_ordinary = |change: &RowChange| change.source != ChangeSource::VirtualTable;
    let has_trigger = tables.len() > 1 || run.new.iter().any(|it| iterate_tables(it).count() > 1);
    let primary = || run.old_changes.iterate_primary();
    match has_trigger && primary().next().is_some() && primary().all(is_ordinary) {
        true => scratch.database.list_external_index_tables(),
        false => Ok(Vec::new()),
    }
}

/// Compares the recorded changes of `run` with those of the statements that replace it. The
/// recorded old values of `unshown_cells` count as unknown.
pub(super) fn compare_changes(
    scratch: &mut Scratch,
    run: &StatementRun,
    unshown_cells: &BTreeSet<u64>,
) -> Result<Differences> {
    let statements = [std::slice::from_ref(run.old), run.new];
    let (mut old, mut incomplete_tables) = merge_samples(scratch, statements[0])?;
    // Release 0.2.0 kept no samples of a `script` write.
    if run.old.expect.is_none() {
        old = merge_listed_changes(run.old_changes.changes.iter());
    }
    // Nor did it list the changes of triggers and cascades, which that mode does not protect.
    let lacks_side_effects = run.old.expect.is_none() && !old.is_empty() && !run.has_all_changes();
    let incomplete_old_tables =
        if run.has_all_changes() { BTreeSet::new() } else { incomplete_tables.clone() };
    let (mut new, incomplete_new_tables) = merge_samples(scratch, statements[1])?;
    incomplete_tables.extend(incomplete_new_tables);
    if run.has_all_changes() {
        let old_samples =
            std::mem::replace(&mut old, merge_listed_changes(run.old_changes.changes.iter()));
        let new_samples =
            std::mem::replace(&mut new, merge_listed_changes(run.iterate_new_changes()));
        for (key, old_sample) in &old_samples {
            if let (Some(old), Some(new), Some(new_sample)) =
                (old.get_mut(key), new.get_mut(key), new_samples.get(key))
            {
                old.add_unassigned_columns(old_sample);
                new.add_unassigned_columns(new_sample);
            }
        }
        incomplete_tables.clear();
    }
    let updates =
        run.rewriting.expected_changes.iter().filter(|it| it.kind != RowChangeKind::Insert);
    let pinned_changes = updates.filter(|_| run.rewriting.form == Form::Pinned);
    let is_update = run.old_changes.syntax.is_some_and(|it| it.kind == RowChangeKind::Update);
    let context = RowContext {
        pinned_keys: pinned_changes.map(|it| encode_row_key(&it.table, &it.key)).collect(),
        may_have_counters: !is_update
            || (run.old_changes.record.has_primary_changes && run.old_changes.is_direct()),
        unshown_cells,
    };
    let derived_tables = list_derived_tables(scratch, run)?;
    let mut differences = Differences::default();
    let tables = statements.iter().flat_map(|it| iterate_row_tables(it)).map(|it| &it.table);
    for table in tables.chain(old.values().map(|it| &it.table)).collect::<BTreeSet<_>>() {
        if derived_tables.contains(table) {
            continue;
        }
        let [old_digests, new_digests] = statements.map(|statements| {
            let tables = iterate_row_tables(statements).filter(|it| it.table == *table);
            tables.fold([0_u64; 2], |[digest, row_digest], it| {
                [
                    digest.wrapping_add(it.digest),
                    row_digest.wrapping_add(it.row_digest.map_or(0, u64::from_le_bytes)),
                ]
            })
        });
        let is_equal = old_digests == new_digests && run.old.expect.is_some();
        if is_equal && unshown_cells.is_empty() {
            continue;
        }
        let [old_rows, new_rows] =
            [&old, &new].map(|it| Vec::from_iter(it.values().filter(|it| it.table == *table)));
        let get_identity = |transition: &Transition| encode_row_key(table, &transition.key);
        let row_count = differences.overwritten.len() + differences.harmless.len();
        for transition in &new_rows {
            let recorded = old.get(&get_identity(transition));
            // It may be beyond the end of the old sample.
            if recorded.is_some() || !(lacks_side_effects || incomplete_old_tables.contains(table))
            {
                differences.add_row(&context, recorded, transition);
            }
        }
        let is_complete = !incomplete_tables.contains(table);
        for transition in
            old_rows.iter().filter(|it| is_complete && !new.contains_key(&get_identity(it)))
        {
            let mut row = RowConflict::new(table, transition.key.clone(), RowCause::Read);
            row.is_deleted_by_them = true;
            differences.harmless.extend(transition.before.is_some().then_some(row));
        }
        let is_native = run.original.script.has_provisional_rowids();
        differences.has_other_rows |=
            is_complete && !has_same_rows([&old_rows, &new_rows], is_native);
        let unlisted_rows = RowConflict::new(table, Vec::new(), RowCause::SideEffect);
        if old_digests[0] != new_digests[0] && !is_complete {
            differences.unlisted_table = Some(table.clone());
            differences.overwritten.push(unlisted_rows);
        } else if !is_equal
            && run.rewriting.form != Form::Pinned
            // The digests of release 0.2.0 can differ for equal rows.
            && run.old.expect.as_ref().is_some_and(|it| it.layout != Layout::Version2 || !is_complete)
            && row_count == differences.overwritten.len() + differences.harmless.len()
        {
            differences.harmless.push(unlisted_rows);
        }
    }
    compare_schema_changes(scratch, run, &mut differences)?;
    Ok(Differences { transitions: [old, new], derived_tables, ..differences })
}

fn compare_schema_changes(
    scratch: &mut Scratch,
    run: &StatementRun,
    differences: &mut Differences,
) -> Result<()> {
    let find_catalog = |statement| iterate_tables(statement).find(|it| it.table == CATALOG_NAME);
    let Some(catalog) = find_catalog(&run.new[0]) else { return Ok(()) };
    let create_row = |table| RowConflict::new(table, Vec::new(), RowCause::SideEffect);
    if find_catalog(run.old).is_none_or(|old| old.digest != catalog.digest) {
        differences.overwritten.push(create_row(CATALOG_NAME));
    }
    for new in iterate_ddl_tables(&run.new[0]) {
        let old = iterate_ddl_tables(run.old).find(|old| old.table == new.table);
        if old.is_some_and(|old| old.digest == new.digest) {
            continue;
        }
        match run.drops_rows() {
            true => differences.add_dropped_rows(old, new, &scratch.list_key_columns(&new.table)?),
            false => differences.harmless.push(create_row(&new.table)),
        }
    }
    Ok(())
}
