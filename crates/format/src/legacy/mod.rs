//! Reads the positional postcard encoding of releases 0.1.0 to 0.3.0.
//!
//! A frozen [`Schema`] describes each type that those releases stored. Their bytes are converted to
//! the current encoding, in which a field's position is its tag, and then decoded as usual. Nothing
//! here names a current type, so any change that keeps version 4 readable keeps these readable too.
//!
//! Never edit a schema.

pub mod common;
pub mod replica;
pub mod server;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{DecodeError, Input, check_end, encoder::write_item};

/// The encoding of a stored value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// That of releases 0.1.0 and 0.2.0, which stored no `Layout`.
    #[default]
    Version2,
    /// That of release 0.3.0.
    Version3,
    /// Tagged fields.
    Version4,
}

impl Layout {
    /// Returns the layout of a format that had version 2 in release 0.2.0, and version 3 in 0.3.0.
    pub fn from_version(version: impl Into<u32>) -> Self {
        match version.into() {
            ..=2 => Self::Version2,
            3 => Self::Version3,
            _ => Self::Version4,
        }
    }

    /// Decodes the record `bytes`. `schema` describes its type in the positional layouts.
    pub fn decode_value<T: DeserializeOwned>(
        self,
        schema: &Schema,
        mut bytes: &[u8],
    ) -> Result<T, DecodeError> {
        let value = self.take_value(schema, &mut bytes)?;
        check_end(bytes).map(|()| value)
    }

    /// Like [`Self::decode_value`], for the record at the start of `bytes`. Advances `bytes` past it.
    pub fn take_value<T: DeserializeOwned>(
        self,
        schema: &Schema,
        bytes: &mut &[u8],
    ) -> Result<T, DecodeError> {
        if self == Self::Version4 {
            return Input::Record.take_value(bytes);
        }
        let mut converter = Converter { layout: self, input: bytes, output: Vec::new() };
        converter.convert_value(schema)?;
        *bytes = converter.input;
        Input::Record.take_value(&mut &converter.output[..])
    }
}

/// The postcard encoding of a type. A newtype has the schema of its content.
#[derive(Clone, Copy, Debug)]
pub enum Schema {
    Unit,
    Bool,
    U8,
    /// Any wider unsigned integer, up to `u64`.
    Unsigned,
    U128,
    Signed,
    F64,
    Text,
    Bytes,
    /// `[u8; N]`.
    FixedBytes(usize),
    Nullable(&'static Schema),
    List(&'static Schema),
    Map(&'static Schema, &'static Schema),
    Tuple(&'static [Schema]),
    Struct(&'static [Schema]),
    /// The content of each variant.
    Enum(&'static [Schema]),
    /// A field that [`Layout::Version2`] lacks.
    Since3(&'static Schema),
}

struct Converter<'a> {
    layout: Layout,
    input: &'a [u8],
    output: Vec<u8>,
}

impl<'a> Converter<'a> {
    fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, rest) =
            postcard::take_from_bytes(self.input).map_err(DecodeError::from_cause)?;
        self.input = rest;
        Ok(value)
    }

    fn convert_scalar<T: Deserialize<'a> + Serialize>(&mut self) -> Result<(), DecodeError> {
        let value: T = self.read_value()?;
        crate::append_value(&mut self.output, &value);
        Ok(())
    }

    /// Every element of a stored collection takes at least one byte.
    fn read_length(&mut self) -> Result<u64, DecodeError> {
        let length: u64 = self.read_value()?;
        if length > self.input.len() as u64 {
            return Err(DecodeError::from_cause(format_args!("length {length} exceeds the input")));
        }
        Ok(length)
    }

    fn convert_value(&mut self, schema: &Schema) -> Result<(), DecodeError> {
        match *schema {
            Schema::Unit => self.convert_scalar::<()>(),
            Schema::Bool => self.convert_scalar::<bool>(),
            Schema::U8 => self.convert_scalar::<u8>(),
            Schema::Unsigned => self.convert_scalar::<u64>(),
            Schema::U128 => self.convert_scalar::<u128>(),
            Schema::Signed => self.convert_scalar::<i64>(),
            Schema::F64 => self.convert_scalar::<f64>(),
            Schema::Text => self.convert_scalar::<&str>(),
            Schema::Bytes => {
                let length = self.read_value()?;
                self.convert_value(&Schema::FixedBytes(length))
            }
            Schema::FixedBytes(length) => {
                let bytes = self.input.split_off(..length);
                let bytes =
                    bytes.ok_or_else(|| DecodeError::from_cause("the input is truncated"))?;
                write_item(&mut self.output, |cbor| cbor.bytes(bytes));
                Ok(())
            }
            Schema::Nullable(content) => {
                if self.read_value()? {
                    return self.convert_value(content);
                }
                write_item(&mut self.output, |cbor| cbor.null());
                Ok(())
            }
            Schema::List(element) => {
                let length = self.read_length()?;
                write_item(&mut self.output, |cbor| cbor.array(length));
                (0..length).try_for_each(|_| self.convert_value(element))
            }
            Schema::Map(key, value) => {
                let length = self.read_length()?;
                write_item(&mut self.output, |cbor| cbor.map(length));
                (0..length).flat_map(|_| [key, value]).try_for_each(|part| self.convert_value(part))
            }
            Schema::Tuple(elements) => {
                write_item(&mut self.output, |cbor| cbor.array(elements.len() as u64));
                elements.iter().try_for_each(|element| self.convert_value(element))
            }
            Schema::Struct(fields) => {
                let has_all_fields = self.layout != Layout::Version2;
                let mut fields = (0..)
                    .zip(fields)
                    .filter(|(_, field)| has_all_fields || !matches!(field, Schema::Since3(_)));
                write_item(&mut self.output, |cbor| cbor.map(fields.clone().count() as u64));
                fields.try_for_each(|(tag, field)| {
                    write_item(&mut self.output, |cbor| cbor.u32(tag));
                    self.convert_value(field)
                })
            }
            Schema::Enum(variants) => {
                let tag: u32 = self.read_value()?;
                let Some(content) = variants.get(tag as usize) else {
                    return Err(DecodeError::from_cause(format_args!(
                        "no release stored variant {tag}"
                    )));
                };
                write_item(&mut self.output, |cbor| cbor.map(1)?.u32(tag));
                self.convert_value(content)
            }
            Schema::Since3(content) => self.convert_value(content),
        }
    }
}
