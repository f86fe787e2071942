//! Checks that the rowids of a script still mean the rows that its device saw.
//!
//! A run assumes that a row is kept unless an earlier lookup has shown otherwise, and reports the
//! rowids that it asked about. Its result counts only if their lookup gives the fates that it ran with.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use lazypage_core::{
    Error, Lsn, Result, TransactionId,
    script::{
        Conflict, ConflictKind, FateMap, ReplacedRows, ReuseCheck, RowBasis, RowFate, RowFates,
        RowOrigin, RowSource, RowidSet, Script, TableRowids, ViewLsn,
    },
    wire::{HistoryPosition, WriteRef},
};
use parking_lot::Mutex;

use super::{
    Sequencer,
    row_lookup::{KeyLookup, RowView},
};
use crate::sandbox::ScriptResult;

/// The ranges of replaced rows that a conflict names.
const MAX_NAMED_RANGE_COUNT: usize = 1024;
/// The bytes of table names in those ranges.
const MAX_NAMED_TABLE_BYTES: usize = 64 << 10;
/// For a conflict, the deletes of this many of the script's tables are searched.
const MAX_SEARCHED_TABLE_COUNT: usize = 64;

/// What the server knows about the view of a write, apart from its script.
#[derive(Clone, Default)]
pub struct WriteView {
    /// At or below the snapshot on which the expectations were recorded.
    pub created_lsn: Option<Lsn>,
    /// The device's earlier writes that this one builds on.
    pub required_ids: Vec<TransactionId>,
    /// Whether the write was queued before its replica's first sync.
    pub is_undated: bool,
    /// Whether no call awaits the write's rows, so that its outcome may lack them.
    pub is_unawaited: bool,
}

impl WriteView {
    pub fn new(created_lsn: Option<Lsn>, requires: &[WriteRef]) -> Self {
        Self {
            created_lsn,
            is_undated: created_lsn.is_none(),
            is_unawaited: false,
            required_ids: requires.iter().map(|required| required.id).collect(),
        }
    }
}

/// The result of a run whose assumptions are not yet checked.
pub struct UncheckedRun {
    pub result: ScriptResult,
    pub requested_rowids: TableRowids,
    /// The snapshot that it ran on.
    pub lsn: Lsn,
}

impl UncheckedRun {
    fn is_conflict(&self) -> bool {
        self.result.as_ref().is_err_and(|error| error.conflict.is_some())
    }
}

/// The result of [`RowCheck::check_run`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// The run's result stands.
    Confirmed,
    /// The run assumed a wrong fate. The next one gets the right fate.
    RunAgain,
}

/// The row identity check of one write, across its runs.
pub struct RowCheck {
    script: Arc<Script>,
    view: RowView,
    /// All rowids that its runs have asked about, and the result of their last lookup.
    known: Mutex<(TableRowids, BTreeMap<String, FateMap>)>,
}

fn create_view(basis: &RowBasis, write: &WriteView, mut origins: Vec<RowOrigin>) -> RowView {
    origins.extend_from_slice(&basis.origins);
    match (basis.view, write.created_lsn) {
        (ViewLsn::At(lsn), _) | (ViewLsn::Created, Some(lsn)) => {
            RowView::new(Some(lsn), origins, 0)
        }
        (ViewLsn::Created, None) => RowView::new(Some(0), origins, Lsn::MAX),
        (ViewLsn::Unknown, _) => RowView::new(None, origins, 0),
    }
}

fn create_write_view(script: &Script, write: &WriteView) -> RowView {
    let stated_origins = script.basis.as_ref().map_or(&[][..], |basis| &basis.origins);
    let origins = (write.required_ids.iter().map(|id| RowSource::Write(*id)))
        .filter(|source| stated_origins.iter().all(|origin| origin.source != *source))
        .map(|source| RowOrigin { source, rowids: None })
        .collect();
    let default_basis = RowBasis::default();
    let basis = script.basis.as_deref().unwrap_or(&default_basis);
    match (script.reuse_check, &script.basis, write.created_lsn) {
        (ReuseCheck::Always, ..) => RowView::new(None, origins, 0),
        // Release 0.3.0 has queued these two.
        (ReuseCheck::RefuseListedSince(lsn), None, _) => RowView::new(Some(lsn), origins, 0),
        (ReuseCheck::AfterOwnAssignments(own_lsn), None, Some(lsn)) => {
            RowView::new(Some(lsn), origins, own_lsn)
        }
        _ => create_view(basis, write, origins),
    }
}

fn add_rowids<'a>(target: &mut TableRowids, tables: impl IntoIterator<Item = &'a TableRowids>) {
    for (table, rowids) in tables.into_iter().flatten() {
        target.entry(table.clone()).or_default().extend(rowids.iter_ranges());
    }
}

/// Returns the fates of `rowids`, without the tables whose rows are all kept.
async fn find_all_fates(
    keys: &KeyLookup<'_>,
    view: &RowView,
    rowids: &TableRowids,
) -> Result<BTreeMap<String, FateMap>> {
    let mut tables = BTreeMap::new();
    for (table, rowids) in rowids {
        let fates = view.find_fates(keys, table, rowids).await?;
        if !fates.is_empty() {
            tables.insert(table.clone(), fates);
        }
    }
    Ok(tables)
}

