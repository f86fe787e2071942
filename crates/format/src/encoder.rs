//! The serde serializer.
//!
//! Each method returns the [`Class`] of the value that it has written. A struct removes a field
//! again if its value was zero, so types need no `skip_serializing_if`.

use std::convert::Infallible;

use serde::{
    Serialize,
    de::value::Error,
    ser::{self, Error as _},
};

use crate::field::{OPTIONAL, REQUIRED};

/// The largest number that the first byte of a CBOR item holds.
pub(crate) const MAX_INLINE_NUMBER: usize = 23;
/// The bits in which the first byte of an array differs from that of a byte string.
const ARRAY_TO_BYTE_STRING: u8 = 0x80 ^ 0x40;

type CborEncoder<'a> = minicbor::Encoder<&'a mut Vec<u8>>;
type CborError = minicbor::encode::Error<Infallible>;

/// Appends the CBOR item that `write` encodes to `output`.
#[inline]
pub(crate) fn write_item<'a>(
    output: &'a mut Vec<u8>,
    write: impl for<'b> FnOnce(&'b mut CborEncoder<'a>) -> Result<&'b mut CborEncoder<'a>, CborError>,
) {
    write(&mut minicbor::Encoder::new(output)).expect("a vector accepts every write");
}

/// What the container of a value must know about it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// `None`, which is also a zero value.
    Null,
    /// `Some(None)`.
    NestedNull,
    Zero,
    Other,
}

impl Class {
    #[inline]
    fn new(is_zero: bool) -> Self {
        if is_zero { Self::Zero } else { Self::Other }
    }

    #[inline]
    fn is_zero(self) -> bool {
        matches!(self, Self::Null | Self::Zero)
    }
}

/// The field that is being written.
#[derive(Clone, Copy, Default)]
struct Field {
    key_offset: usize,
    value_offset: usize,
    tag: u32,
}

pub(crate) struct Encoder {
    output: Vec<u8>,
    field: Field,
    /// A `u8` at this offset is an element of a byte string. Writing it advances the offset.
    raw_byte_offset: usize,
}

impl Encoder {
    pub fn new(output: Vec<u8>) -> Self {
        Self { output, field: Field::default(), raw_byte_offset: usize::MAX }
    }

    pub fn into_output(self) -> Vec<u8> {
        self.output
    }

    #[inline]
    fn write_unsigned(&mut self, value: u64) {
        if value <= MAX_INLINE_NUMBER as u64 {
            self.output.push(value as u8);
        } else {
            self.write_large_unsigned(value);
        }
    }

    fn write_large_unsigned(&mut self, value: u64) {
        write_item(&mut self.output, |cbor| cbor.u64(value));
    }

    /// Replaces the key of the current field. The key of an optional field is `-1 - tag`.
    fn replace_key(&mut self, tag: u8, is_optional: bool) -> Result<(), Error> {
        let Field { key_offset, value_offset, tag: min_tag } = self.field;
        if key_offset == value_offset
            || value_offset != self.output.len()
            || u32::from(tag) < min_tag
        {
            return Err(Error::custom(format_args!(
                "tag {tag} is not on a field, or not ascending"
            )));
        }
        self.output.truncate(key_offset);
        let key = if is_optional { -1 - i64::from(tag) } else { tag.into() };
        write_item(&mut self.output, |cbor| cbor.i64(key));
        self.field.tag = tag.into();
        Ok(())
    }

    fn begin_variant(&mut self, tag: u32) -> Variant {
        let offset = self.output.len();
        write_item(&mut self.output, |cbor| cbor.map(1));
        self.write_unsigned(tag.into());
        Variant { offset, tag }
    }

    /// A variant with zero content is written like a unit variant, so a unit variant can gain fields.
    fn end_variant(&mut self, variant: Variant, content: Class) -> Class {
        if !content.is_zero() {
            return Class::Other;
        }
        self.output.truncate(variant.offset);
        self.write_unsigned(variant.tag.into());
        Class::new(variant.tag == 0)
    }

    fn begin_struct(
        &mut self,
        variant_tag: Option<u32>,
        max_field_count: usize,
    ) -> Result<StructEncoder<'_>, Error> {
        let max_field_count = u8::try_from(max_field_count).map_err(Error::custom)?;
        let variant = variant_tag.map(|tag| self.begin_variant(tag));
        write_item(&mut self.output, |cbor| cbor.map(max_field_count.into()));
        Ok(StructEncoder {
            fields_offset: self.output.len(),
            outer_field: std::mem::take(&mut self.field),
            omitted_field_count: 0,
            variant,
            encoder: self,
        })
    }

    fn begin_array(&mut self, length: usize, is_zero: bool) -> ArrayEncoder<'_> {
        let header_offset = self.output.len();
        write_item(&mut self.output, |cbor| cbor.array(length as u64));
        let elements_offset = self.output.len();
        self.raw_byte_offset = elements_offset;
        ArrayEncoder {
            encoder: self,
            header_offset,
            elements_offset,
            has_only_bytes: length > 0,
            is_zero,
        }
    }
}

