//! Computes the [`RunEffects`] of a transaction, and the names of the rows that it shows.

use std::collections::BTreeMap;

use lazypage_core::script::tokens::tokenize;
use lazypage_core::script::{
    InsertOrigin, MAX_HASHED_ROW_COUNT, RowName, RunEffects, Script, ShortHash, ShownInsert,
    ShownRow, TableEffects, hash_name, is_placeholder,
};
use lazypage_patched_sqlite::{InsertSource, ValueRef};
use lazypage_sqlite_format::unquote_token;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::record::hashes::{add_digests, combine_hashes, iterate_assigned_values, shorten_hash};
use crate::record::random_keys::{
    RandomKeyTracker, RandomRow, StoredValue, UnclassifiedValues, iterate_stored_values,
};
use crate::record::shown_inserts::{KeptRowids, ShownInsertTracker};
use crate::row_event::{RowEvent, RowImage};
use crate::rowids::assigner::RowidRule;
use crate::rowids::origins::{InsertSite, ScriptOrigins};
use crate::schema::Table;
use crate::statement::Step;
use crate::statement::lexer::Verb;
use crate::{RunMode, RunOptions};

struct InsertedRow {
    rowid_name: Option<RowName>,
    random_row: Option<RandomRow>,
    /// Covers its key, its origin and the keys of its source rows. Without those, it is `value_hash`.
    identity: u64,
    value_hash: u64,
    is_direct: bool,
}

/// Rows that one statement has inserted into one table.
#[derive(Default)]
struct InsertGroup {
    first_rows: Vec<InsertedRow>,
    row_count: usize,
    /// The sums of both [`ShownRow::hashes`].
    digests: [u64; 2],
}

#[derive(Default)]
struct TableState {
    effects: TableEffects,
    /// The updates and the rows of CREATE TABLE AS that follow a random number.
    update_count: usize,
    insert_count: usize,
    insert_digests: [u64; 2],
    /// The lowest and highest assigned rowid of the rows without a hash.
    unhashed_rowids: Option<(i64, i64)>,
}

/// The state of one transaction.
#[derive(Default)]
pub struct EffectTracker {
    tables: BTreeMap<ShortHash, TableState>,
    /// The inserts of the running statement, by table and by whether they are of its VALUES clause.
    groups: BTreeMap<(ShortHash, bool), InsertGroup>,
    /// The table into which the running statement inserts its VALUES clause.
    values_table: Option<ShortHash>,
    statement_hash: u64,
    highest_surplus_rowid: i64,
    random_keys: RandomKeyTracker,
    /// The tables of CREATE TABLE AS, whose rows no hook reports, until [`Self::end_created_table`].
    unreported_tables: Vec<ShortHash>,
    is_recording: bool,
    lacks_expectations: bool,
    lacks_read_token: bool,
    /// By root page: the last rowid that SQLite's own rule has chosen.
    native_rowids: BTreeMap<u32, i64>,
    /// By root page: the lowest and highest id that the running statement has chosen in a virtual table.
    virtual_rowids: BTreeMap<u32, (i64, i64)>,
    shown_rows: Vec<ShownRow>,
    pub shown_inserts: ShownInsertTracker,
    /// Whether an earlier run has recorded `shown_inserts`, even if it is empty.
    has_listed_inserts: bool,
    /// By root page and rowid: the [`ShownInsert::location`] of each row that is about to be inserted.
    /// Absent unless rowids are assigned by origin.
    pending_locations: Option<BTreeMap<(u32, i64), ShortHash>>,
    inverts_random_numbers: bool,
    /// Describes the next insert, unless no hook reports it.
    insert_source: Option<InsertSource>,
    /// Covers the columns of the latest insert into a virtual table, which need not store them.
    document_hash: u64,
}

/// What an [`EffectTracker`] has found.
#[derive(Debug, Default)]
pub struct TrackedEffects {
    pub effects: Option<Box<RunEffects>>,
    pub shown_rows: Vec<ShownRow>,
    pub unclassified_values: UnclassifiedValues,
    pub shown_inserts: Vec<ShownInsert>,
    /// If it has more locations than the run began with, the run must be repeated.
    pub kept_rowids: KeptRowids,
}

/// Returns the [`InsertSite::location`] of `table`.
fn locate_table(table: ShortHash, statement_hash: u64) -> ShortHash {
    shorten_hash(xxh3_64_with_seed(&table, statement_hash))
}

