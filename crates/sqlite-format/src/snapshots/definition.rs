//! Decides from two CREATE TABLE statements whether a stored record has the same values under both.
//!
//! A record has no column names, types or defaults. So a column's position, declared type, default and
//! rank in the key must all stay. Any difference that is not known to be harmless counts as a change.

use lazypage_core::script::tokens::tokenize;

use crate::unquote_token;

const CONSTRAINT_KEYWORDS: [&str; 5] = ["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"];

/// The parts of a definition that can affect how a record is read.
struct RecordShape<'a> {
    /// The terms of each column, without its name.
    columns: Vec<Vec<&'a str>>,
    /// For each term of a PRIMARY KEY table constraint, the index of its column and the remaining terms.
    key: Vec<(usize, Vec<&'a str>)>,
    /// What follows the columns, such as WITHOUT ROWID.
    options: Vec<&'a str>,
}

/// Splits `sql` into tokens. A parenthesized group is one term, and so is a text with doubled quotes.
fn split_terms(sql: &str) -> Vec<&str> {
    let (mut ranges, mut depth) = (Vec::<std::ops::Range<usize>>::new(), 0_usize);
    for token in tokenize(sql) {
        let end = token.offset + token.text.len();
        let quote = token.text.chars().next().filter(|first| "'\"`".contains(*first));
        let is_after_quote = quote.is_some_and(|quote| sql[..token.offset].ends_with(quote));
        match ranges.last_mut() {
            Some(range) if depth > 0 || (is_after_quote && range.end == token.offset) => {
                range.end = end;
            }
            _ => ranges.push(token.offset..end),
        }
        depth = (depth + usize::from(token.text == "(")).saturating_sub((token.text == ")").into());
    }
    ranges.into_iter().map(|range| &sql[range]).collect()
}

/// Returns the terms of each comma-separated item in the parenthesized `group`.
fn split_items(group: &str) -> Option<Vec<Vec<&str>>> {
    let terms = split_terms(group.strip_prefix('(')?.strip_suffix(')')?);
    Some(terms.split(|term| *term == ",").map(<[_]>::to_vec).collect())
}

/// Removes what a rename rewrites in a column's `terms`: checks, generating expressions and parent keys.
fn remove_renamed_terms<'a>(terms: &[&'a str]) -> Vec<&'a str> {
    let (mut kept_terms, mut remaining_terms) = (Vec::new(), terms.iter().copied().peekable());
    while let Some(term) = remaining_terms.next() {
        kept_terms.push(term);
        let is_reference = term.eq_ignore_ascii_case("REFERENCES");
        if is_reference {
            remaining_terms.next();
        }
        if is_reference || ["CHECK", "AS"].iter().any(|word| term.eq_ignore_ascii_case(word)) {
            remaining_terms.next_if(|next| next.starts_with('('));
        }
    }
    kept_terms
}

fn parse_shape(sql: &str) -> Option<RecordShape<'_>> {
    let terms = split_terms(sql);
    let body_index = terms.iter().position(|term| term.starts_with('('))?;
    let options = terms[body_index + 1..].to_vec();
    let (mut shape, mut names) = (RecordShape { columns: vec![], key: vec![], options }, vec![]);
    for item in split_items(terms[body_index])? {
        let (first, rest) = item.split_first()?;
        if !CONSTRAINT_KEYWORDS.iter().any(|word| first.eq_ignore_ascii_case(word)) {
            names.push(unquote_token(first));
            shape.columns.push(remove_renamed_terms(rest));
        } else if let Some(index) = item.iter().position(|it| it.eq_ignore_ascii_case("PRIMARY")) {
            for key_terms in split_items(item.get(index + 2)?)? {
                let name = unquote_token(key_terms.first()?);
                let column_index = names.iter().position(|it| it.eq_ignore_ascii_case(&name))?;
                shape.key.push((column_index, key_terms[1..].to_vec()));
            }
        }
    }
    Some(shape)
}

/// Returns whether `new_sql` differs from `old_sql` only by renames and appended columns.
pub(super) fn keeps_stored_columns(old_sql: &str, new_sql: &str) -> bool {
    let (Some(old), Some(new)) = (parse_shape(old_sql), parse_shape(new_sql)) else { return false };
    new.columns.starts_with(&old.columns) && (old.key, old.options) == (new.key, new.options)
}

#[cfg(test)]
mod tests {
    use super::keeps_stored_columns;

    #[test]
    fn only_renames_and_appended_columns_keep_a_table() {
        let old_sql = "CREATE TABLE t(a INT CHECK (a > 0), b REFERENCES p(x), c DEFAULT 'i''s', PRIMARY KEY (b))";
        for (old_text, new_text, expected) in [
            ("t(", "\"odd \"\"(\" (", true),
            ("a INT CHECK (a", "[z z] INT CHECK ([z z]", true),
            ("p(x)", "\"q\"(y)", true),
            (", PRIMARY", ", d DEFAULT (1), PRIMARY", true),
            ("a INT", "a REAL", false),
            ("'i''s'", "'i''t'", false),
            (" c DEFAULT 'i''s',", "", false),
            ("KEY (b)", "KEY (c)", false),
            ("(b))", "(b)) WITHOUT ROWID", false),
            ("(b))", "(b)", false),
        ] {
            let new_sql = old_sql.replace(old_text, new_text);
            assert_eq!(keeps_stored_columns(old_sql, &new_sql), expected, "{new_sql}");
        }
    }
}
