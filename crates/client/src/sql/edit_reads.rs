//! The read tokens of an *edit*, which bases each of its writes on all of its earlier reads.
//!
//! Invariant: a token from a write transaction states results of the transaction's initial view, or
//! of that view with its whole write. It never includes another commit.

use std::sync::Arc;

use lazypage_core::{
    Result,
    script::{
        Counters, ReadToken, Rows, Script, Statement, Value, is_placeholder, tokens::tokenize,
    },
};
use lazypage_executor::{is_terminal_error, may_write};

use super::{read::create_read_options, session::Session};
use crate::{Replica, WriteTransaction};

fn is_query(Statement { sql, .. }: &Statement) -> bool {
    let verbs = ["SELECT", "WITH", "VALUES", "PRAGMA"];
    tokenize(sql).next().is_some_and(|first| verbs.iter().any(|verb| first.is_keyword(verb)))
        && !may_write(sql)
}

/// Returns whether `statement` of `script` names a function whose result can differ on the same data.
fn is_volatile(statement: &Statement, script: &Script) -> bool {
    const KEYWORDS: [&str; 3] = ["current_date", "current_time", "current_timestamp"];
    const FUNCTIONS: [&str; 3] = ["random", "randomblob", "total_changes"];
    const TIME_FUNCTIONS: [&str; 6] =
        ["date", "time", "datetime", "julianday", "unixepoch", "timediff"];
    let tokens = Vec::from_iter(tokenize(&statement.sql));
    let is_now =
        |text: &str| ["now", "subsec", "subsecond"].iter().any(|it| text.eq_ignore_ascii_case(it));
    let names_now = tokens
        .iter()
        .any(|it| it.text.starts_with(['\'', '"']) && is_now(it.text.trim_matches(['\'', '"'])))
        || script.iterate_parameters().any(|it| matches!(it, Value::Text(text) if is_now(text)));
    tokens.iter().enumerate().any(|(index, token)| {
        let is_any = |names: &[&str]| names.iter().any(|name| token.is_keyword(name));
        let has_text =
            |offset: usize, text| tokens.get(index + offset).is_some_and(|it| it.text == text);
        // Without a time value, these functions use the current time.
        let reads_clock = (is_any(&TIME_FUNCTIONS) && (names_now || has_text(2, ")")))
            || (is_any(&["strftime"]) && (names_now || has_text(3, ")")));
        is_any(&KEYWORDS) || (has_text(1, "(") && (is_any(&FUNCTIONS) || reads_clock))
    })
}

impl Session {
    /// Returns the token of the queries of `script` on the session's view. It is not completed.
    pub(super) fn create_query_token(&mut self, script: &Script) -> Result<ReadToken> {
        let mut token = ReadToken::default();
        for (index, statement) in script.statements.iter().enumerate().filter(|it| is_query(it.1)) {
            let mut settings = script.settings;
            let recorded =
                script.write_set.details.statements.get(index).and_then(|it| it.counters);
            // A placeholder names no row after the commit.
            if let Some(counters) = recorded.filter(|it| !is_placeholder(it.last_insert_rowid)) {
                settings.counters = counters;
            }
            let query = Script {
                statements: vec![Statement { expect: None, ..statement.clone() }],
                parameters: script.parameters.clone(),
                time_ms: script.time_ms,
                seed: script.seed,
                settings,
                ..Script::default()
            };
            match self.run_script(&Arc::new(query), create_read_options()) {
                Ok(execution) => token.merge(execution.read_token.unwrap_or_default()),
                // For example, it reads a table that this view lacks.
                Err(error) if is_terminal_error(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(token)
    }
}

impl WriteTransaction {
    /// Returns the token of the queries of `script` on the view without the transaction's changes.
    pub fn create_initial_read_token(&mut self, script: &Script) -> Result<ReadToken> {
        let (settings, reader) = (self.get_settings().clone(), self.get_reader());
        let replica = Replica { engine: reader.engine.clone(), settings };
        let mut session = replica.open_session(reader.view.clone(), reader.may_fetch)?;
        let mut token = session.create_query_token(&replica.pin_script_environment(script))?;
        session.complete_token(&mut token);
        Ok(token)
    }
}

impl Replica {
    /// Returns `token` with the results that this replica's writes on it have left. The replica
    /// keeps those results only for its latest writes.
    pub fn rebase_read_token(&self, token: ReadToken) -> ReadToken {
        self.engine.rebase_token(token, false)
    }

    /// Returns the token of the last statement of the write `script`, if that is a query and has returned
    /// `rows`. If the replica shows other rows by now, every write that is based on the token conflicts.
    pub fn create_result_token(&self, script: &Script, rows: &Rows) -> Option<ReadToken> {
        let statement = script.statements.last().filter(|it| is_query(it) && !rows.is_truncated)?;
        let mut settings = self.settings.clone();
        let last_insert_rowid = Some(rows.last_insert_rowid).filter(|it| !is_placeholder(*it))?;
        let changes = rows.changed_row_count.map_or(0, |count| count as i64);
        settings.set_counters(Counters { last_insert_rowid, changes, ..Counters::default() });
        let (statements, parameters) = (vec![statement.clone()], script.parameters.clone());
        let query =
            Script { statements, parameters, settings: script.settings, ..Script::default() };
        let mut result =
            self.with_settings(settings).query_script(&query, Default::default()).ok()?;
        if result.rows.rows != rows.rows && !is_volatile(statement, &query) {
            let expectations =
                result.read_token.queries.iter_mut().flat_map(|it| &mut it.statement.expect);
            expectations
                .flat_map(|it| &mut it.result)
                .for_each(|it| (it.digest, it.sample) = (!it.digest, None));
        }
        Some(result.read_token)
    }

    /// Returns whether a read that may use the network would first wait for a newer snapshot or an outcome.
    pub fn is_read_delayed(&self) -> bool {
        let shared = self.engine.lock_current();
        let needs_snapshot = !shared.is_unreachable
            && (shared.is_sync_arriving() || shared.state.has_commit_without_local_run());
        !shared.is_offline && (needs_snapshot || self.find_blocking_sequence(&shared).is_some())
    }
}
