//! Refuses SQL that the server would run without the application's functions and collations.

use lazypage_core::{
    Result, bail,
    script::{ReadToken, Statement},
};

use super::session::Session;
use crate::Replica;

impl Replica {
    /// Fails if one of `statements`, which the server is to run, uses a function or collation of
    /// the application.
    pub(super) fn check_portable(&self, statements: &[Statement], may_fetch: bool) -> Result<()> {
        if let Some(name) = self.find_definition(statements.iter().collect(), may_fetch)? {
            bail!(
                SqlError,
                "{name} is defined by the application, so the server cannot run it; use it only \
                 in reads and in strict mode"
            );
        }
        Ok(())
    }

    /// Like [`Self::check_portable`], for the queries that a write is based on.
    pub(super) fn check_portable_reads(
        &self,
        token: Option<&ReadToken>,
        may_fetch: bool,
    ) -> Result<()> {
        let queries = token.into_iter().flat_map(|token| &token.queries);
        if let Some(name) =
            self.find_definition(queries.map(|it| &it.statement).collect(), may_fetch)?
        {
            bail!(
                SqlError,
                "the write is based on a read that uses {name}, which the application defines, so \
                 the server cannot check it; end the transaction after that read, or use strict mode"
            );
        }
        Ok(())
    }

    /// Returns a definition that `statements` name, or that replaces a built-in one which they use
    /// through the schema. With `may_fetch`, it fetches a schema that is not resident.
    fn find_definition(
        &self,
        statements: Vec<&Statement>,
        may_fetch: bool,
    ) -> Result<Option<String>> {
        let definitions = self.settings.definitions.as_ref().filter(|_| !statements.is_empty());
        let Some(definitions) = definitions else { return Ok(None) };
        if let Some(name) = statements.iter().find_map(|it| definitions.find_use(&it.sql)) {
            return Ok(Some(name.into()));
        }
        if may_fetch {
            self.ensure_snapshot_for(None)?;
        }
        // Without a view, the write itself decides whether it can be queued.
        let Ok(view) = self.engine.open_view() else { return Ok(None) };
        let mut session = Session::open(&self.engine, view, may_fetch)?;
        let texts = statements.into_iter().map(|statement| &*statement.sql);
        session.get_connection().find_replaced_builtin(texts, definitions)
    }
}
