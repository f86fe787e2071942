//! Derives the [`ScriptAccesses`] of a write by compiling it, which needs only the schema's pages.

mod inputs;

use std::collections::BTreeSet;
use std::rc::Rc;

use lazypage_core::script::tokens::tokenize;
use lazypage_core::script::{
    RowInputs, Script, ScriptAccesses, Setting, Statement, TablePart, hash_name,
};
use lazypage_core::{Result, TableAction};
use lazypage_sqlite_format::unquote_token;
use lazypage_vfs::PageSource;

use self::inputs::InputSets;
use crate::schema::Schema;
use crate::session::Session;
use crate::{Connection, RunOptions, Verb, find_verb, may_write};

/// The tables and modules whose rows describe other tables.
const DERIVED_TABLES: [&str; 4] = ["sqlite_sequence", "dbstat", "fts5vocab", "fts4aux"];

/// Returns whether a statement of `script` may change something other than rows.
pub fn may_change_schema(script: &Script) -> bool {
    script.statements.iter().any(|statement| match find_verb(&statement.sql) {
        Verb::Vacuum | Verb::Rename => true,
        Verb::Pragma => {
            may_write(&statement.sql)
                || tokenize(&statement.sql).any(|token| token.is_keyword("writable_schema"))
        }
        _ => tokenize(&statement.sql).find(|token| token.text != ";").is_some_and(|token| {
            ["CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"].iter().any(|it| token.is_keyword(it))
        }),
    })
}

/// Returns the part of `table` that a read or an assignment of `column` concerns.
fn find_part(schema: &Schema, table: &str, column: &str, is_assigned: bool) -> TablePart {
    let Some(table) = schema.find_table(table).filter(|it| it.is_ordinary()) else {
        return TablePart::All;
    };
    let is_rowid = ["", "ROWID"].contains(&column) || table.rowid_alias.as_deref() == Some(column);
    match table.columns.iter().find(|it| it.name == column) {
        Some(stored) if !(is_assigned && stored.is_primary_key) => {
            TablePart::Column(hash_name(column))
        }
        None if is_rowid && !is_assigned => TablePart::Rows,
        // A generated column depends on other columns.
        _ => TablePart::All,
    }
}

/// Returns whether `sql` may compare columns that SQLite does not report as read.
fn has_implicit_join_columns(sql: &str) -> bool {
    tokenize(sql).any(|token| token.is_keyword("USING") || token.is_keyword("NATURAL"))
}

/// Returns what an assignment of `column` writes through the constraints in `definition`. All columns
/// that a constraint or a generated column names share one part.
fn find_constrained_part(definition: &str, column: &str) -> Option<TablePart> {
    let names =
        tokenize(definition).filter(|it| unquote_token(it.text).eq_ignore_ascii_case(column));
    let is_index = tokenize(definition).take(3).any(|token| token.is_keyword("INDEX"));
    match tokenize(definition).any(|token| token.is_keyword("REPLACE")) {
        true => Some(TablePart::All),
        false => (names.count() > usize::from(!is_index)).then(|| TablePart::Column(hash_name(""))),
    }
}

fn has_replace_clause(sql: &str) -> bool {
    let mut pairs = tokenize(sql).zip(tokenize(sql).skip(1));
    pairs.any(|(token, next)| token.is_keyword("REPLACE") && next.text != "(")
}

