//! Finds the assignments of a statement whose expressions read the column that they assign.

use std::collections::BTreeMap;

use lazypage_core::script::tokens::{Token, tokenize};

/// How the expression of an assignment uses the current value of its own column, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependence {
    /// It does not name the column.
    Independent,
    /// It keeps the current value or ignores it, as in `coalesce(?, note)`.
    Fallback,
    /// The name may mean another table, or its value may be ignored.
    Possible,
    /// A subquery has the name, which may mean this cell, another row or another table.
    Queried,
    /// It computes the new value from the current one, as in `max(pressure, 8)`.
    Certain,
}

/// The [`Dependence`] of each column in the SET clauses of one statement, by lowercase name.
pub struct SetClauses(BTreeMap<String, Dependence>);

pub(super) fn is_any_keyword(token: Option<&Token>, keywords: &[&str]) -> bool {
    token.is_some_and(|token| keywords.iter().any(|keyword| token.is_keyword(keyword)))
}

pub(super) fn normalize_name(token: &Token) -> String {
    token.text.trim_matches(['"', '`', '[', ']']).to_ascii_lowercase()
}

/// Returns the index of the first of `terminators` outside parentheses, or the length of `tokens`.
pub(super) fn find_terminator(tokens: &[Token], terminators: &[&str]) -> usize {
    let mut depth = 0;
    let is_terminator = |index: &usize| {
        let token = &tokens[*index];
        depth += i32::from(token.text == "(") - i32::from(token.text == ")");
        depth == 0
            && is_any_keyword(Some(token), terminators)
            && !(token.is_keyword("FROM") && is_any_keyword(tokens[..*index].last(), &["DISTINCT"]))
    };
    (0..tokens.len()).find(is_terminator).unwrap_or(tokens.len())
}

/// Returns how `expression` uses `column` of the table that the statement calls `target`.
pub(super) fn classify_expression(expression: &[Token], column: &str, target: &str) -> Dependence {
    const SELECTORS: [&str; 4] = ["coalesce", "ifnull", "iif", "if"];
    let is_one_call = find_terminator(expression, &[")"]) + 1 == expression.len()
        && is_any_keyword(expression.first(), &SELECTORS);
    let is_one_case = is_any_keyword(expression.first(), &["CASE"])
        && is_any_keyword(expression.last(), &["END"]);
    // For each open parenthesis: whether it is inside a subquery, and whether it follows a selector.
    let (mut parentheses, mut dependence) = (Vec::<(bool, bool)>::new(), Dependence::Independent);
    for (index, token) in expression.iter().enumerate() {
        let (mut preceding, next) = (&expression[..index], expression.get(index + 1));
        let (is_in_subquery, is_in_selector) = parentheses.last().copied().unwrap_or_default();
        if token.text == "(" {
            let is_subquery = is_in_subquery || is_any_keyword(next, &["SELECT", "WITH"]);
            parentheses.push((is_subquery, is_any_keyword(preceding.last(), &SELECTORS)));
        } else if token.text == ")" {
            parentheses.pop();
        }
        if normalize_name(token) != column
            || is_any_keyword(next, &["(", "."])
            || is_any_keyword(preceding.last(), &["AS", "COLLATE"])
        {
            continue;
        }
        let mut qualifier = None;
        if let [rest @ .., name, Token { text: ".", .. }] = preceding {
            (preceding, qualifier) = (rest, Some(normalize_name(name)));
        }
        let is_between = |left: &[&str], right: &[&str]| {
            is_any_keyword(preceding.last(), left) && is_any_keyword(next, right)
        };
        let is_argument = is_in_selector && is_between(&[","], &[",", ")"]);
        let is_branch = is_between(&["THEN", "ELSE"], &["WHEN", "ELSE", "END"]);
        let is_result = (is_argument && is_one_call && parentheses.len() == 1)
            || (is_branch && is_one_case && parentheses.is_empty());
        dependence = dependence.max(match qualifier.as_deref() {
            Some("excluded") => Dependence::Independent,
            _ if is_in_subquery => Dependence::Queried,
            Some(name) if name != target => Dependence::Possible,
            _ if is_result => Dependence::Fallback,
            _ if is_argument || is_branch => Dependence::Possible,
            _ => Dependence::Certain,
        });
    }
    dependence
}

/// One `columns = expression` of a SET clause, with lowercase names.
pub(super) struct Assignment<'a> {
    /// The name under which the statement knows its table.
    pub target: String,
    pub columns: Vec<String>,
    pub expression: &'a [Token<'a>],
}

