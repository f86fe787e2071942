//! Refuses SQL that the server would run without the application's functions and collations.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Result, bail,
    script::{ReadToken, Script, Statement},
};

use super::{attempt::Attempt, session::Session};
use crate::{Replica, WriteMode, WriteOptions};

impl Replica {
    /// Returns whether `script` is an `SqlError` under the rules of the server, as VACUUM is.
    pub(super) fn requires_strict_mode(&self, script: &Script, options: &WriteOptions) -> bool {
        let run_script = || {
            let (replica, script) = self.extract_settings(script)?;
            replica.check_portable(&script.statements, true)?;
            replica.check_portable_reads(options.based_on.as_ref(), true)?;
            let mut attempt = Attempt::new(self, options, true);
            attempt.mode = WriteMode::Checked;
            let script = Arc::new(replica.prepare_script(&script, &attempt));
            let mut session =
                replica.open_write_session(self.engine.open_view()?, &attempt, true)?;
            session.run_script(&script, attempt.get_run_options(self, &script))
        };
        // After a failed fetch that is not known yet.
        run_script()
            .is_err_and(|error| error.kind == ErrorKind::SqlError || error.is_from_page_source)
    }

    /// Returns whether a server could run `script` with a built-in function or collation in place of the
    /// application's. Any other function of the application makes it fail there.
    pub(super) fn may_use_replaced_builtin(&self, script: &Script) -> bool {
        self.settings.definitions.as_ref().is_some_and(|it| it.find_builtin_name().is_some())
            && (self.check_portable(&script.statements, false).is_err()
                || self.check_portable_reads(script.based_on.as_ref(), false).is_err())
    }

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
        let open_session = || {
            let mut session = Session::open(&self.engine, self.engine.open_view()?, may_fetch)?;
            // Compiling a query loads the schema.
            session.get_connection().list_column_origins("SELECT 1 FROM sqlite_schema")?;
            Ok::<_, Error>(session)
        };
        let mut session = match (open_session(), definitions.find_builtin_name()) {
            (Ok(session), _) => session,
            (Err(mut error), Some(name)) => {
                error.message = format!(
                    "the application has replaced {name}, so the write needs the schema, which \
                     shows whether an index or a constraint uses it: {}",
                    error.message
                );
                return Err(error);
            }
            // The write itself decides whether it can be queued.
            (Err(error), None)
                if error.kind == ErrorKind::NotResident || error.is_from_page_source =>
            {
                return Ok(None);
            }
            (Err(error), None) => return Err(error),
        };
        let texts = statements.into_iter().map(|statement| &*statement.sql);
        session.get_connection().find_replaced_builtin(texts, definitions)
    }
}
