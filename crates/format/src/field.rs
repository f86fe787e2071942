//! Field annotations, for `#[serde(with = "...")]`.
//!
//! Serde passes no attributes to a format. An annotation therefore wraps the value in a newtype
//! struct whose name is the annotation's kind and number. JSON, TOML and postcard ignore that name.

use std::{fmt, marker::PhantomData};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Visitor};

pub(crate) const REQUIRED: u8 = 0;
pub(crate) const OPTIONAL: u8 = 1;
pub(crate) const FALLBACK_VARIANT: u8 = 2;

/// Gives a field the tag `TAG`, which must exceed that of the previous field and be below 128.
pub type Required<const TAG: u8> = Annotation<REQUIRED, TAG>;

/// Like [`Required`], but the reader of a message skips the field if it does not know it.
pub type Optional<const TAG: u8> = Annotation<OPTIONAL, TAG>;

/// Makes the reader of a message decode an unknown unit variant in this field as variant `TAG`.
pub type FallbackVariant<const TAG: u8> = Annotation<FALLBACK_VARIANT, TAG>;

pub struct Annotation<const KIND: u8, const TAG: u8>;

impl<const KIND: u8, const TAG: u8> Annotation<KIND, TAG> {
    const NAME: &'static str = match str::from_utf8(&[KIND, TAG]) {
        Ok(name) => name,
        Err(_) => panic!("a tag must be below 128"),
    };

    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(Self::NAME, value)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        deserializer.deserialize_newtype_struct(Self::NAME, NewtypeVisitor(PhantomData))
    }
}

struct NewtypeVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for NewtypeVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an annotated field")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        T::deserialize(deserializer)
    }
}
