//! Finds where the triggers of a schema take the values that they store.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{
    ScriptAccesses,
    tokens::{Token, tokenize},
};

use super::copies::{
    deletes_or_skips, has_query, is_unconditional_insert_trigger, list_key_columns,
    remove_new_columns,
};
use super::expressions::{
    Dependence, classify_expression, find_terminator, is_any_keyword, list_assignments,
    normalize_name,
};
use super::inputs::TriggerInputs;

/// Where triggers take the value of a column from. The highest of several sources counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TriggerValue {
    /// A constant, a lookup, or the row of another table that has fired the trigger.
    Chosen,
    /// The time of the write.
    Timestamp,
    /// The current rows, as for a counter, a sum or a function of the row's other columns.
    Derived,
}

/// The assignments of all triggers to one column.
#[derive(Default)]
struct ColumnSources {
    /// Without regard to `queried_names`.
    value: Option<TriggerValue>,
    /// The tables whose triggers assign it.
    trigger_tables: BTreeSet<String>,
    /// The names in the expressions that have a subquery.
    queried_names: BTreeSet<String>,
    /// Whether the stored rows may decide the value or the execution of one of them.
    may_depend_on_rows: bool,
    /// The columns by which they select their rows.
    key_columns: BTreeSet<String>,
    inputs: TriggerInputs,
    /// Whether one of them stores another value than the current time, or has a condition.
    has_other_value: bool,
    /// How many of the statements in [`TriggerAssignments::update_counts`] assign it without reading it.
    replacement_count: usize,
}

/// The columns that the triggers of a schema store, by lowercase table and column. An empty column
/// stands for those of an INSERT.
#[derive(Default)]
pub struct TriggerAssignments {
    columns: BTreeMap<(String, String), ColumnSources>,
    views: BTreeSet<String>,
    /// The tables in which a trigger deletes rows.
    deleted_tables: BTreeSet<String>,
    /// By table: the number of SET clauses for it in the triggers of other tables.
    update_counts: BTreeMap<String, usize>,
    /// The declared column names of each table that has a trigger.
    declared_columns: BTreeMap<String, Vec<String>>,
}

fn reads_time(expression: &[Token]) -> bool {
    const FUNCTIONS: [&str; 5] = ["date", "time", "datetime", "julianday", "unixepoch"];
    const WORDS: [&str; 5] =
        ["'now'", "'subsec'", "CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME"];
    expression.iter().any(|token| is_any_keyword(Some(token), &WORDS))
        || expression.windows(3).any(|call| {
            is_any_keyword(call.first(), &FUNCTIONS) && call[1].text == "(" && call[2].text == ")"
        })
}

/// Returns whether `expression` is the current time in some format, without an offset.
fn is_current_time(expression: &[Token]) -> bool {
    const WORDS: &str = "( ) , * 1000 CAST AS INT INTEGER date time datetime julianday unixepoch strftime \
        'now' 'subsec' 'localtime' CURRENT_TIMESTAMP CURRENT_DATE CURRENT_TIME";
    reads_time(expression)
        && expression.iter().all(|token| {
            token.text.starts_with("'%") || WORDS.split(' ').any(|word| token.is_keyword(word))
        })
}

/// Returns whether the WHEN clause `condition` reads only `column`, and the WHERE clause `selection` only
/// compares stored columns with those of the firing row.
fn is_unconditional_assignment(condition: &[Token], selection: &[Token], column: &str) -> bool {
    let is_firing_row = |token| is_any_keyword(Some(token), &["new", "old"]);
    let mut terms = selection.split(|token| is_any_keyword(Some(token), &["WHERE", "AND", "OR"]));
    !has_query(condition)
        && condition.windows(2).all(|it| it[0].text != "." || normalize_name(&it[1]) == column)
        && terms.all(|term| match term {
            [first, .., Token { text: "=", .. }, row, _, _] => {
                !is_firing_row(first) && is_firing_row(row)
            }
            _ => term.is_empty(),
        })
}

/// Returns whether `expression`, which has no subquery, names a stored column other than `column`.
/// `new` and `old` are the assigned row if `is_own_table`.
pub(super) fn reads_other_column(expression: &[Token], column: &str, is_own_table: bool) -> bool {
    const KEYWORDS: &str = "AND AS BETWEEN CASE COLLATE DISTINCT ELSE END ESCAPE FALSE FROM GLOB IN IS \
        ISNULL LIKE NOT NOTNULL NULL OR THEN TRUE WHEN X CURRENT_TIMESTAMP CURRENT_DATE CURRENT_TIME";
    expression.iter().enumerate().any(|(index, token)| {
        let is_name = token.text.starts_with(|it: char| it.is_alphabetic() || "_\"`[".contains(it))
            && !KEYWORDS.split(' ').any(|keyword| token.is_keyword(keyword))
            && !is_any_keyword(expression.get(index + 1), &["(", "."])
            && !is_any_keyword(expression[..index].last(), &["AS", "COLLATE"]);
        match &expression[..index] {
            [.., row, Token { text: ".", .. }] if is_name => match &*normalize_name(row) {
                "new" | "old" => is_own_table,
                "excluded" => false,
                _ => normalize_name(token) != column,
            },
            _ => is_name && normalize_name(token) != column,
        }
    })
}

