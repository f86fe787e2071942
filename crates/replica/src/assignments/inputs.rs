//! Finds the stored data that decides what a trigger assigns to a column.

use std::collections::BTreeSet;

use lazypage_core::script::{
    ScriptAccesses, ShortHash, TableAccess, TablePart, hash_name, tokens::Token,
};

use super::expressions::{is_any_keyword, list_assignments, normalize_name};

/// What the triggers that assign one column read, apart from the rows that fire them.
#[derive(Default)]
pub(super) struct TriggerInputs {
    /// The hash of each word that can name a queried table, or a column of the assigned table.
    names: BTreeSet<ShortHash>,
    /// Whether one of them compares the order of stored values, as for a maximum.
    pub selects_extremum: bool,
}

/// Iterates over the words of `tokens` that are no qualifier, and no column of a firing row.
fn iterate_stored_names<'a>(tokens: &'a [Token]) -> impl Iterator<Item = String> + 'a {
    let is_stored = |index: &usize| {
        let is_firing_column = matches!(&tokens[..*index], [.., row, Token { text: ".", .. }]
            if ["new", "old", "excluded"].contains(&&*normalize_name(row)));
        !is_firing_column && !is_any_keyword(tokens.get(index + 1), &["."])
    };
    (0..tokens.len()).filter(is_stored).map(|index| normalize_name(&tokens[index]))
}

/// Returns whether `tokens` have one of the operators `<`, `<=`, `>` and `>=`.
fn has_order_comparison(tokens: &[Token]) -> bool {
    let is_bracket = |token: Option<&Token>| is_any_keyword(token, &["<", ">"]);
    (0..tokens.len()).any(|index| {
        let previous = tokens[..index].last();
        is_bracket(tokens.get(index))
            && !is_bracket(tokens.get(index + 1))
            && !is_any_keyword(previous, &["<", ">", "-"])
    })
}

impl TriggerInputs {
    /// Adds the tables and columns that `tokens` can read.
    pub fn add_names(&mut self, tokens: &[Token]) {
        self.names.extend(iterate_stored_names(tokens).map(|name| hash_name(&name)));
    }

    /// Adds `statement`, which assigns `expression` for the rows that the clauses `selection` find.
    pub fn add_statement(
        &mut self,
        statement: &[Token],
        expression: &[Token],
        selection: &[Token],
    ) {
        let assigned = list_assignments(statement).into_iter().flat_map(|it| it.columns);
        let assigned = BTreeSet::from_iter(assigned);
        let compares_assigned_column = |term: &[Token]| {
            has_order_comparison(term)
                && iterate_stored_names(term).any(|it| assigned.contains(&it))
        };
        let is_extremum =
            |call: &[Token]| is_any_keyword(call.first(), &["min", "max"]) && call[1].text == "(";
        for tokens in [expression, selection] {
            self.add_names(tokens);
            self.selects_extremum |= tokens.windows(2).any(is_extremum)
                || tokens.split(|token| token.is_keyword("AND")).any(compares_assigned_column);
        }
    }

    /// Returns whether they can read the table, view or column `name`.
    pub fn may_read_name(&self, name: &str) -> bool {
        self.names.contains(&hash_name(name))
    }

    /// Returns whether `access` is to one of them. The triggers assign a column of `table`.
    fn contains_access(&self, table: &str, (accessed_table, part): &TableAccess) -> bool {
        self.names.contains(accessed_table)
            || (*accessed_table == hash_name(table)
                && matches!(part, TablePart::Column(name) if self.names.contains(name)))
    }

    /// Returns whether writes with `accesses` can write a table or column that has one of their names.
    pub fn may_be_written_by(&self, table: &str, accesses: &ScriptAccesses) -> bool {
        let ScriptAccesses::Listed { written, .. } = accesses else { return true };
        written.iter().any(|access| self.contains_access(table, access))
    }

    /// Like [`Self::may_be_written_by`], for writes that fire the triggers. Their reads show what each name means.
    pub fn may_be_changed_by(&self, table: &str, accesses: &ScriptAccesses) -> bool {
        let ScriptAccesses::Listed { read, .. } = accesses else { return true };
        let read = read.iter().copied().filter(|it| self.contains_access(table, it)).collect();
        ScriptAccesses::Listed { read, written: Vec::new(), inputs: None }
            .may_use_writes_of(accesses)
    }
}
