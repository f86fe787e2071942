//! Reads the postcard layout of release 0.2.0 into the current types.
//!
//! Postcard encodes by position, so each field that differs from that release is annotated:
//! - A new field has `#[serde(with = "version2::added_field")]`. It decodes as its default, which
//!   must therefore mean "unknown".
//! - A field with another type has `#[serde(deserialize_with = "version2::convert_field::<Old, _, _>")]`,
//!   where `Old` is a frozen copy of the previous type.
//!
//! The decoder of each stored format calls [`with_layout`]. Version 1 embeds the same types, so it
//! is decoded with [`Layout::Version2`] too.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The fields that the stored types have in an encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// That of release 0.2.0. It is the default, because that release stored no `Layout`.
    #[default]
    Version2,
    /// That of release 0.3.0.
    Version3,
    /// The current one.
    Version4,
}

impl Layout {
    /// Returns the layout of a format that had version 2 in release 0.2.0.
    pub fn from_version(version: impl Into<u32>) -> Self {
        match version.into() {
            ..=2 => Self::Version2,
            3 => Self::Version3,
            _ => Self::Version4,
        }
    }
}

thread_local! {
    static LAYOUT: Cell<Layout> = const { Cell::new(Layout::Version4) };
}

/// Runs `transcode`, which encodes or decodes values in `layout`.
pub fn with_layout<T>(layout: Layout, transcode: impl FnOnce() -> T) -> T {
    struct RestoreGuard(Layout);

    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            LAYOUT.set(self.0);
        }
    }

    let _guard = RestoreGuard(LAYOUT.replace(layout));
    transcode()
}

/// Decodes a field that always has [`Layout::Version2`], such as that of an old enum variant.
pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    with_layout(Layout::Version2, || T::deserialize(deserializer))
}

/// Decodes a field that always has [`Layout::Version3`].
pub fn deserialize_version3<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    with_layout(Layout::Version3, || T::deserialize(deserializer))
}

/// Decodes a field whose type is `Old` in [`Layout::Version2`].
pub fn convert_field<'de, Old, T, D>(deserializer: D) -> Result<T, D::Error>
where
    Old: Deserialize<'de> + Into<T>,
    T: Deserialize<'de>,
    D: Deserializer<'de>,
{
    match LAYOUT.get() {
        Layout::Version2 => Old::deserialize(deserializer).map(Into::into),
        Layout::Version3 | Layout::Version4 => T::deserialize(deserializer),
    }
}

/// Encodes and decodes a field that [`Layout::Version2`] lacks.
pub mod added_field {
    use super::*;

    /// Encodes `value`, or nothing in [`Layout::Version2`].
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match LAYOUT.get() {
            Layout::Version2 => serializer.serialize_unit(),
            Layout::Version3 | Layout::Version4 => value.serialize(serializer),
        }
    }

    /// Decodes a value, or returns the default in [`Layout::Version2`].
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match LAYOUT.get() {
            Layout::Version2 => Ok(T::default()),
            Layout::Version3 | Layout::Version4 => T::deserialize(deserializer),
        }
    }
}

/// Encodes and decodes a field that only [`Layout::Version4`] has.
pub mod added_in_version4 {
    use super::*;

    /// Encodes `value`, or nothing in an earlier layout.
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match LAYOUT.get() {
            Layout::Version2 | Layout::Version3 => serializer.serialize_unit(),
            Layout::Version4 => value.serialize(serializer),
        }
    }

    /// Decodes a value, or returns the default in an earlier layout.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match LAYOUT.get() {
            Layout::Version2 | Layout::Version3 => Ok(T::default()),
            Layout::Version4 => T::deserialize(deserializer),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Record {
        #[serde(with = "added_field")]
        added: Option<u8>,
        #[serde(deserialize_with = "convert_field::<u8, _, _>")]
        converted: i64,
        unchanged: u8,
    }

    #[test]
    fn annotated_fields_decode_in_both_layouts() {
        let old = with_layout(Layout::Version2, || postcard::from_bytes(&[200, 7]));
        assert_eq!(old, Ok(Record { added: None, converted: 200, unchanged: 7 }));
        let current = Record { added: Some(1), converted: -5, unchanged: 7 };
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&current).unwrap()), Ok(current));
    }

    /// A replica identifies the queries of a token by this encoding.
    #[test]
    fn read_token_of_release_0_2_keeps_its_encoding() {
        let text = include_str!("../../cli/tests/fixtures/0.2.0/read-token").trim();
        let token: crate::script::ReadToken = text.parse().unwrap();
        let encoded = with_layout(Layout::Version2, || token.to_string());
        assert_eq!(encoded.strip_prefix("r4."), text.strip_prefix("r2."));
    }
}