#[derive(Clone, Copy)]
struct Variant {
    offset: usize,
    tag: u32,
}

macro_rules! forward_numbers {
    ($($method:ident($type:ty) => $target:ident,)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result<Class, Error> {
            self.$target(value.into())
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Encoder {
    type Ok = Class;
    type Error = Error;
    type SerializeSeq = ArrayEncoder<'a>;
    type SerializeTuple = ArrayEncoder<'a>;
    type SerializeMap = MapEncoder<'a>;
    type SerializeStruct = StructEncoder<'a>;
    type SerializeStructVariant = StructEncoder<'a>;
    type SerializeTupleStruct = StructEncoder<'a>;
    type SerializeTupleVariant = StructEncoder<'a>;

    forward_numbers! {
        serialize_i8(i8) => serialize_i64,
        serialize_i16(i16) => serialize_i64,
        serialize_i32(i32) => serialize_i64,
        serialize_u16(u16) => serialize_u64,
        serialize_u32(u32) => serialize_u64,
        serialize_char(char) => serialize_u64,
        serialize_f32(f32) => serialize_f64,
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bool(self, value: bool) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.bool(value));
        Ok(Class::new(!value))
    }

    #[inline]
    fn serialize_u8(self, value: u8) -> Result<Class, Error> {
        if self.raw_byte_offset != self.output.len() {
            return self.serialize_u64(value.into());
        }
        self.output.push(value);
        self.raw_byte_offset += 1;
        Ok(Class::new(value == 0))
    }

    fn serialize_u64(self, value: u64) -> Result<Class, Error> {
        self.write_unsigned(value);
        Ok(Class::new(value == 0))
    }

    fn serialize_u128(self, value: u128) -> Result<Class, Error> {
        self.serialize_bytes(&value.to_be_bytes())?;
        Ok(Class::new(value == 0))
    }

    fn serialize_i64(self, value: i64) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.i64(value));
        Ok(Class::new(value == 0))
    }

    fn serialize_f64(self, value: f64) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.f64(value));
        Ok(Class::new(value.to_bits() == 0))
    }

    fn serialize_str(self, value: &str) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.str(value));
        Ok(Class::new(value.is_empty()))
    }

    fn serialize_bytes(self, value: &[u8]) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.bytes(value));
        Ok(Class::new(value.is_empty()))
    }

    fn serialize_none(self) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.null());
        Ok(Class::Null)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Class, Error> {
        self.raw_byte_offset = usize::MAX;
        match value.serialize(&mut *self)? {
            Class::Null => {
                self.output.pop();
                write_item(&mut self.output, |cbor| cbor.undefined());
                Ok(Class::NestedNull)
            }
            Class::NestedNull => Err(Error::custom("three nested options have no encoding")),
            Class::Zero | Class::Other => Ok(Class::Other),
        }
    }

    fn serialize_unit(self) -> Result<Class, Error> {
        write_item(&mut self.output, |cbor| cbor.map(0));
        Ok(Class::Zero)
    }

    fn serialize_unit_struct(self, _: &'static str) -> Result<Class, Error> {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_unit_variant(
        self,
        _: &'static str,
        tag: u32,
        _: &'static str,
    ) -> Result<Class, Error> {
        self.serialize_u32(tag)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        value: &T,
    ) -> Result<Class, Error> {
        if let &[kind @ (REQUIRED | OPTIONAL), tag] = name.as_bytes() {
            self.replace_key(tag, kind == OPTIONAL)?;
        }
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        tag: u32,
        _: &'static str,
        value: &T,
    ) -> Result<Class, Error> {
        let variant = self.begin_variant(tag);
        let content = value.serialize(&mut *self)?;
        Ok(self.end_variant(variant, content))
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<ArrayEncoder<'a>, Error> {
        let length = length.ok_or_else(|| Error::custom("a sequence must state its length"))?;
        Ok(self.begin_array(length, length == 0))
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<ArrayEncoder<'a>, Error> {
        Ok(self.begin_array(length, true))
    }

    fn serialize_map(self, length: Option<usize>) -> Result<MapEncoder<'a>, Error> {
        let length = length.ok_or_else(|| Error::custom("a map must state its length"))?;
        write_item(&mut self.output, |cbor| cbor.map(length as u64));
        Ok(MapEncoder { encoder: self, class: Class::new(length == 0) })
    }

    #[inline]
    fn serialize_struct(
        self,
        _: &'static str,
        field_count: usize,
    ) -> Result<StructEncoder<'a>, Error> {
        self.begin_struct(None, field_count)
    }

    #[inline]
    fn serialize_tuple_struct(
        self,
        _: &'static str,
        field_count: usize,
    ) -> Result<StructEncoder<'a>, Error> {
        self.begin_struct(None, field_count)
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &'static str,
        tag: u32,
        _: &'static str,
        field_count: usize,
    ) -> Result<StructEncoder<'a>, Error> {
        self.begin_struct(Some(tag), field_count)
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: &'static str,
        tag: u32,
        _: &'static str,
        field_count: usize,
    ) -> Result<StructEncoder<'a>, Error> {
        self.begin_struct(Some(tag), field_count)
    }
}

