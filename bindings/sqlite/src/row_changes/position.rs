//! Tells whether the transaction of one COMMIT saw the rows of an earlier one that is now refused.

use std::ops::Range;

use lazypage_client::{Script, Value};

/// A parameter that no statement uses.
const PARAMETER_NAME: &str = "lazypage_position";

/// The outbox sequences of the queued writes that the transaction of a derived script has read. Their
/// end is its own first sequence.
pub struct Position(pub Range<u64>);

impl Position {
    pub fn add_to_script(&self, script: &mut Script) {
        let bytes = [self.0.start, self.0.end].map(u64::to_le_bytes).concat();
        script.parameters.push((PARAMETER_NAME.into(), bytes.into()));
    }

    /// Release 0.2.0 stored none.
    pub fn from_script(script: &Script) -> Option<Self> {
        let (_, Value::Blob(bytes)) = script.parameters.iter().find(|it| it.0 == PARAMETER_NAME)?
        else {
            return None;
        };
        Some(Self(
            u64::from_le_bytes(*bytes.first_chunk()?)..u64::from_le_bytes(*bytes.last_chunk()?),
        ))
    }

    /// Returns whether its view had the refused COMMIT at `refused`, given that the view of each
    /// COMMIT between the two had.
    pub fn includes_commit(&self, refused: Option<&Self>) -> bool {
        refused.map_or(!self.0.is_empty(), |it| self.0.contains(&it.0.end))
    }
}
