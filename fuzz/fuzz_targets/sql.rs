//! SQL lexing and splitting: tokens are ordered substrings, and splitting is idempotent.
#![no_main]

use lazypage_core::script::tokens::tokenize;
use lazypage_executor::{find_verb, is_complete_sql, may_write, split_statements};

libfuzzer_sys::fuzz_target!(|sql: &str| {
    let mut previous_end = 0;
    for token in tokenize(sql) {
        assert!(token.offset >= previous_end && !token.text.is_empty());
        previous_end = token.offset + token.text.len();
        assert_eq!(&sql[token.offset..previous_end], token.text);
    }
    for statement in split_statements(sql) {
        assert_eq!(split_statements(statement), [statement]);
        _ = (find_verb(statement), may_write(statement));
    }
    _ = is_complete_sql(sql);
    _ = lazypage_client::parse_script(sql, &[]);
});
