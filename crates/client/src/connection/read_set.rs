//! The reads that precede a transaction's first write, on which that write is based.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Result, bail,
    script::{ReadToken, Script, Statement},
};

/// Keeps the token of a transaction well below the size limit of a script.
const MAX_QUERY_COUNT: usize = 20_000;
/// Later queries keep their digests, but not the sample rows that explain a conflict.
const MAX_SAMPLED_QUERY_COUNT: usize = 256;

/// The digest of the SQL and the parameter values, and that of a result which is to be kept.
type ReadKey = ([u8; 16], Option<u64>);

#[derive(Clone, Default)]
pub(super) struct ReadSet {
    replaceable_tokens: BTreeMap<ReadKey, ReadToken>,
    /// The reads that were first made after [`Self::begin_savepoint`].
    savepoint_keys: BTreeSet<ReadKey>,
    /// The reads of `BEGIN` blocks, which a later read does not replace.
    fixed_token: ReadToken,
    is_over_limit: bool,
}

impl ReadSet {
    /// Adds the read of `script`. Unless `keeps_earlier`, it replaces an earlier one, as redrawing a
    /// screen does.
    pub fn add_read(&mut self, script: &Script, mut token: ReadToken, keeps_earlier: bool) {
        if self.replaceable_tokens.len() >= MAX_SAMPLED_QUERY_COUNT {
            let queries = token.queries.iter_mut();
            queries.flat_map(|query| &mut query.statement.expect).for_each(|it| it.clear_samples());
        }
        let query = token.queries.first().filter(|_| keeps_earlier);
        let result_digest =
            query.and_then(|it| Some(it.statement.expect.as_ref()?.result.as_ref()?.digest));
        let key = (script.compute_digest().0, result_digest);
        if self.replaceable_tokens.insert(key, token).is_none() {
            self.savepoint_keys.insert(key);
        }
        self.apply_limit();
    }

    /// Notes that a SAVEPOINT begins a transaction, which the reads so far precede.
    pub fn begin_savepoint(&mut self) {
        self.savepoint_keys.clear();
    }

    /// Ends the reads of that transaction, which has committed a write. `rebase_token` applies that
    /// write to each earlier read.
    pub fn end_savepoint(&mut self, rebase_token: impl Fn(ReadToken) -> ReadToken) {
        let savepoint_keys = std::mem::take(&mut self.savepoint_keys);
        self.replaceable_tokens.retain(|key, _| !savepoint_keys.contains(key));
        self.replaceable_tokens.values_mut().for_each(|it| *it = rebase_token(std::mem::take(it)));
    }

    /// Removes the reads that have a query for which `is_valid` is false.
    pub fn retain_reads(&mut self, is_valid: impl Fn(&Statement) -> bool) {
        self.replaceable_tokens.retain(|_, it| it.queries.iter().all(|it| is_valid(&it.statement)));
    }

    pub fn add_reads(&mut self, token: ReadToken) {
        self.fixed_token.merge(token);
        self.apply_limit();
    }

    /// Adds all reads to `based_on`.
    pub fn merge_into(&self, based_on: &mut Option<ReadToken>) -> Result<()> {
        if self.is_over_limit {
            bail!(
                InvalidArgument,
                "more than {MAX_QUERY_COUNT} distinct queries precede this write; \
                 commit or roll back after reads that it does not depend on"
            );
        }
        let tokens = self.replaceable_tokens.values().chain([&self.fixed_token]);
        for token in tokens.filter(|token| !token.queries.is_empty()) {
            based_on.get_or_insert_default().merge(token.clone());
        }
        Ok(())
    }

    fn apply_limit(&mut self) {
        let query_count = self.replaceable_tokens.len() + self.fixed_token.queries.len();
        if self.is_over_limit || query_count > MAX_QUERY_COUNT {
            *self = Self { is_over_limit: true, ..Self::default() };
        }
    }
}
