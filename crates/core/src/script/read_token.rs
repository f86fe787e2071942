//! Read tokens: the queries behind a screen, and the digests of their results.
//!
//! The text form is `FORMAT_PREFIX` followed by the postcard encoding in URL-safe Base64.

use std::{fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};

use super::{RowBasis, Settings, Statement, TimeZone};
use crate::{
    Error, Result, bail, error, version1,
    version2::{Layout, with_layout},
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
    #[serde(with = "crate::version2::added_in_version4")]
    pub basis: Option<Box<RowBasis>>,
}

impl ReadToken {
    /// Adds the queries of `other`, for a write that is based on several reads.
    pub fn merge(&mut self, other: ReadToken) {
        self.queries.extend(other.queries);
    }
}

impl fmt::Display for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).map_err(|_| fmt::Error)?;
        write!(formatter, "{FORMAT_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for ReadToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let token = if let Some(payload) = text.strip_prefix(FORMAT_PREFIX) {
            decode_payload(payload, Layout::Version4)
        } else if let Some(payload) = text.strip_prefix(VERSION_3_PREFIX) {
            decode_payload(payload, Layout::Version3)
        } else if let Some(payload) = text.strip_prefix(VERSION_2_PREFIX) {
            decode_payload(payload, Layout::Version2)
        } else if let Some(payload) = text.strip_prefix(VERSION_1_PREFIX) {
            decode_payload::<version1::ReadToken>(payload, Layout::Version2).map(Into::into)
        } else {
            bail!(InvalidArgument, "a read token must start with its version, {FORMAT_PREFIX:?}");
        };
        token.ok_or_else(|| error!(InvalidArgument, "the read token is truncated or malformed"))
    }
}

fn decode_payload<T: serde::de::DeserializeOwned>(payload: &str, layout: Layout) -> Option<T> {
    with_layout(layout, || postcard::from_bytes(&URL_SAFE_NO_PAD.decode(payload).ok()?).ok())
}