fn hash_row_key(table: &Table, image: &RowImage<'_>, rowid: i64, seed: u64) -> u64 {
    let rowid = if table.has_rowid { rowid } else { 0 };
    let seed = ValueRef::Integer(rowid).compute_hash(seed);
    table.iterate_key(&image.values).fold(seed, |hash, (_, value)| value.compute_hash(hash))
}

fn hash_assigned_values(event: &RowEvent<'_>, seed: u64) -> u64 {
    iterate_assigned_values(event)
        .fold(seed, |hash, (index, value)| value.compute_hash(hash.wrapping_add(index as u64)))
}

impl EffectTracker {
    /// Returns `None` for a run that no commit is compared with.
    pub fn new(script: &Script, options: &RunOptions) -> Option<Self> {
        (options.mode != RunMode::Plain).then(|| Self {
            is_recording: options.mode.is_recording(),
            lacks_expectations: options.mode == RunMode::Verify
                && !options.skip_row_guards
                && script.statements.iter().any(|statement| statement.expect.is_none()),
            lacks_read_token: options.mode == RunMode::Verify && script.based_on.is_none(),
            has_listed_inserts: script.has_listed_inserts() && !options.mode.is_recording(),
            shown_inserts: ShownInsertTracker::new(script, options),
            pending_locations: ScriptOrigins::is_used(script, options).then(BTreeMap::new),
            inverts_random_numbers: options.inverts_random_numbers,
            ..Self::default()
        })
    }

    pub fn begin_statement(&mut self, step: &Step<'_>) {
        let (prepared, accesses) = (&step.prepared, &step.prepared.accesses);
        self.groups.clear();
        self.virtual_rowids.clear();
        self.pending_locations.iter_mut().for_each(BTreeMap::clear);
        (self.insert_source, self.document_hash) = (None, 0);
        let filled_tables = accesses.created_tables.iter().filter(|_| accesses.has_select);
        self.unreported_tables.extend(filled_tables.map(|name| hash_name(name)));
        if prepared.verb == Verb::Rename {
            self.rename_created_table(&step.statement.sql);
        }
        let target = accesses.target.as_ref().filter(|_| prepared.inserts_values_clause);
        self.values_table = target.map(|(_, name)| hash_name(name));
        self.statement_hash =
            xxh3_64_with_seed(step.statement.sql.as_bytes(), step.location.index as u64);
    }

    /// Returns the [`ShownInsert::location`] of a row of `table` that gets its id by `rule`.
    fn locate_insert(&self, table: &Table, rule: RowidRule) -> ShortHash {
        let RowidRule::ByOrigin(InsertSite { location, origin, .. }) = rule else {
            return locate_table(hash_name(&table.name), self.statement_hash);
        };
        let seed = u64::from(origin.values_index) << 32 | u64::from(origin.trigger_hash);
        shorten_hash(xxh3_64_with_seed(&location, seed))
    }

    /// Returns the rule for the next row of `table`.
    pub fn select_rowid_rule(
        &self,
        table: &Table,
        mut origin: InsertOrigin,
        is_direct: bool,
    ) -> RowidRule {
        let location = self.locate_insert(table, RowidRule::ByPosition);
        let is_values_table = self.is_of_values_clause(table, true);
        if self.pending_locations.is_some() {
            // SQLite counts the rows of a SELECT in the same register.
            origin.values_index *= u32::from(self.values_table.is_some());
            return RowidRule::ByOrigin(InsertSite { location, origin, is_values_table });
        }
        // Release 0.3.0 has listed the location unless only the VALUES clause got reserved ids.
        let is_surplus = !is_direct
            && is_values_table
            && self.has_listed_inserts
            && !self.shown_inserts.contains_location(location);
        if is_surplus { RowidRule::Surplus } else { RowidRule::ByPosition }
    }

    /// Returns whether the next row of `table` must not receive the reserved `rowid`.
    pub fn is_rowid_avoided(&self, table: &Table, rule: RowidRule, rowid: i64) -> bool {
        let kept_rowids = &self.shown_inserts.kept_rowids;
        !kept_rowids.is_empty()
            && (kept_rowids.get(&self.locate_insert(table, rule)))
                .is_some_and(|kept| !kept.contains(&rowid))
    }

    /// Receives the next `number` of the generator, and returns the one that the SQL gets.
    pub fn draw_random_number(&mut self, number: u64) -> u64 {
        let number = if self.inverts_random_numbers { !number } else { number };
        self.random_keys.add_number(number, self.is_recording);
        number
    }

    pub fn add_native_rowid(&mut self, root_page: u32, rowid: i64) {
        self.native_rowids.insert(root_page, rowid);
    }