/// Returns `None` if the tables that a statement reads are not known. Each of `statements` comes with
/// whether it is a query of the read token.
fn collect_accesses<'a>(
    session: &mut Session,
    statements: impl Iterator<Item = (&'a Statement, bool)>,
) -> Result<Option<ScriptAccesses>> {
    let schema = session.load_schema()?;
    let hash_table = |name: &str| {
        let shadow = schema.find_table(name).or(schema.spatial_tables.get(name));
        hash_name(shadow.map_or(name, |table| &table.owner))
    };
    let (mut read, mut written) = (BTreeSet::new(), BTreeSet::new());
    let mut inputs = InputSets::default();
    let virtual_tables = session.list_definitions("type = 'table' AND rootpage = 0")?;
    // Such a table changes with others, although SQLite reports no write of it.
    let is_derived_table = |name: &str| {
        let is_derived = |name: &str| DERIVED_TABLES.iter().any(|it| it.eq_ignore_ascii_case(name));
        let definition = virtual_tables.iter().find(|(table, _)| table.eq_ignore_ascii_case(name));
        let owner = name.rsplit_once('_').map_or("", |(owner, _)| owner);
        is_derived(name)
            || virtual_tables.iter().any(|(table, _)| table.eq_ignore_ascii_case(owner))
            || definition
                .is_some_and(|(_, sql)| tokenize(sql).any(|it| is_derived(&unquote_token(it.text))))
    };
    for (statement, is_token_query) in statements {
        let sql = statement.sql.as_str();
        let prepared = session.prepare_statement(sql)?;
        let accesses = &prepared.accesses;
        let programs = match accesses.contexts.is_empty() {
            true => Rc::default(),
            false => session.list_definitions(
                "type IN ('view', 'trigger') AND (lower(sql) LIKE '%natural%' OR lower(sql) LIKE '%using%')",
            )?,
        };
        if has_implicit_join_columns(sql)
            || programs.iter().any(|it| has_implicit_join_columns(&it.1))
        {
            return Ok(None);
        }
        // Without triggers and views, only a foreign key reads a table that the SQL does not name.
        let target = accesses.target.as_ref().filter(|_| accesses.contexts.is_empty());
        let is_parent_lookup = |table: &str| {
            let child = target.and_then(|(_, name)| schema.find_table(name));
            let mut references = child.iter().flat_map(|child| &child.references);
            references.any(|reference| reference.parent_name.eq_ignore_ascii_case(table))
                && !table.contains(['"', '\'', '`'])
                && !tokenize(sql).any(|token| unquote_token(token.text).eq_ignore_ascii_case(table))
        };
        let ordering_columns = prepared.compiled.list_ordering_columns();
        let mut reads = Vec::new();
        for (table, column) in accesses.read_columns.iter().chain(&ordering_columns) {
            // Its own statements read its content table, and are compiled only when it runs.
            let full_text = schema.full_text_tables.get(table);
            let has_external_content = full_text.is_some_and(|it| it.argument_table.is_some());
            if has_external_content && !accesses.written_tables.contains(table) {
                return Ok(None);
            }
            if is_derived_table(table) {
                return Ok(None);
            }
            let mut part = find_part(&schema, table, column, false);
            if part == TablePart::Rows && is_parent_lookup(table) {
                // A child is deleted whether or not its parent exists.
                if matches!(target, Some((TableAction::Delete, _))) {
                    continue;
                }
                part = TablePart::ParentRows;
            }
            reads.push((table.as_str(), column.as_str(), (hash_table(table), part)));
        }
        read.extend(reads.iter().map(|(_, _, access)| *access));
        // The server compares the results of a token, and a force drops it.
        if !is_token_query {
            inputs.add_statement(&schema, statement, accesses, &reads);
        }
        // UPDATE, DELETE and `rebuild` read the external content only when they run.
        let full_text_tables =
            accesses.written_tables.iter().filter_map(|it| schema.full_text_tables.get(it));
        for content_name in full_text_tables.filter_map(|it| it.content_name.as_ref()) {
            let Some(name) = schema.find_ordinary_name(content_name) else { return Ok(None) };
            read.insert((hash_table(name), TablePart::All));
        }
        let may_replace = has_replace_clause(sql);
        for (table, columns) in &accesses.assigned_columns {
            let parts = columns.iter().map(|column| find_part(&schema, table, column, true));
            let parts = parts.chain(may_replace.then_some(TablePart::All));
            let constraints = session.list_definitions(
                "type = 'table' OR (type = 'index' AND lower(sql) LIKE '%unique%')",
            )?;
            let definitions = constraints.iter().filter(|it| it.0.eq_ignore_ascii_case(table));
            let parts = parts.chain(definitions.flat_map(|(_, definition)| {
                columns.iter().filter_map(|column| find_constrained_part(definition, column))
            }));
            written.extend(parts.map(|part| (hash_table(table), part)));
        }
        let only_inserts = matches!(target, Some((TableAction::Insert, _)))
            && accesses.resized_tables.len() == 1
            && !may_replace
            && !session.list_definitions("type = 'table'")?.iter().any(|(table, definition)| {
                accesses.resized_tables.iter().any(|it| it.eq_ignore_ascii_case(table))
                    && has_replace_clause(definition)
            });
        let part = if only_inserts { TablePart::NewRows } else { TablePart::All };
        written.extend(accesses.resized_tables.iter().map(|it| (hash_table(it), part)));
    }
    let [read, written, searched, copied] =
        [read, written, inputs.searched, inputs.copied].map(Vec::from_iter);
    let inputs = Some(RowInputs { searched, copied, assigns_key: inputs.assigns_key });
    Ok(Some(ScriptAccesses::Listed { read, written, inputs }))
}

