//! Splits statements, and finds their keywords and literals, without compiling them.

use lazypage_core::script::{
    Value,
    tokens::{Token, tokenize},
};

/// Returns whether `tokens`, the start of a statement, are those of CREATE TRIGGER.
fn starts_trigger(tokens: &[Token<'_>]) -> bool {
    let is_modifier = |token: &&Token<'_>| {
        ["EXPLAIN", "QUERY", "PLAN", "TEMP", "TEMPORARY"].iter().any(|word| token.is_keyword(word))
    };
    let mut words = tokens.iter().filter(|token| !is_modifier(token));
    ["CREATE", "TRIGGER"].iter().all(|word| words.next().is_some_and(|t| t.is_keyword(word)))
}

/// Splits `sql` at the semicolons that end statements. Also returns whether the last one has one.
fn split_at_semicolons(sql: &str) -> (Vec<&str>, bool) {
    let mut statements = Vec::new();
    let mut tokens: Vec<Token<'_>> = Vec::new();
    let get_text = |tokens: &[Token<'_>]| {
        let (first, last) = (tokens.first()?, tokens.last()?);
        Some(&sql[first.offset..last.offset + last.text.len()])
    };
    for token in tokenize(sql) {
        let ends_trigger = || matches!(tokens[..], [.., before, last] if before.text == ";" && last.is_keyword("END"));
        if token.text == ";" && (!starts_trigger(&tokens) || ends_trigger()) {
            statements.extend(get_text(&tokens));
            tokens.clear();
        } else {
            tokens.push(token);
        }
    }
    statements.extend(get_text(&tokens));
    (statements, tokens.is_empty())
}

/// Splits `sql` into statements, without their semicolons and surrounding comments.
pub fn split_statements(sql: &str) -> Vec<&str> {
    split_at_semicolons(sql).0
}

/// Returns whether `sql` has a statement and ends with the semicolon that terminates it.
pub fn is_complete_sql(sql: &str) -> bool {
    let (statements, is_terminated) = split_at_semicolons(sql);
    is_terminated && !statements.is_empty()
}

/// The kinds of statement that the runner treats differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Insert,
    UpdateOrDelete,
    Begin,
    Commit,
    Rollback,
    RollbackToSavepoint,
    Pragma,
    Vacuum,
    VacuumInto,
    Other,
}

/// Classifies one valid statement.
pub fn find_verb(sql: &str) -> Verb {
    let has_keyword = |keyword| tokenize(sql).any(|token| token.is_keyword(keyword));
    let mut tokens = tokenize(sql).skip_while(|token| token.text == ";");
    let mut keyword = tokens.next();
    if keyword.is_some_and(|token| token.is_keyword("WITH")) {
        // The statement continues after the outermost parenthesis that ends the last table.
        let (mut depth, mut follows_parenthesis) = (0, false);
        keyword = tokens.find(|token| {
            let is_verb = follows_parenthesis && token.text != "," && !token.is_keyword("AS");
            depth += i32::from(token.text == "(") - i32::from(token.text == ")");
            follows_parenthesis = depth == 0 && token.text == ")";
            is_verb
        });
    }
    match keyword.map(|token| token.text.to_ascii_uppercase()).as_deref() {
        Some("INSERT" | "REPLACE") => Verb::Insert,
        Some("UPDATE" | "DELETE") => Verb::UpdateOrDelete,
        Some("BEGIN") => Verb::Begin,
        Some("COMMIT" | "END") => Verb::Commit,
        Some("ROLLBACK") if has_keyword("TO") => Verb::RollbackToSavepoint,
        Some("ROLLBACK") => Verb::Rollback,
        Some("PRAGMA") => Verb::Pragma,
        Some("VACUUM") if has_keyword("INTO") => Verb::VacuumInto,
        Some("VACUUM") => Verb::Vacuum,
        _ => Verb::Other,
    }
}

/// Returns whether `sql` has an ORDER BY clause at any depth.
pub(crate) fn has_order_by(sql: &str) -> bool {
    tokenize(sql).any(|token| token.is_keyword("ORDER"))
}

/// Returns the string literals and the unsigned decimal literals of `sql`.
pub(crate) fn find_literals(sql: &str) -> Vec<Value> {
    let (mut literals, mut end) = (Vec::new(), 0);
    for token in tokenize(sql) {
        if let Some(text) = token.text.strip_prefix('\'').and_then(|text| text.strip_suffix('\'')) {
            match literals.last_mut() {
                Some(Value::Text(start)) if token.offset == end => start.extend(["'", text]),
                _ => literals.push(Value::Text(text.to_owned())),
            }
            end = token.offset + token.text.len();
        } else if token.offset >= end
            && token.text.starts_with(|first: char| first.is_ascii_digit())
        {
            let mut parts = sql[token.offset..].split(|it: char| !it.is_ascii_digit() && it != '.');
            let number = parts.next().unwrap_or_default();
            literals.extend(number.parse().map(Value::Real));
            end = token.offset + number.len();
        }
    }
    literals
}

/// Returns whether the statement `sql` can change the database, judging by its text alone.
pub fn may_write(sql: &str) -> bool {
    const NON_WRITING_KEYWORDS: [&str; 6] =
        ["SELECT", "VALUES", "EXPLAIN", "WITH", "SAVEPOINT", "RELEASE"];
    let mut tokens = tokenize(sql);
    match find_verb(sql) {
        Verb::Begin | Verb::Commit | Verb::Rollback | Verb::RollbackToSavepoint => false,
        Verb::Pragma => {
            let has_argument = tokenize(sql).any(|token| token.text == "=" || token.text == "(");
            let unquote = |token: Token<'_>| token.text.replace(['"', '\'', '`', '[', ']'], "");
            tokens.any(|token| crate::authorizer::is_writing_pragma(&unquote(token), has_argument))
        }
        Verb::Other => tokens
            .next()
            .is_some_and(|first| !NON_WRITING_KEYWORDS.iter().any(|word| first.is_keyword(word))),
        Verb::Insert | Verb::UpdateOrDelete | Verb::Vacuum | Verb::VacuumInto => true,
    }
}