    /// Receives the id that `rule` has chosen. The rows of an R*Tree are reported only after the last one.
    pub fn add_chosen_rowid(&mut self, table: &Table, rule: RowidRule, rowid: i64) {
        let location = self.locate_insert(table, rule);
        if let Some(locations) = &mut self.pending_locations {
            locations.insert((table.root_page, rowid), location);
        }
        if !table.is_ordinary() {
            let (lowest, highest) =
                self.virtual_rowids.entry(table.root_page).or_insert((rowid, rowid));
            (*lowest, *highest) = (rowid.min(*lowest), rowid.max(*highest));
        }
    }

    fn is_of_values_clause(&self, table: &Table, is_direct: bool) -> bool {
        is_direct && self.values_table.is_some_and(|it| it == hash_name(&table.owner))
    }

    /// Returns the description of the insert that [`Self::add_change`] receives next, to be filled in.
    pub fn begin_insert(&mut self, table: &Table, is_direct: bool) -> &mut InsertSource {
        let skips_loops = self.is_of_values_clause(table, is_direct).into();
        let has_values_clause = self.values_table.is_some().into();
        let source = InsertSource { has_values_clause, skips_loops, ..InsertSource::default() };
        self.insert_source.insert(source)
    }

    /// Receives the `columns` of a write to a full-text table, before the inserts that store it.
    pub fn begin_document(&mut self, columns: &[ValueRef<'_>]) {
        self.document_hash = columns.iter().fold(0, |hash, value| value.compute_hash(hash));
    }

    /// Adds a change of the table `name` that no row shows, and that `values` describe.
    pub fn add_unstored_change(&mut self, name: &str, values: &[ValueRef<'_>]) {
        let digest = &mut self.tables.entry(hash_name(name)).or_default().effects.change_digest;
        *digest = values.iter().fold(*digest, |hash, value| value.compute_hash(hash));
    }

    /// `is_reserved` is set if the new row's id is from the script's allocator, and `ordinal` if this
    /// transaction has numbered the row in a sequential table.
    pub fn add_change(
        &mut self,
        event: &RowEvent<'_>,
        is_reserved: Option<bool>,
        ordinal: Option<u64>,
    ) {
        let (table, table_hash) = (event.table, hash_name(&event.table.name));
        let is_of_values_clause = self.is_of_values_clause(table, event.is_direct);
        let state = self.tables.entry(table_hash).or_default();
        let seed = u32::from_le_bytes(table_hash).into();
        let [old_key_hash, key_hash] = [&event.old, &event.new]
            .map(|image| image.as_ref().map_or(0, |it| hash_row_key(table, it, it.rowid, seed)));
        let value_hash = hash_assigned_values(event, key_hash);
        let hashes = [old_key_hash, value_hash].map(u64::to_le_bytes);
        state.effects.change_digest =
            xxh3_64_with_seed(hashes.as_flattened(), state.effects.change_digest);
        let Some(new) = &event.new else { return };
        // A placeholder and the number that replaces it belong to the same row.
        let (key_hash, value_hash) = ordinal.map_or((key_hash, value_hash), |ordinal| {
            let key_hash = hash_row_key(table, new, ordinal as i64, !seed);
            (key_hash, hash_assigned_values(event, key_hash))
        });
        if event.old.is_some() {
            let identity = if ordinal.is_some() { key_hash } else { old_key_hash };
            return self.add_update(event, table_hash, identity);
        }

        let (rowid, is_direct) = (new.rowid, event.is_direct);
        let is_assigned = is_reserved.is_some()
            || self.native_rowids.get(&table.root_page) == Some(&rowid)
            || (self.virtual_rowids.get(&table.root_page))
                .is_some_and(|(lowest, highest)| (lowest..=highest).contains(&&rowid));
        let has_final_rowid = table.has_rowid && !is_placeholder(rowid);
        if is_reserved == Some(false) {
            self.highest_surplus_rowid = self.highest_surplus_rowid.max(rowid);
        }
        let group = self.groups.entry((table_hash, is_of_values_clause)).or_default();
        group.row_count += 1;
        let is_document = !table.is_ordinary() && self.insert_source.is_some();
        let value_hash = value_hash ^ if is_document { self.document_hash } else { 0 };
        let source = self.insert_source.take().unwrap_or_else(|| InsertSource {
            lacks_keys: (self.values_table != Some(table_hash)).into(),
            ..InsertSource::default()
        });
        // All inserts of a statement share one sequence of rowids, so a key alone identifies no row.
        let origin_hash = combine_hashes(source.trigger_hash, source.values_index);
        let key_hash = combine_hashes(key_hash, combine_hashes(origin_hash, source.key_hash));
        let value_hash = if is_of_values_clause { key_hash } else { !value_hash };
        let identity = if source.lacks_keys == 0 { key_hash } else { value_hash };
        let hashes = [identity, value_hash];
        add_digests(&mut group.digests, hashes);
        let location = match &mut self.pending_locations {
            Some(locations) => locations.remove(&(table.root_page, rowid)),
            None => Some(locate_table(table_hash, self.statement_hash)),
        };
        if let Some(location) = location.filter(|_| !is_of_values_clause) {
            let is_reserved = is_reserved == Some(true) && has_final_rowid;
            self.shown_inserts.add_row(location, new, is_reserved);
        }
        let has_chosen_rowid = has_final_rowid && !is_assigned && table.rowid_alias.is_some();
        let iterate_values = || {
            iterate_stored_values(event, source.unique_columns, has_chosen_rowid.then_some(rowid))
        };
        self.random_keys.add_row(table_hash, hashes, iterate_values());
        let is_fixed = is_of_values_clause && group.row_count == 1 && source.values_index == 0;
        let random_row = (state.insert_count + group.row_count <= MAX_HASHED_ROW_COUNT)
            .then(|| self.random_keys.describe_row(iterate_values(), is_direct, is_fixed))
            .flatten();
        if state.insert_count + group.row_count > MAX_HASHED_ROW_COUNT
            && is_assigned
            && has_final_rowid
        {
            let (lowest, highest) = state.unhashed_rowids.unwrap_or((rowid, rowid));
            state.unhashed_rowids = Some((lowest.min(rowid), highest.max(rowid)));
        }
        if group.row_count <= MAX_HASHED_ROW_COUNT {
            let rowid_name = match is_assigned {
                true => Some(RowName::AssignedRowids(rowid, rowid)),
                false => is_of_values_clause.then_some(RowName::ExplicitRowid(rowid)),
            };
            group.first_rows.push(InsertedRow {
                rowid_name: rowid_name.filter(|_| has_final_rowid),
                random_row,
                identity,
                value_hash,
                is_direct,
            });
        }
    }

    /// `identity` covers the row's old key.
    fn add_update(&mut self, event: &RowEvent<'_>, table: ShortHash, identity: u64) {
        let [old_rowid, new_rowid] = [&event.old, &event.new].map(|it| Some(it.as_ref()?.rowid));
        let chosen_rowid = new_rowid.filter(|_| event.table.has_rowid && old_rowid != new_rowid);
        let iterate_values = || iterate_stored_values(event, 0, chosen_rowid);
        self.add_random_row(table, identity, event.is_direct, iterate_values);
    }

    /// Returns whether the rows of a CREATE TABLE AS can contain random keys.
    pub fn has_drawn_number(&self) -> bool {
        self.random_keys.has_drawn_number
    }

    /// Adds a row that CREATE TABLE AS has stored in the table `name`. Its `values` identify it.
    pub fn add_created_row(
        &mut self,
        name: &str,
        columns: &[String],
        values: &[ValueRef<'_>],
        rowid: i64,
    ) {
        let table = hash_name(name);
        let seed = u32::from_le_bytes(table).into();
        let identity = values.iter().fold(seed, |hash, value| value.compute_hash(hash));
        let effects = &mut self.tables.entry(table).or_default().effects;
        effects.change_digest = combine_hashes(effects.change_digest, identity);
        if rowid <= MAX_HASHED_ROW_COUNT as i64 {
            self.list_created_rowids(table, rowid, rowid, combine_hashes(identity, rowid as u64));
        }
        self.add_random_row(table, identity, true, || {
            let fields = values.iter().zip(columns).enumerate();
            fields.map(|(index, (value, column))| StoredValue::new(*value, Some(column), index))
        });
    }

    /// Follows the `row_count` rows that were read from the table `name`. Unless the list `is_complete`,
    /// the run has no effects, and so confirms no row.
    pub fn end_created_table(&mut self, name: &str, row_count: i64, is_complete: bool) {
        let (table, hashed_count) = (hash_name(name), MAX_HASHED_ROW_COUNT as i64);
        self.unreported_tables.pop_if(|last| is_complete && row_count > 0 && *last == table);
        if row_count > hashed_count {
            let digest = self.tables.entry(table).or_default().effects.change_digest;
            self.list_created_rowids(table, hashed_count + 1, i32::MAX.into(), digest);
        }
    }

    fn list_created_rowids(&mut self, table: ShortHash, first: i64, last: i64, hash: u64) {
        let (name, hashes) = (RowName::CreatedRowids(first, last), [shorten_hash(hash); 2]);
        self.tables.entry(table).or_default().effects.insert_hashes.push(hashes[0]);
        let row = ShownRow { name, table, is_direct: true, hashes };
        self.shown_rows.extend(self.is_recording.then_some(row));
    }

    /// Moves the rowids of CREATE TABLE AS to the new name of the table that `sql` renames.
    fn rename_created_table(&mut self, sql: &str) {
        let tokens = tokenize(sql).filter(|token| token.text != ";");
        let names = Vec::from_iter(tokens.map(|token| hash_name(&unquote_token(token.text))));
        let [.., old_name, _, _, new_name] = names[..] else { return };
        for row in &mut self.shown_rows {
            if row.table == old_name && matches!(row.name, RowName::CreatedRowids(..)) {
                row.table = new_name;
            }
        }
    }

    /// Adds a row that belongs to no [`InsertGroup`], unless it precedes all random numbers.
    fn add_random_row<'a, I: Iterator<Item = StoredValue<'a>>>(
        &mut self,
        table: ShortHash,
        identity: u64,
        is_direct: bool,
        iterate_values: impl Fn() -> I,
    ) {
        self.random_keys.add_row(table, [identity; 2], iterate_values());
        let state = self.tables.entry(table).or_default();
        if state.update_count < MAX_HASHED_ROW_COUNT
            && let Some(row) = self.random_keys.describe_row(iterate_values(), is_direct, false)
        {
            state.update_count += 1;
            state
                .effects
                .insert_hashes
                .extend(self.random_keys.list_row(table, row, identity, None));
        }
    }

    pub fn end_statement(&mut self, step: &Step<'_>) {
        self.shown_inserts.end_statement(step.expected.is_some());
        for ((table, is_of_values_clause), group) in std::mem::take(&mut self.groups) {
            let state = self.tables.entry(table).or_default();
            let hashed_count = MAX_HASHED_ROW_COUNT.saturating_sub(state.insert_count);
            state.insert_count += group.row_count;
            add_digests(&mut state.insert_digests, group.digests);
            for row in group.first_rows.into_iter().take(hashed_count) {
                let hashes = [row.identity, row.value_hash].map(shorten_hash);
                state.effects.insert_hashes.extend(hashes);
                if let Some(random_row) = row.random_row {
                    let value_hash = (!is_of_values_clause).then_some(row.value_hash);
                    let value_hashes =
                        self.random_keys.list_row(table, random_row, row.identity, value_hash);
                    state.effects.insert_hashes.extend(value_hashes);
                }
                let name = row.rowid_name.filter(|_| self.is_recording);
                let is_direct = row.is_direct;
                self.shown_rows.extend(name.map(|name| ShownRow {
                    name,
                    table,
                    is_direct,
                    hashes,
                }));
            }
        }
    }

    pub fn into_effects(mut self) -> TrackedEffects {
        let mut tables = Vec::with_capacity(self.tables.len());
        for (table, mut state) in self.tables {
            if state.insert_count > MAX_HASHED_ROW_COUNT {
                let hashes = state.insert_digests.map(shorten_hash);
                state.effects.insert_hashes.extend(hashes);
                let rowids = state.unhashed_rowids.map(|it| RowName::AssignedRowids(it.0, it.1));
                let describe_rows = |name| ShownRow { name, table, is_direct: false, hashes };
                self.shown_rows.extend(rowids.map(describe_rows));
            }
            state.effects.insert_hashes.extend(self.random_keys.list_remaining_rows(table));
            state.effects.insert_hashes.dedup();
            tables.push(TableEffects { table, ..state.effects });
        }
        let effects = RunEffects {
            tables,
            highest_surplus_rowid: self.highest_surplus_rowid,
            lacks_expectations: self.lacks_expectations,
            lacks_read_token: self.lacks_read_token,
            is_forced: false,
        };
        let (random_names, unclassified_values) = self.random_keys.into_names();
        self.shown_rows.extend(random_names);
        let (shown_inserts, kept_rowids) = self.shown_inserts.into_results();
        TrackedEffects {
            unclassified_values,
            effects: self.unreported_tables.is_empty().then(|| Box::new(effects)),
            shown_rows: self.shown_rows,
            shown_inserts,
            kept_rowids,
        }
    }
}
