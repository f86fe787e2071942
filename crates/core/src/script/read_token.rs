//! Read tokens: the queries behind a screen, and the digests of their results.
//!
//! The text form is `FORMAT_PREFIX` followed by the [`format`] encoding in URL-safe Base64.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};

use super::{Expectation, Parents, ResultExpectation, RowBasis, Settings, Statement, TimeZone};
use crate::{
    Digest, Error, Result, bail, error,
    format::{
        self,
        legacy::{
            Layout, Schema,
            common::{READ_TOKEN, VERSION1_READ_TOKEN},
        },
    },
    version1,
};

const FORMAT_PREFIX: &str = "r4.";
const VERSION_3_PREFIX: &str = "r3.";
const VERSION_2_PREFIX: &str = "r2.";
const VERSION_1_PREFIX: &str = "r1.";

/// Queries and the digests of their results. Independent of any snapshot, so it survives syncs and
/// restarts. `to_string` and `parse` convert to and from its text form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadToken {
    #[serde(with = "crate::decoded_size::counted_list")]
    pub queries: Vec<TokenQuery>,
}

/// One query, with all its parameters by position, and the environment that it ran in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenQuery {
    pub statement: Statement,
    pub time_ms: u64,
    pub seed: u64,
    pub settings: Settings,
    pub time_zone: TimeZone,
    /// The rows that the query read. A write conflicts if one of them is replaced.
    pub basis: Option<Box<RowBasis>>,
}

impl TokenQuery {
    /// Returns the digest by which a replica identifies the query. It ignores samples.
    ///
    /// Replicas store it, so it must never change for a given query. Its input is the positional
    /// encoding of release 0.2.0, and each field is named here so that a new one changes nothing.
    pub fn compute_digest(&self) -> Digest {
        let mut input = DigestInput(Vec::new());
        let Statement {
            sql,
            parameters,
            named_parameters,
            bind,
            optional,
            expect,
            rowid_count,
            ..
        } = &self.statement;
        input.add_value(&(sql, parameters, named_parameters, bind, optional));
        input.add_option(expect, DigestInput::add_expectation);
        input.add_value(&(rowid_count, self.time_ms, self.seed));
        let Settings { specified_bits, value_bits, counters, .. } = self.settings;
        input.add_value(&(specified_bits, value_bits));
        input.add_value(&(counters.last_insert_rowid, counters.changes, counters.total_changes));
        input.add_value(&self.time_zone);
        Digest::hash_bytes(&input.0)
    }
}

/// The bytes that [`TokenQuery::compute_digest`] hashes.
struct DigestInput(Vec<u8>);

impl DigestInput {
    const NO_SAMPLE: Option<()> = None;

    fn add_value(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.0).expect("writing to a vector cannot fail");
    }

    fn add_option<T>(&mut self, option: &Option<T>, add_content: fn(&mut Self, &T)) {
        self.add_value(&option.is_some());
        option.iter().for_each(|content| add_content(self, content));
    }

    fn add_result(&mut self, result: &ResultExpectation) {
        self.add_value(&(&result.columns, result.digest.to_le_bytes(), Self::NO_SAMPLE));
    }

    fn add_expectation(&mut self, expectation: &Expectation) {
        self.add_option(&expectation.result, Self::add_result);
        self.add_value(&expectation.tables.len());
        for table in &expectation.tables {
            self.add_value(&(&table.table, &table.columns, table.digest.to_le_bytes()));
            self.add_value(&(table.row_digest, Self::NO_SAMPLE));
        }
        match &expectation.parents {
            Parents::None => self.add_value(&0u8),
            Parents::StoredBytes(digest) => self.add_value(&(1u8, digest)),
            Parents::Values(parents) => self.add_value(&(2u8, parents.len())),
        }
        for parent in expectation.parents.as_slice() {
            self.add_value(&(parent.reference, &parent.table));
            self.add_option(&parent.rows, Self::add_result);
            self.add_value(&parent.column_digests);
        }
        self.add_value(&(expectation.is_partial, expectation.error_code));
    }
}

impl ReadToken {
    /// Adds the queries of `other`, for a write that is based on several reads.
    pub fn merge(&mut self, other: ReadToken) {
        self.queries.extend(other.queries);
    }
}

impl fmt::Display for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = format::encode_value(self);
        write!(formatter, "{FORMAT_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for ReadToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let token = if let Some(payload) = text.strip_prefix(FORMAT_PREFIX) {
            decode_payload(payload, Layout::Version4, &READ_TOKEN)
        } else if let Some(payload) = text.strip_prefix(VERSION_3_PREFIX) {
            decode_payload(payload, Layout::Version3, &READ_TOKEN)
        } else if let Some(payload) = text.strip_prefix(VERSION_2_PREFIX) {
            decode_payload(payload, Layout::Version2, &READ_TOKEN)
        } else if let Some(payload) = text.strip_prefix(VERSION_1_PREFIX) {
            decode_payload::<version1::ReadToken>(payload, Layout::Version2, &VERSION1_READ_TOKEN)
                .map(Into::into)
        } else {
            bail!(InvalidArgument, "a read token must start with its version, {FORMAT_PREFIX:?}");
        };
        token.ok_or_else(|| error!(InvalidArgument, "the read token is truncated or malformed"))
    }
}

fn decode_payload<T: serde::de::DeserializeOwned>(
    payload: &str,
    layout: Layout,
    schema: &Schema,
) -> Option<T> {
    layout.decode_value(schema, &URL_SAFE_NO_PAD.decode(payload).ok()?).ok()
}