/// Returns what a run depends on. The LSNs change with each further replacement of a row.
fn remove_lsns(tables: &BTreeMap<String, FateMap>) -> Vec<(&String, FateMap)> {
    let remove_lsn = |(rowids, fate): (&RangeInclusive<i64>, &RowFate)| match fate {
        RowFate::PossiblyReplaced(_) => (rowids.clone(), RowFate::PossiblyReplaced(0)),
        RowFate::Replaced(_) => (rowids.clone(), RowFate::Replaced(0)),
        RowFate::Kept | RowFate::Rewritten => (rowids.clone(), *fate),
    };
    tables.iter().map(|(table, fates)| (table, fates.iter().map(remove_lsn).collect())).collect()
}

/// Adds the replaced rows among `tables` to `named`, as far as a conflict has room for them.
fn name_replaced_rows(named: &mut Vec<ReplacedRows>, tables: &BTreeMap<String, FateMap>) {
    let mut table_bytes: usize = named.iter().map(|rows| rows.table.len()).sum();
    for (table, fates) in tables {
        for (rowids, &fate) in fates.iter().filter(|(_, fate)| **fate != RowFate::Rewritten) {
            if named.len() >= MAX_NAMED_RANGE_COUNT || table_bytes >= MAX_NAMED_TABLE_BYTES {
                return;
            }
            table_bytes += table.len();
            named.push(ReplacedRows { table: table.clone(), rowids: rowids.clone(), fate });
        }
    }
}

/// The rows of one query of a read token.
pub struct TokenBasis<'a> {
    pub query_index: u32,
    pub basis: &'a RowBasis,
    /// The Unix time of the query. It tells the history of a basis without a volume id.
    pub time_ms: u64,
}

impl TokenBasis<'_> {
    /// Returns whether its snapshot is provably in the history of the volume of `sequencer`.
    fn is_in_history(&self, sequencer: &Sequencer) -> Result<bool> {
        let (current_id, volume_id) =
            (sequencer.get_head().snapshot.volume_id, self.basis.volume_id);
        match self.basis.find_last_lsn().filter(|_| volume_id != Some(current_id)) {
            Some(lsn) => {
                let position = HistoryPosition { lsn, volume_id, time_ms: self.time_ms };
                sequencer.shard.includes_position(current_id, position)
            }
            None => Ok(true),
        }
    }
}

/// Like [`find_all_fates`], for the `rowids` of a read token, which can outlive the own writes that it
/// has read. Only the replaced rows are complete.
async fn find_token_fates(
    sequencer: &Sequencer,
    keys: &KeyLookup<'_>,
    view: &RowView,
    rowids: &TableRowids,
) -> Result<BTreeMap<String, FateMap>> {
    let mut tables = match view.find_uniform_fate(sequencer) {
        Some(_) => BTreeMap::new(),
        None => find_all_fates(keys, view, rowids).await?,
    };
    for (table, rowids) in rowids {
        let mut fates = view.find_uncommitted_row_fates(keys, table, rowids).await?;
        if !fates.is_empty() {
            let other_fates = tables.remove(table).into_iter().flatten();
            fates.extend(other_fates.filter(|(_, fate)| matches!(fate, RowFate::Replaced(_))));
            tables.insert(table.clone(), fates);
        }
    }
    Ok(tables)
}

/// Returns the conflict of the first query of a read token that has read a replaced row. Each row that
/// was read in another history counts as replaced, at `Lsn::MAX`.
pub async fn find_token_conflict(
    sequencer: &Sequencer,
    bases: Vec<TokenBasis<'_>>,
) -> Result<Option<Conflict>> {
    let keys = &KeyLookup::new(sequencer);
    for token_basis in bases {
        let TokenBasis { query_index: statement_index, basis, .. } = token_basis;
        let mut view = create_view(basis, &WriteView::default(), Vec::new());
        view.is_of_token = true;
        let mut tables = if !token_basis.is_in_history(sequencer)? {
            let replace_rows = |(table, rowids): (&String, &RowidSet)| {
                let fates = rowids.iter_ranges().map(|range| (range, RowFate::Replaced(Lsn::MAX)));
                (table.clone(), fates.collect())
            };
            basis.rowids.iter().map(replace_rows).collect()
        } else {
            find_token_fates(sequencer, keys, &view, &basis.rowids).await?
        };
        tables
            .retain(|_, fates| fates.iter().any(|(_, fate)| matches!(fate, RowFate::Replaced(_))));
        if let Some(table) = tables.keys().next().cloned() {
            let (kind, table) = (ConflictKind::ReadTokenChanged, Some(table));
            let mut conflict = Conflict { kind, statement_index, table, ..Conflict::default() };
            name_replaced_rows(&mut conflict.replaced_rows, &tables);
            return Ok(Some(conflict));
        }
    }
    Ok(None)
}

