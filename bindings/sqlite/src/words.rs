//! Splits SQL into keywords, names and punctuation.

use std::collections::BTreeSet;

use lazypage_core::script::tokens::{Token, tokenize};

/// Returns the tokens of `sql` without their quotes, each with whether it had any.
pub fn split_words(sql: &str) -> Vec<(String, bool)> {
    let (mut words, mut previous_end) = (Vec::<(String, bool)>::new(), 0);
    for token in tokenize(sql) {
        let quote = token.text.chars().next().filter(|first| "\"`'[".contains(*first));
        let text = match quote {
            Some(_) => token.text.get(1..token.text.len() - 1).unwrap_or_default(),
            None => token.text,
        };
        match (words.last_mut(), quote) {
            // A doubled quote splits a name into adjacent tokens.
            (Some((name, true)), Some(quote)) if previous_end == token.offset => {
                *name += &format!("{quote}{text}");
            }
            _ => words.push((text.to_owned(), quote.is_some())),
        }
        previous_end = token.offset + token.text.len();
    }
    words
}

/// The words of some SQL in lowercase, which include the tables and columns that it names.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Names(BTreeSet<String>);

impl Names {
    /// Adds the words of `sql`, except a column of an upsert's `excluded`, and `*` as an operator.
    /// For `IN table` it also adds `table.*`.
    pub fn add_sql(&mut self, sql: &str) {
        let words = split_words(&sql.to_ascii_lowercase());
        let get_text = |index: usize| words.get(index).map_or("", |word| &word.0);
        for (index, (text, _)) in words.iter().enumerate() {
            let [second_last, last] = [2, 1].map(|distance| get_text(index.wrapping_sub(distance)));
            let is_operator = text == "*"
                && !["", "select", "distinct", "all", "returning", ",", "."].contains(&last);
            if !is_operator && [second_last, last] != ["excluded", "."] {
                self.add_name(text);
            }
            if last == "in" || [get_text(index.wrapping_sub(3)), last] == ["in", "."] {
                self.add_name(&format!("{text}.*"));
            }
        }
    }

    pub fn add_name(&mut self, name: &str) {
        self.0.insert(name.to_ascii_lowercase());
    }

    pub fn add_names(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }

    pub fn from_sql(sql: &str) -> Self {
        let mut names = Self::default();
        names.add_sql(sql);
        names
    }

    /// Returns the names of every column and of the rowid.
    pub fn create_wildcard() -> Self {
        Self::from_sql("*, rowid")
    }

    /// Returns whether [`Self::has_column`] holds for one of `other`.
    pub fn has_column_of(&self, other: &Self) -> bool {
        self.has_name("*") || !self.0.is_disjoint(&other.0)
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.0.contains(&name.to_ascii_lowercase())
    }

    /// Like [`Self::has_name`], but `*` names every column.
    pub fn has_column(&self, name: &str) -> bool {
        self.has_name("*") || self.has_name(name)
    }
}

/// Iterates over the tokens of `sql` outside parentheses, including the outermost parentheses.
pub fn iterate_outer_tokens(sql: &str) -> impl Iterator<Item = Token<'_>> {
    let mut depth = 0;
    tokenize(sql).filter(move |token| {
        depth -= i32::from(token.text == ")");
        let is_outer = depth == 0;
        depth += i32::from(token.text == "(");
        is_outer
    })
}

/// Splits `sql` before the first of `keywords` that is outside parentheses.
pub fn split_before<'a>(sql: &'a str, keywords: &[&str]) -> (&'a str, &'a str) {
    let mut earlier = [""; 2];
    let token = iterate_outer_tokens(sql).find(|token| {
        let is_operator = earlier[1].eq_ignore_ascii_case("distinct")
            && !earlier[0].eq_ignore_ascii_case("select");
        earlier = [earlier[1], token.text];
        !is_operator && keywords.iter().any(|keyword| token.is_keyword(keyword))
    });
    sql.split_at(token.map_or(sql.len(), |token| token.offset))
}

/// Returns the rest of `sql`, if it starts with `keyword`.
pub fn strip_keyword<'a>(sql: &'a str, keyword: &str) -> Option<&'a str> {
    let token = tokenize(sql).next().filter(|token| token.is_keyword(keyword))?;
    Some(&sql[token.offset + token.text.len()..])
}