pub(crate) struct StructEncoder<'a> {
    encoder: &'a mut Encoder,
    /// The offset after the map's header, whose last byte counts the fields.
    fields_offset: usize,
    omitted_field_count: u8,
    outer_field: Field,
    variant: Option<Variant>,
}

impl StructEncoder<'_> {
    #[inline]
    fn write_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.begin_field();
        let class = value.serialize(&mut *self.encoder)?;
        self.end_field(class);
        Ok(())
    }

    fn begin_field(&mut self) {
        let encoder = &mut *self.encoder;
        encoder.field.key_offset = encoder.output.len();
        encoder.write_unsigned(encoder.field.tag.into());
        encoder.field.value_offset = encoder.output.len();
    }

    #[inline]
    fn end_field(&mut self, class: Class) {
        if class.is_zero() {
            self.encoder.output.truncate(self.encoder.field.key_offset);
            self.omitted_field_count += 1;
        }
        self.encoder.field.tag += 1;
    }

    fn end_struct(self) -> Class {
        self.encoder.field = self.outer_field;
        self.encoder.output[self.fields_offset - 1] -= self.omitted_field_count;
        let class = Class::new(self.encoder.output.len() == self.fields_offset);
        self.variant.map_or(class, |variant| self.encoder.end_variant(variant, class))
    }
}

macro_rules! implement_struct_traits {
    (named: $($named:ident),*; unnamed: $($unnamed:ident),*) => {
        $(impl ser::$named for StructEncoder<'_> {
            type Ok = Class;
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(
                &mut self,
                _: &'static str,
                value: &T,
            ) -> Result<(), Error> {
                self.write_field(value)
            }

            fn skip_field(&mut self, _: &'static str) -> Result<(), Error> {
                self.encoder.field.tag += 1;
                Ok(())
            }

            fn end(self) -> Result<Class, Error> {
                Ok(self.end_struct())
            }
        })*

        $(impl ser::$unnamed for StructEncoder<'_> {
            type Ok = Class;
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
                self.write_field(value)
            }

            fn end(self) -> Result<Class, Error> {
                Ok(self.end_struct())
            }
        })*
    };
}

implement_struct_traits! {
    named: SerializeStruct, SerializeStructVariant;
    unnamed: SerializeTupleStruct, SerializeTupleVariant
}

/// Writes a sequence or tuple as an array, or as a byte string if all its elements are `u8`.
pub(crate) struct ArrayEncoder<'a> {
    encoder: &'a mut Encoder,
    header_offset: usize,
    elements_offset: usize,
    has_only_bytes: bool,
    is_zero: bool,
}

impl ArrayEncoder<'_> {
    /// Converts the raw bytes before the first element of another type to CBOR integers.
    fn expand_raw_bytes(&mut self) {
        self.has_only_bytes = false;
        // The other element may have changed `raw_byte_offset`, so `write_element` has restored it.
        let range = self.elements_offset..self.encoder.raw_byte_offset;
        self.encoder.raw_byte_offset = usize::MAX;
        if !range.is_empty() {
            let mut integers = Vec::new();
            for &byte in &self.encoder.output[range.clone()] {
                write_item(&mut integers, |cbor| cbor.u8(byte));
            }
            self.encoder.output.splice(range, integers);
        }
    }

    #[inline]
    fn write_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        let offset = self.encoder.output.len();
        self.is_zero &= value.serialize(&mut *self.encoder)?.is_zero();
        if self.has_only_bytes && self.encoder.raw_byte_offset != offset + 1 {
            self.encoder.raw_byte_offset = offset;
            self.expand_raw_bytes();
        }
        Ok(())
    }
}

macro_rules! implement_array_traits {
    ($($name:ident),*) => {$(
        impl ser::$name for ArrayEncoder<'_> {
            type Ok = Class;
            type Error = Error;

            #[inline]
            fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
                self.write_element(value)
            }

            #[inline]
            fn end(self) -> Result<Class, Error> {
                self.encoder.raw_byte_offset = usize::MAX;
                if self.has_only_bytes {
                    self.encoder.output[self.header_offset] ^= ARRAY_TO_BYTE_STRING;
                }
                Ok(Class::new(self.is_zero))
            }
        }
    )*};
}

implement_array_traits!(SerializeSeq, SerializeTuple);

pub(crate) struct MapEncoder<'a> {
    encoder: &'a mut Encoder,
    class: Class,
}

impl ser::SerializeMap for MapEncoder<'_> {
    type Ok = Class;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        key.serialize(&mut *self.encoder).map(drop)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        value.serialize(&mut *self.encoder).map(drop)
    }

    fn end(self) -> Result<Class, Error> {
        Ok(self.class)
    }
}