impl RowCheck {
    pub fn new(script: Arc<Script>, write: &WriteView) -> Self {
        Self { view: create_write_view(&script, write), script, known: Mutex::default() }
    }

    /// Returns the fates for a run on the head, or on an earlier snapshot.
    pub fn create_fates(&self, sequencer: &Sequencer) -> RowFates {
        if let Some(fate) = self.view.find_uniform_fate(sequencer) {
            return RowFates::create_uniform(fate);
        }
        let mut fates = RowFates::create_assumed();
        self.known.lock().1.iter().for_each(|(table, known)| fates.set_table(table, known.clone()));
        fates
    }

    /// Lists the bases of the read token.
    fn list_token_bases(&self) -> Vec<TokenBasis<'_>> {
        let queries = self.script.based_on.iter().flat_map(|token| &token.queries);
        (0..)
            .zip(queries)
            .filter_map(|(query_index, query)| {
                Some(TokenBasis {
                    query_index,
                    basis: query.basis.as_deref()?,
                    time_ms: query.time_ms,
                })
            })
            .collect()
    }

    /// Returns false if [`Self::check_run`] would confirm `run` unchanged.
    pub fn needs_check(&self, run: &UncheckedRun) -> bool {
        !run.requested_rowids.is_empty() || run.is_conflict() || !self.list_token_bases().is_empty()
    }

    /// Returns whether [`Self::check_run`] may search whole tables, to name the rows of a conflict.
    pub fn searches_tables(&self, sequencer: &Sequencer, run: &UncheckedRun) -> bool {
        run.is_conflict() && self.view.find_uniform_fate(sequencer).is_none()
    }

    /// Checks the assumptions of `run`, which is the latest one, and the rows of the read token. It
    /// completes a conflict, and replaces the result by one if the token names a replaced row.
    ///
    /// A confirmed refusal is final. Any other result holds only if `run.lsn` was the head throughout.
    pub async fn check_run(
        &self,
        sequencer: &Sequencer,
        run: &mut UncheckedRun,
    ) -> Result<Verdict> {
        let keys = &KeyLookup::new(sequencer);
        let mut requested = self.known.lock().0.clone();
        add_rowids(&mut requested, [&run.requested_rowids]);
        let fates = find_all_fates(keys, &self.view, &requested).await?;
        if remove_lsns(&fates) != remove_lsns(&self.known.lock().1) {
            metrics::counter!("lazypage_key_reruns_total").increment(1);
            *self.known.lock() = (requested, fates);
            return Ok(Verdict::RunAgain);
        }
        let own_conflict = run.result.as_ref().err().and_then(|error| error.conflict.as_deref());
        let token_conflict = find_token_conflict(sequencer, self.list_token_bases()).await?;
        let mut conflict = match (token_conflict, own_conflict) {
            (None, None) => return Ok(Verdict::Confirmed),
            (Some(token_conflict), None) => {
                let mut queries = self.script.based_on.iter().flat_map(|token| &token.queries);
                let query = queries.nth(token_conflict.statement_index as usize);
                let sql = query.map(|query| query.statement.sql.clone()).unwrap_or_default();
                Conflict { sql, ..token_conflict }
            }
            (token_conflict, Some(own_conflict)) => Conflict {
                replaced_rows: token_conflict.unwrap_or_default().replaced_rows,
                ..own_conflict.clone()
            },
        };
        name_replaced_rows(&mut conflict.replaced_rows, &fates);
        let other_rowids = self.list_other_rowids(keys, &requested).await?;
        let other_fates = find_all_fates(keys, &self.view, &other_rowids).await?;
        name_replaced_rows(&mut conflict.replaced_rows, &other_fates);
        conflict.checked_lsn = Some(run.lsn);
        match &mut run.result {
            Err(Error { conflict: Some(own_conflict), .. }) => **own_conflict = conflict,
            result => *result = Err(conflict.into()),
        }
        Ok(Verdict::Confirmed)
    }

    /// Returns rowids beyond `requested` that the statements after a conflict may rely on.
    async fn list_other_rowids(
        &self,
        keys: &KeyLookup<'_>,
        requested: &TableRowids,
    ) -> Result<TableRowids> {
        let mut tables = TableRowids::new();
        add_rowids(&mut tables, self.script.basis.iter().map(|basis| &basis.rowids));
        for expectation in self.script.statements.iter().flat_map(|statement| &statement.expect) {
            let parents = expectation.parents.as_slice().iter().map(|parent| &parent.table);
            for name in expectation.tables.iter().map(|changes| &changes.table).chain(parents) {
                tables.entry(name.clone()).or_default();
            }
        }
        for (index, (table, rowids)) in tables.iter_mut().enumerate() {
            if index < MAX_SEARCHED_TABLE_COUNT {
                let deleted = self.view.list_deleted_rowids(keys, table, MAX_NAMED_RANGE_COUNT);
                rowids.extend(deleted.await?.iter_ranges());
            }
            let ranges = requested.get(table).into_iter().flat_map(|rowids| rowids.iter_ranges());
            ranges.for_each(|range| rowids.remove_range(range));
        }
        Ok(tables)
    }
}
