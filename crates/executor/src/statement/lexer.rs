//! Splits statements, and finds their keywords, without compiling them.

use lazypage_core::script::tokens::{Token, tokenize};
use lazypage_sqlite_format::unquote_token;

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
    /// ALTER TABLE ... RENAME TO.
    Rename,
    Other,
}

impl Verb {
    /// Returns whether it is BEGIN, COMMIT or ROLLBACK.
    pub fn is_transaction_control(self) -> bool {
        matches!(self, Self::Begin | Self::Commit | Self::Rollback)
    }
}

/// Returns whether `sql` is a query, a write of rows, or transaction control.
pub fn is_row_statement(sql: &str) -> bool {
    const KEYWORDS: [&str; 13] = [
        "SELECT",
        "VALUES",
        "WITH",
        "INSERT",
        "REPLACE",
        "UPDATE",
        "DELETE",
        "BEGIN",
        "COMMIT",
        "END",
        "ROLLBACK",
        "SAVEPOINT",
        "RELEASE",
    ];
    tokenize(sql).next().is_some_and(|first| KEYWORDS.iter().any(|word| first.is_keyword(word)))
}

/// Returns whether `sql` has a SELECT outside all parentheses.
pub fn has_outer_select(sql: &str) -> bool {
    let mut depth = 0;
    tokenize(sql).any(|token| {
        depth += i32::from(token.text == "(") - i32::from(token.text == ")");
        depth == 0 && token.is_keyword("SELECT")
    })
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
        Some("ALTER") if is_table_rename(sql) => Verb::Rename,
        _ => Verb::Other,
    }
}

/// Returns whether `sql` has an ORDER BY clause at any depth.
pub(crate) fn has_order_by(sql: &str) -> bool {
    tokenize(sql).any(|token| token.is_keyword("ORDER"))
}

/// Returns whether `sql` has `*` or `table.*` among the result columns of a query.
pub(crate) fn has_wildcard_column(sql: &str) -> bool {
    let precedes_column = |token: Token| {
        ["SELECT", "DISTINCT", "ALL", ",", "."].iter().any(|word| token.is_keyword(word))
    };
    tokenize(sql)
        .zip(tokenize(sql).skip(1))
        .any(|(first, it)| it.text == "*" && precedes_column(first))
}

fn is_table_rename(sql: &str) -> bool {
    let mut pairs = tokenize(sql).zip(tokenize(sql).skip(1));
    pairs.any(|(first, second)| first.is_keyword("RENAME") && second.is_keyword("TO"))
}

/// Returns the name in `CREATE ... IF NOT EXISTS name`.
pub(crate) fn find_conditional_name(sql: &str) -> Option<String> {
    tokenize(sql).next().filter(|token| token.is_keyword("CREATE"))?;
    let mut tokens = tokenize(sql);
    tokens.by_ref().take(4).find(|token| token.is_keyword("IF"))?;
    let tokens: Vec<_> = tokens.take(6).collect();
    let (name, next) = match tokens[..] {
        [_, exists, ..] if !exists.is_keyword("EXISTS") => return None,
        [_, _, _, dot, name, next] if dot.text == "." => (name, next),
        [_, _, name, next, ..] => (name, next),
        _ => return None,
    };
    // A doubled quote splits a name into adjacent tokens.
    let is_split = name.text.len() > 1 && next.text.bytes().next() == name.text.bytes().last();
    (!is_split || name.offset + name.text.len() < next.offset).then(|| unquote_token(name.text))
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
            tokens.any(|token| {
                lazypage_patched_sqlite::authorizer::is_writing_pragma(
                    &unquote(token),
                    has_argument,
                )
            })
        }
        Verb::Other => tokens
            .next()
            .is_some_and(|first| !NON_WRITING_KEYWORDS.iter().any(|word| first.is_keyword(word))),
        Verb::Insert | Verb::UpdateOrDelete | Verb::Vacuum | Verb::VacuumInto | Verb::Rename => {
            true
        }
    }
}