/// Splits `sql` at each `separator` that is outside parentheses.
pub fn split_list<'a>(mut sql: &'a str, separator: &str) -> Vec<&'a str> {
    let mut items = Vec::new();
    loop {
        let (item, rest) = split_before(sql, &[separator]);
        items.push(item.trim());
        let Some(rest) = strip_keyword(rest, separator) else { return items };
        sql = rest;
    }
}

/// Returns the content of `sql`, if it is one pair of parentheses.
pub fn strip_parentheses(sql: &str) -> Option<&str> {
    let content = sql.trim().strip_prefix('(')?.strip_suffix(')')?;
    (iterate_outer_tokens(sql).count() == 2).then_some(content)
}

pub fn has_keyword(sql: &str, keywords: &[&str]) -> bool {
    tokenize(sql).any(|token| keywords.iter().any(|keyword| token.is_keyword(keyword)))
}

/// Returns whether `sql` has a SELECT with FROM, or `IN table`.
pub fn has_subquery(sql: &str) -> bool {
    let mut pairs = tokenize(sql).zip(tokenize(sql).skip(1));
    pairs.any(|(token, next)| {
        (token.is_keyword("in") && next.text != "(")
            || (next.is_keyword("from") && !token.is_keyword("distinct"))
    })
}

/// Returns `keyword` and `content`, or nothing if `content` is empty.
pub fn format_clause(keyword: &str, content: &str) -> String {
    if content.trim().is_empty() { String::new() } else { format!(" {keyword} {}", content.trim()) }
}

/// Returns the words of `sql`, without each name of a schema or table that qualifies another name.
pub fn remove_qualifiers(sql: &str) -> String {
    let (mut text, mut end) = (String::new(), 0);
    for (name, dot) in tokenize(sql).zip(tokenize(sql).skip(1)) {
        if dot.text == "." && name.offset >= end {
            text += &sql[end..name.offset];
            end = dot.offset + 1;
        }
    }
    text + &sql[end..]
}

/// Returns terms whose conjunction is `condition`.
pub fn list_conjuncts(condition: &str) -> Vec<&str> {
    if let Some(content) =
        strip_parentheses(condition).filter(|sql| !has_keyword(sql, &["select", "values"]))
    {
        return list_conjuncts(content);
    }
    let (mut terms, mut start, mut between_count) = (Vec::new(), 0, 0);
    for token in iterate_outer_tokens(condition) {
        match &*token.text.to_ascii_lowercase() {
            "or" | "case" => return vec![condition.trim()],
            "between" => between_count += 1,
            "and" if between_count > 0 => between_count -= 1,
            "and" => {
                terms.extend(list_conjuncts(&condition[start..token.offset]));
                start = token.offset + token.text.len();
            }
            _ => {}
        }
    }
    terms.extend(if start == 0 {
        vec![condition.trim()]
    } else {
        list_conjuncts(&condition[start..])
    });
    terms
}

/// Splits `term` if it is `column = operand`, where the operand is a literal or a parameter.
pub fn parse_equality(term: &str) -> Option<(&str, &str)> {
    let (column, rest) = split_before(term, &["="]);
    let (operand, words) = (rest.trim_start_matches('=').trim(), split_words(column));
    let is_column =
        words.len() % 2 == 1 && words.iter().skip(1).step_by(2).all(|(text, _)| text == ".");
    let is_constant = operand
        .starts_with(|first: char| "?'".contains(first) || first.is_ascii_digit())
        && split_words(operand).len() == 1;
    (is_column && is_constant).then_some((column.trim(), operand))
}

/// Returns the column in lowercase and the operand of each such equality that `condition` implies.
pub fn list_equalities(condition: &str) -> Vec<(String, &str)> {
    let parse_term = |term| {
        let (column, operand) = parse_equality(term)?;
        Some((split_words(&column.to_ascii_lowercase()).pop()?.0, operand))
    };
    list_conjuncts(condition).into_iter().filter_map(parse_term).collect()
}

/// Converts `sql` of a connection in which the volume is `schema_name` to SQL in which it is `main`.
pub fn rename_schemas(sql: &str, schema_name: &str) -> String {
    let (mut text, mut end) = (String::new(), 0);
    let pairs = tokenize(sql).zip(tokenize(sql).skip(1));
    for (token, _) in pairs.filter(|(_, next)| next.text == ".") {
        let names = Names::from_sql(token.text);
        let is_volume = names.has_name(schema_name);
        if is_volume != names.has_name("main") {
            text.extend([&sql[end..token.offset], if is_volume { "main" } else { "temp" }]);
            end = token.offset + token.text.len();
        }
    }
    text + &sql[end..]
}
