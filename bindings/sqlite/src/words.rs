//! Splits SQL into keywords, names and punctuation.

use lazypage_core::script::tokens::tokenize;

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