/// Returns whether `sql` can read nothing but the keys of its own table and of its parent rows.
fn reads_only_keys(session: &mut Session, sql: &str) -> Result<bool> {
    let (schema, prepared) = (session.load_schema()?, session.prepare_statement(sql)?);
    let is_key = |(table, column): &(String, String)| {
        let table = schema.find_table(table).filter(|table| table.is_ordinary());
        table.is_some_and(|table| {
            find_part(&schema, &table.name, column, false) == TablePart::Rows
                || table.columns.iter().any(|each| each.name == *column && each.is_primary_key)
        })
    };
    let has_conflict_clause = |sql: &str| {
        tokenize(sql).any(|token| token.is_keyword("CONFLICT") || token.is_keyword("IGNORE"))
    };
    let accesses = &prepared.accesses;
    let is_delete = matches!(accesses.target, Some((TableAction::Delete, _)));
    let source_count = tokenize(sql).filter(|token| token.is_keyword("FROM")).count();
    let definitions = session.list_definitions("type = 'table'")?;
    let mut definitions =
        definitions.iter().filter(|(table, _)| accesses.written_tables.contains(table));
    Ok(accesses.contexts.is_empty()
        && source_count == usize::from(is_delete)
        && accesses.read_columns.iter().all(is_key)
        && !has_conflict_clause(sql)
        && !definitions.any(|(_, sql)| has_conflict_clause(sql)))
}

impl<S: PageSource + 'static> Connection<S> {
    /// Returns whether `script` stores the same values in a row on every snapshot that has this schema.
    pub fn has_constant_changes(&mut self, script: &Script) -> Result<bool> {
        if may_change_schema(script) {
            return Ok(false);
        }
        self.begin_transaction(&Script::default(), &RunOptions::default())?;
        let result = self.run_in_environment(|connection| {
            script.statements.iter().try_fold(true, |is_constant, statement| {
                // A pragma can take effect while it is compiled.
                Ok(is_constant
                    && find_verb(&statement.sql) != Verb::Pragma
                    && reads_only_keys(&mut connection.session, &statement.sql)?)
            })
        });
        self.rollback_transaction();
        result
    }

    /// Returns what `script` and its read token can access. It must not change the schema.
    pub fn list_accesses(&mut self, script: &Script) -> Result<ScriptAccesses> {
        let queries = script.based_on.iter().flat_map(|token| &token.queries);
        let statements = (queries.map(|query| (&query.statement, true)))
            .chain(script.statements.iter().map(|statement| (statement, false)));
        let mut distinct = BTreeSet::new();
        let (pragmas, statements): (Vec<_>, Vec<_>) = statements
            .filter(|(it, is_query)| distinct.insert((&it.sql, it.optional, &it.bind, *is_query)))
            .partition(|(statement, _)| find_verb(&statement.sql) == Verb::Pragma);
        let mut settings = script.settings;
        // The pragmas are not run, so everything that they could enable is.
        if !pragmas.is_empty() {
            settings =
                settings.with(Setting::ForeignKeys, true).with(Setting::RecursiveTriggers, true);
        }
        self.begin_transaction(&Script { settings, ..Script::default() }, &RunOptions::default())?;
        let accesses = self.run_in_environment(|connection| {
            collect_accesses(&mut connection.session, statements.into_iter())
        });
        self.rollback_transaction();
        Ok(accesses?.unwrap_or(ScriptAccesses::AnyRows))
    }
}
