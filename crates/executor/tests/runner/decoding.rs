//! Read tokens and SQL text that are arbitrary or damaged.

use lazypage_core::script::ReadToken;
use lazypage_executor::{find_verb, may_write, split_statements};
use proptest::prelude::*;

use crate::support::Volume;

proptest! {
    #[test]
    fn read_token_round_trips_and_rejects_damage(text in "[a-zé ]{0,40}", cut in any::<prop::sample::Index>(), noise: String) {
        let token = Volume::create("").create_device().read_rows(&format!("SELECT '{text}', 1.5, x'00'")).1;
        let encoded = token.to_string();
        prop_assert_eq!(encoded.parse::<ReadToken>()?, token.clone());
        let (head, tail) = encoded.split_at(cut.index(encoded.len()));
        prop_assert!(head.parse::<ReadToken>().is_err());
        for damaged in [format!("{head}{noise}{tail}"), format!("r1.{noise}"), format!("r2.{noise}"), format!("r3.{noise}"), noise] {
            if let Ok(parsed) = damaged.parse::<ReadToken>() {
                prop_assert_eq!(parsed.to_string().parse::<ReadToken>()?.queries.len(), parsed.queries.len());
            }
        }
    }

    #[test]
    fn splitting_arbitrary_text_is_idempotent(sql in r#"([;'"`\[\]()é\n -]|--|/\*|\*/|WITH |CREATE TRIGGER |END|\PC){0,30}"#) {
        for statement in split_statements(&sql) {
            prop_assert_eq!(split_statements(statement), [statement]);
            _ = (find_verb(statement), may_write(statement));
        }
    }
}