impl TriggerAssignments {
    /// Adds a view. A subquery that names it may read any table.
    pub fn add_view(&mut self, name: &str) {
        self.views.insert(name.to_ascii_lowercase());
    }

    /// Sets the column names of `table`, which has a trigger.
    pub fn set_columns(&mut self, table: &str, names: Vec<String>) {
        self.declared_columns.insert(table.to_ascii_lowercase(), names);
    }

    /// Adds the trigger on `table` that `sql` creates.
    pub fn add_trigger(&mut self, table: &str, sql: &str) {
        let table = table.to_ascii_lowercase();
        let tokens = Vec::from_iter(tokenize(sql));
        let header_length = tokens.iter().take_while(|token| !token.is_keyword("BEGIN")).count();
        let (header, body) = tokens.split_at(header_length);
        let is_unconditional = is_unconditional_insert_trigger(header, body);
        let condition = &header[find_terminator(header, &["WHEN"])..];
        let common_inputs =
            if deletes_or_skips(body) { [condition, body] } else { [condition, &[]] };
        let deletes = body.windows(3).filter(|tokens| tokens[0].is_keyword("DELETE"));
        self.deleted_tables.extend(deletes.map(|tokens| normalize_name(&tokens[2])));
        for statement in body.split(|token| token.text == ";") {
            let selection = &statement[find_terminator(statement, &["FROM", "WHERE"])..];
            let add_inputs = |sources: &mut ColumnSources, expression: &[Token]| {
                sources.inputs.add_statement(statement, expression, selection);
                common_inputs.iter().for_each(|tokens| sources.inputs.add_names(tokens));
            };
            let key_columns = list_key_columns(statement).filter(|_| is_unconditional);
            if let Some(index) = statement.iter().position(|token| token.is_keyword("INTO"))
                && let [target, rest @ ..] = &statement[index + 1..]
            {
                let rest = rest.iter().take_while(|token| !token.is_keyword("CONFLICT")).copied();
                let (column, rest) =
                    ((normalize_name(target), String::new()), Vec::from_iter(rest));
                let sources = self.add_source(&table, column, &rest);
                add_inputs(sources, &rest);
                sources.may_depend_on_rows |= !is_unconditional;
            }
            let assignments = list_assignments(statement);
            if let Some(first) = assignments.first().filter(|first| first.target != table) {
                *self.update_counts.entry(first.target.clone()).or_default() +=
                    statement.iter().filter(|token| token.is_keyword("SET")).count();
            }
            for assignment in assignments {
                let (target, expression) = (&assignment.target, assignment.expression);
                for column in assignment.columns {
                    let dependence =
                        classify_expression(&remove_new_columns(expression), &column, target);
                    let is_derived = dependence == Dependence::Certain
                        || (!has_query(expression)
                            && reads_other_column(expression, &column, *target == table));
                    let is_time = is_current_time(expression)
                        && is_unconditional_assignment(condition, selection, &column);
                    let sources = self.add_source(&table, (target.clone(), column), expression);
                    sources.has_other_value |= !is_time;
                    sources.replacement_count +=
                        usize::from(*target != table && dependence == Dependence::Independent);
                    add_inputs(sources, expression);
                    sources.value = sources.value.max(is_derived.then_some(TriggerValue::Derived));
                    sources.may_depend_on_rows |=
                        key_columns.is_none() || dependence > Dependence::Fallback;
                    sources.key_columns.extend(key_columns.iter().flatten().cloned());
                }
            }
        }
    }

    fn add_source(
        &mut self,
        trigger_table: &str,
        column: (String, String),
        expression: &[Token],
    ) -> &mut ColumnSources {
        let sources = self.columns.entry(column).or_default();
        sources.trigger_tables.insert(trigger_table.to_owned());
        if has_query(expression) {
            sources.may_depend_on_rows = true;
            sources.queried_names.extend(expression.iter().map(normalize_name));
        }
        let value =
            if reads_time(expression) { TriggerValue::Timestamp } else { TriggerValue::Chosen };
        sources.value = sources.value.max(Some(value));
        sources
    }

