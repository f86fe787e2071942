//! The reads that precede a transaction's first write, on which that write is based.

use std::collections::BTreeMap;

use lazypage_core::{
    Result, bail,
    script::{ReadToken, Script},
};

/// Keeps the token of a transaction well below the size limit of a script.
const MAX_QUERY_COUNT: usize = 20_000;
/// Later queries keep their digests, but not the sample rows that explain a conflict.
const MAX_SAMPLED_QUERY_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct ReadSet {
    /// By the digest of the SQL and the parameter values, and by that of a result which is to be kept.
    replaceable_tokens: BTreeMap<([u8; 16], Option<u64>), ReadToken>,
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
        self.replaceable_tokens.insert((script.compute_digest().0, result_digest), token);
        self.apply_limit();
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
