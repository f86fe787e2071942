//! The encoding of messages and stored records: serde values as CBOR with numbered fields.
//!
//! - A struct is a map from *tags* to values. The first field has tag 0, and each other field has
//!   the tag after that of the previous field. [`Required`] and [`Optional`] state another tag.
//! - An enum variant's tag is its index.
//! - A field with its *zero value* is omitted, and an absent field decodes as its zero value. That is
//!   0, `false`, `None`, an empty string or collection, or a struct, tuple or first variant that
//!   consists of zero values. It is not `Default::default()`.
//! - A field of type `()` is retired. It keeps its tag, and any stored value is ignored.
//!
//! docs/internals/formats.md has the encoding of each type, and the rules for changing a type.

mod decoder;
mod encoder;
mod error;
mod field;
pub mod legacy;
mod splice;

pub use error::{DecodeError, DecodeErrorKind};
pub use field::{FallbackVariant, Optional, Required};
use serde::{Deserialize, Serialize};
pub use splice::splice_sequence_field;

use crate::{decoder::Decoder, encoder::Encoder};

/// Returns the encoding of `value`.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::with_capacity(128);
    append_value(&mut output, value);
    output
}

/// Appends the encoding of `value` to `output`.
///
/// # Panics
///
/// If the type has no encoding, such as a sequence of unknown length.
pub fn append_value<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    let mut encoder = Encoder::new(std::mem::take(output));
    value.serialize(&mut encoder).expect("every message and record has an encoding");
    *output = encoder.into_output();
}

/// The kind of an input, which decides what happens to its unknown fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    /// Unknown [`Optional`] fields are skipped. Other unknown fields are refused.
    Message,
    /// A command or stored record. Every unknown field is refused: a replica that skipped one would
    /// diverge, and a program that stored the record again would lose it.
    Record,
}

impl Input {
    /// Decodes `bytes`, which must be exactly one value.
    pub fn decode_value<'a, T: Deserialize<'a>>(
        self,
        mut bytes: &'a [u8],
    ) -> Result<T, DecodeError> {
        let value = self.take_value(&mut bytes)?;
        check_end(bytes).map(|()| value)
    }

    /// Decodes one value from the start of `bytes`, and advances `bytes` past it.
    pub fn take_value<'a, T: Deserialize<'a>>(
        self,
        bytes: &mut &'a [u8],
    ) -> Result<T, DecodeError> {
        let mut decoder = Decoder::new(bytes, self);
        let value = T::deserialize(&mut decoder)?;
        *bytes = decoder.get_remaining_bytes();
        Ok(value)
    }
}

fn check_end(remaining_bytes: &[u8]) -> Result<(), DecodeError> {
    match remaining_bytes.len() {
        0 => Ok(()),
        count => Err(DecodeError::from_cause(format_args!("the value has {count} trailing bytes"))),
    }
}