    /// Returns the source of the values that triggers store in `column` of `table`, if any does.
    pub fn find_value(&self, table: &str, column: &str) -> Option<TriggerValue> {
        let table = table.to_ascii_lowercase();
        let find_sources = |column: &str| {
            let sources = self.columns.get(&(table.clone(), column.to_ascii_lowercase()))?;
            // A trigger that queries a table whose changes fire it recomputes the value.
            let is_recomputed = sources.queried_names.iter().any(|name| {
                *name == table || sources.trigger_tables.contains(name) || self.views.contains(name)
            });
            if is_recomputed { Some(TriggerValue::Derived) } else { sources.value }
        };
        // One timestamp in an INSERT does not make its other columns timestamps.
        let inserted = find_sources("").map(|value| match value {
            TriggerValue::Timestamp => TriggerValue::Chosen,
            value => value,
        });
        find_sources(column).max(inserted)
    }

    /// Returns whether triggers store in `column` of `table` only constants and values of rows that
    /// statements insert. The last write then decides the value, whatever the earlier ones have stored.
    pub fn is_copy(&self, table: &str, column: &str) -> bool {
        let find_sources = |table: &str, column: &str| {
            self.columns.get(&(table.to_ascii_lowercase(), column.to_ascii_lowercase()))
        };
        let is_independent = |sources: &ColumnSources| {
            !sources.may_depend_on_rows
                && sources.trigger_tables.iter().all(|name| find_sources(name, "").is_none())
                && sources.key_columns.iter().all(|name| find_sources(table, name).is_none())
        };
        self.find_value(table, column) == Some(TriggerValue::Chosen)
            && [column, ""].iter().filter_map(|name| find_sources(table, name)).all(is_independent)
    }

    /// Returns whether each update of `table` by a trigger of another table stores a copy in `column`.
    pub fn is_always_assigned(&self, table: &str, column: &str) -> bool {
        let update_count = self.update_counts.get(&table.to_ascii_lowercase());
        self.is_copy(table, column)
            && self
                .iterate_sources(table, column)
                .any(|it| Some(&it.replacement_count) == update_count)
    }

    fn iterate_sources(&self, table: &str, column: &str) -> impl Iterator<Item = &ColumnSources> {
        let keys = [column, ""].map(|it| (table.to_ascii_lowercase(), it.to_ascii_lowercase()));
        keys.into_iter().filter_map(|key| self.columns.get(&key))
    }

    /// Returns whether triggers store in `column` of `table` only the time of the change that fires them.
    pub fn is_modification_time(&self, table: &str, column: &str) -> bool {
        self.find_value(table, column) == Some(TriggerValue::Timestamp)
            && self.iterate_sources(table, column).all(|sources| !sources.has_other_value)
    }

    /// Returns whether a trigger can change the rows of `table` in more than a timestamp.
    fn is_changed_by_trigger(&self, table: &str) -> bool {
        let mut columns = self.columns.keys().filter(|(target, _)| target == table);
        self.deleted_tables.contains(table)
            || columns
                .any(|(_, name)| self.find_value(table, name) != Some(TriggerValue::Timestamp))
    }

    /// Returns whether writes with `accesses` can affect what triggers store in `column` of `table` only
    /// through the rows that fire them.
    pub fn has_unchanged_inputs(
        &self,
        table: &str,
        column: &str,
        accesses: &ScriptAccesses,
    ) -> bool {
        self.iterate_sources(table, column).all(
            |ColumnSources { trigger_tables, inputs, .. }| {
                !inputs.may_be_changed_by(table, accesses)
                    && !self
                        .views
                        .iter()
                        .chain(trigger_tables)
                        .any(|name| inputs.may_read_name(name))
                    && trigger_tables.is_disjoint(&self.views)
                    && !trigger_tables.iter().any(|name| self.is_changed_by_trigger(name))
            },
        )
    }

    /// Returns whether a trigger that assigns `column` of `table` may read a stored column named `input`.
    pub fn may_read_column(&self, table: &str, column: &str, input: &str) -> bool {
        self.iterate_sources(table, column).any(|sources| sources.inputs.may_read_name(input))
    }

    /// Returns whether the value that a trigger stores in `column` of `table` replaces the one that earlier
    /// writes with `accesses` have assigned, whatever that is.
    pub fn replaces_earlier_value(
        &self,
        table: &str,
        column: &str,
        accesses: &ScriptAccesses,
    ) -> bool {
        let is_affected = |it: &ColumnSources| it.inputs.may_be_written_by(table, accesses);
        match self.find_value(table, column) {
            Some(TriggerValue::Chosen) => {
                self.is_copy(table, column) || !self.iterate_sources(table, column).any(is_affected)
            }
            Some(TriggerValue::Timestamp) => true,
            // The action of a foreign key has no trigger, and depends on the earlier value.
            Some(TriggerValue::Derived) | None => false,
        }
    }

