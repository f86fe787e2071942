//! Speculative runs, which request the pages of a script without stopping at a missing one.
//!
//! The source sees all misses of one b-tree level in one run, so its owner can fetch them in parallel.

use lazypage_core::limits::check_limit;
use lazypage_core::script::Script;
use lazypage_core::{Error, ErrorKind, PageIndex, PageSet, Result, bail, error};
use lazypage_vfs::PageSource;

use super::Connection;
use crate::RunOptions;

/// The misses of one run are limited to this number, plus [`MISSES_PER_REQUIRED_PAGE`] for each page
/// that it has read before its first miss. Only those pages are known to be required.
const MIN_MISS_LIMIT: u64 = 128;
const MISSES_PER_REQUIRED_PAGE: u64 = 4;
/// The highest limit on the misses of one speculative run.
pub const MAX_SPECULATIVE_MISS_COUNT: u64 = 8192;

/// The reads of one speculative run.
#[derive(Default)]
pub struct MissBudget {
    required_pages: PageSet,
    missed_pages: PageSet,
}

impl MissBudget {
    /// Calls `read_source` for the page `index`, unless that page has been missed or the limit is reached.
    pub fn read_page(
        &mut self,
        index: PageIndex,
        read_source: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if self.missed_pages.contains(index) {
            bail!(NotResident, "page {index} is missing");
        }
        let limit = MIN_MISS_LIMIT + MISSES_PER_REQUIRED_PAGE * self.required_pages.len();
        let miss_count = self.missed_pages.len() + 1;
        check_limit(
            "the number of missed pages",
            miss_count,
            limit.min(MAX_SPECULATIVE_MISS_COUNT),
        )?;
        let result = read_source();
        match &result {
            Err(error) if error.kind == ErrorKind::NotResident => {
                _ = self.missed_pages.insert(index)
            }
            Ok(()) if self.missed_pages.is_empty() => _ = self.required_pages.insert(index),
            _ => {}
        }
        result
    }
}

impl<S: PageSource + 'static> Connection<S> {
    /// Runs `script` for [`RunOptions::is_speculative`], and returns the error that replaces its result.
    pub(super) fn run_speculatively(&mut self, script: &Script, options: &RunOptions) -> Error {
        // The budget counts the pages of this run, and a trace must see those of the next one.
        self.get_database().invalidate_page_cache();
        self.get_overlay().miss_budget = Some(MissBudget::default());
        _ = self.run_in_environment(|connection| {
            connection.run_speculative_statements(script, options)
        });
        self.get_overlay().miss_budget = None;
        self.get_database().invalidate_page_cache();
        error!(Unsupported, "a speculative run has no result")
    }

    fn run_speculative_statements(&mut self, script: &Script, options: &RunOptions) -> Result<()> {
        let options = RunOptions { skip_read_token_check: true, ..options.clone() };
        let mut transaction = self.start_transaction(script, &options, false)?;
        let queries = script.based_on.iter().flat_map(|token| &token.queries);
        let queries = queries.map(|query| (&query.statement, Some(query.seed)));
        for (statement, seed) in
            queries.chain(script.statements.iter().map(|statement| (statement, None)))
        {
            let session = &mut self.session;
            match transaction.speculate_statement(session, statement, &script.parameters, seed) {
                Err(error) if error.kind == ErrorKind::LimitExceeded => return Err(error),
                Err(error) => _ = self.handle_error(error),
                Ok(()) => {}
            }
            // A miss that SQLite could not skip has ended its transaction.
            if !self.session.handle.is_in_transaction() {
                self.session.run_command("BEGIN")?;
            }
        }
        Ok(())
    }
}