/// Returns the assignments of the UPDATE or upsert `tokens`. Any other statement has none.
pub(super) fn list_assignments<'a>(tokens: &'a [Token<'a>]) -> Vec<Assignment<'a>> {
    const TERMINATORS: [&str; 8] = [",", ";", "FROM", "WHERE", "ON", "RETURNING", "ORDER", "LIMIT"];
    let mut assignments = Vec::new();
    let inserted_table = tokens.iter().skip_while(|token| !token.is_keyword("INTO")).nth(1);
    for start in (1..tokens.len()).filter(|index| tokens[*index].is_keyword("SET")) {
        let target = normalize_name(inserted_table.unwrap_or(&tokens[start - 1]));
        let mut rest = &tokens[start..];
        while let [separator, tail @ ..] = rest
            && is_any_keyword(Some(separator), &["SET", ","])
        {
            let assignment;
            (assignment, rest) = tail.split_at(find_terminator(tail, &TERMINATORS));
            let (names, expression) = assignment.split_at(find_terminator(assignment, &["="]));
            let names = names.iter().filter(|it| !is_any_keyword(Some(it), &["(", ",", ")"]));
            assignments.push(Assignment {
                target: target.clone(),
                columns: names.map(normalize_name).collect(),
                expression: expression.get(1..).unwrap_or_default(),
            });
        }
    }
    assignments
}

impl SetClauses {
    /// Parses those of the UPDATE or upsert `sql`. Any other statement has none.
    pub fn parse_sql(sql: &str) -> Self {
        let (tokens, mut dependences) = (Vec::from_iter(tokenize(sql)), BTreeMap::new());
        for Assignment { target, columns, expression } in list_assignments(&tokens) {
            // The terms of a row value are not matched with their columns.
            let is_row_value = columns.len() > 1;
            for name in columns {
                let dependence = match classify_expression(expression, &name, &target) {
                    Dependence::Certain if is_row_value => Dependence::Possible,
                    dependence => dependence,
                };
                // The recording does not show which of several assignments has run.
                let merge = |earlier: &mut Dependence| {
                    if *earlier != dependence {
                        *earlier = Dependence::Possible;
                    }
                };
                dependences.entry(name).and_modify(merge).or_insert(dependence);
            }
        }
        Self(dependences)
    }

    /// Iterates over the assigned columns.
    pub fn iterate_columns(&self) -> impl Iterator<Item = (&String, &Dependence)> {
        self.0.iter()
    }

    /// Returns how the assignment of `column` uses the current value.
    pub fn get_dependence(&self, column: &str) -> Dependence {
        self.0.get(&column.to_ascii_lowercase()).copied().unwrap_or(Dependence::Independent)
    }
}

#[cfg(test)]
mod tests {
    use super::{Dependence::*, *};

    #[test]
    fn every_expression_has_its_dependence_in_every_statement() {
        let statements = [
            "UPDATE job SET note = $",
            "UPDATE OR IGNORE main.job SET a = f(1, note), \"Note\" = $, b = note WHERE note = 1;",
            "WITH x AS (SELECT note) UPDATE other AS job SET [note] = $ FROM x RETURNING a, note",
            "INSERT INTO job(note) VALUES (1) ON CONFLICT (id) DO UPDATE SET note = $ WHERE note",
        ];
        for (expression, expected) in [
            ("'note'", Independent),
            ("note(?) || note.a || CAST(a AS note)", Independent),
            ("excluded.note", Independent),
            ("coalesce(nullif(?, ''), note)", Fallback),
            ("iif(?, job.note, ?)", Fallback),
            ("CASE WHEN ? THEN ? ELSE note END", Fallback),
            ("trim(coalesce(?, note))", Possible),
            ("coalesce(?, note) || f(1)", Possible),
            ("(SELECT max(note) FROM other)", Queried),
            ("other.note", Possible),
            ("coalesce(note, ?)", Certain),
            ("max(8, `NOTE`)", Certain),
            ("json_set(job.note, '$.a', (SELECT 1))", Certain),
            ("1 IS DISTINCT FROM note", Certain),
            ("CASE note WHEN 1 THEN 2 ELSE note END", Certain),
        ] {
            for sql in statements.map(|statement| statement.replace('$', expression)) {
                assert_eq!(SetClauses::parse_sql(&sql).get_dependence("Note"), expected, "{sql}");
                // A truncated statement must not cause a panic.
                (0..sql.len()).for_each(|length| _ = SetClauses::parse_sql(&sql[..length]));
            }
        }
        let clauses = SetClauses::parse_sql("UPDATE job SET (a, b) = (1, b + 1)");
        assert_eq!(["a", "b"].map(|name| clauses.get_dependence(name)), [Independent, Possible]);
    }
}
