//! A set of LSNs that takes about two bytes for each, in memory and when serialized.

use std::{ops::Deref, sync::Arc};

use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

/// A set of LSNs that is copied on write. Dereferences to [`RoaringTreemap`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LsnSet(Arc<RoaringTreemap>);

impl LsnSet {
    /// Returns the set for a change that its clones do not see.
    pub fn make_mut(&mut self) -> &mut RoaringTreemap {
        Arc::make_mut(&mut self.0)
    }

    /// Returns the number of LSNs below `end`.
    pub fn count_below(&self, end: u64) -> u64 {
        end.checked_sub(1).map_or(0, |last| self.0.rank(last))
    }
}

impl Deref for LsnSet {
    type Target = RoaringTreemap;

    fn deref(&self) -> &RoaringTreemap {
        &self.0
    }
}

impl Serialize for LsnSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut output = Vec::new();
        if !self.is_empty() {
            self.0.serialize_into(&mut output).expect("writing to a vector cannot fail");
        }
        serializer.serialize_bytes(&output)
    }
}

impl<'de> Deserialize<'de> for LsnSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let input = Bytes::deserialize(deserializer)?;
        if input.is_empty() {
            return Ok(Self::default());
        }
        Ok(Self(RoaringTreemap::deserialize_from(&input[..]).map_err(D::Error::custom)?.into()))
    }
}