    /// Returns the declared columns of `firing_table`, if its triggers assign `column` of `table`.
    pub fn list_firing_columns(&self, table: &str, column: &str, firing_table: &str) -> &[String] {
        let name = firing_table.to_ascii_lowercase();
        let is_source =
            self.iterate_sources(table, column).any(|it| it.trigger_tables.contains(&name));
        self.declared_columns.get(&name).filter(|_| is_source).map_or(&[], Vec::as_slice)
    }

    /// Returns whether a trigger that assigns `column` of `table` compares the order of stored values, as
    /// for a maximum. Its result is then the same in any order of the writes.
    pub fn selects_extremum(&self, table: &str, column: &str) -> bool {
        self.iterate_sources(table, column).any(|sources| sources.inputs.selects_extremum)
    }
}

#[cfg(test)]
mod tests {
    use super::{TriggerValue::*, *};

    #[test]
    fn every_expression_has_its_source_in_every_statement() {
        let statements = [
            "UPDATE job SET note = $ WHERE id = new.job_id",
            "SELECT 1; INSERT INTO log VALUES (1); UPDATE OR IGNORE \"Job\" SET a = a + 1, note = $",
            "INSERT INTO job VALUES (new.job_id, 1) ON CONFLICT DO UPDATE SET note = $",
        ];
        for (expression, expected) in [
            ("new.note", Chosen),
            ("CASE new.kind WHEN 1 THEN 'a' ELSE note END", Chosen),
            ("coalesce(CAST(new.note AS TEXT), note)", Chosen),
            ("(SELECT name FROM kind WHERE id = new.kind)", Chosen),
            ("datetime('now')", Timestamp),
            ("unixepoch()", Timestamp),
            ("note + new.price - old.price", Derived),
            ("max(job.note, new.time)", Derived),
            ("price * new.quantity", Derived),
            ("(SELECT sum(price) FROM event WHERE job_id = new.job_id)", Derived),
            ("(SELECT total FROM summary)", Derived),
        ] {
            for statement in statements.map(|statement| statement.replace('$', expression)) {
                let sql = format!("CREATE TRIGGER t AFTER UPDATE ON event BEGIN {statement}; END");
                let mut triggers = TriggerAssignments::default();
                triggers.add_view("Summary");
                triggers.add_trigger("Event", &sql);
                assert_eq!(triggers.find_value("JOB", "Note"), Some(expected), "{sql}");
                assert_eq!(triggers.find_value("event", "note"), None, "{sql}");
                // A truncated statement must not cause a panic.
                (0..sql.len()).for_each(|length| triggers.add_trigger("event", &sql[..length]));
            }
        }
        let mut triggers = TriggerAssignments::default();
        triggers.add_trigger("job", "BEGIN UPDATE job SET total = new.price * 2; END");
        assert_eq!(triggers.find_value("job", "total"), Some(Derived));
    }

    #[test]
    fn only_unconditional_assignments_of_inserted_values_are_copies() {
        const INSERT: &str = "INSERT ON event";
        const COPY: &str = "UPDATE job SET note = new.note";
        for (event, body, expected) in [
            (INSERT, "$", true),
            (INSERT, "UPDATE job SET note = coalesce(new.note, note)", true),
            (INSERT, "$, total = (SELECT sum(a) FROM event WHERE a) WHERE id = 1", true),
            (INSERT, "$ WHERE new.code = job.code AND new.kind > 1", true),
            (INSERT, "REPLACE INTO job VALUES (new.id, new.note)", true),
            ("INSERT ON event WHEN new.kind = 1", "$", true),
            ("INSERT ON event WHEN (SELECT count(*) FROM event) > 1", "$", false),
            ("UPDATE ON event", "$", false),
            (INSERT, "$ WHERE id = new.id AND note < new.note", false),
            (INSERT, "$ WHERE id = new.id AND remaining = 0", false),
            (INSERT, "$ WHERE new.id IN selection", false),
            (INSERT, "$, version = new.version WHERE version = new.previous", false),
            (INSERT, "$ FROM stock", false),
            (INSERT, "$ || (SELECT total FROM stock)", false),
            (INSERT, "$; INSERT INTO event VALUES (1)", false),
            (INSERT, "SELECT RAISE(IGNORE) FROM stock; $", false),
            (INSERT, "DELETE FROM job WHERE a; INSERT OR IGNORE INTO job VALUES (1)", false),
        ] {
            let sql = format!("CREATE TRIGGER t AFTER {event} BEGIN {body}; END");
            let sql = sql.replace('$', COPY);
            let mut triggers = TriggerAssignments::default();
            triggers.add_trigger("event", &sql);
            assert_eq!(triggers.is_copy("Job", "Note"), expected, "{sql}");
            // A truncated statement must not cause a panic.
            (0..sql.len()).for_each(|length| triggers.add_trigger("event", &sql[..length]));
        }
    }
}
