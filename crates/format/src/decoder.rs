//! The serde deserializer.
//!
//! Tags ascend both in the input and in a type's declaration, so a struct is decoded in one pass
//! over both. A declared field that the input lacks is decoded from [`Source::Zero`].

use minicbor::data::Type;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use crate::{
    DecodeError, DecodeErrorKind, Input,
    encoder::MAX_INLINE_NUMBER,
    field::{FALLBACK_VARIANT, OPTIONAL, REQUIRED},
};

/// The limit for the memory of all list elements of a message. One byte can encode a large struct.
const MAX_MESSAGE_LIST_BYTES: usize = 256 << 20;
/// A record's lists may take this much more for each byte of the input.
const MAX_RECORD_EXPANSION: usize = 64;
/// The value of [`Fields::input_tag`] after the last field of the input.
const END_TAG: u32 = u32::MAX;

/// The first byte of a CBOR item is the sum of its major type and a number.
const MAJOR_TYPE_MASK: u8 = 0xe0;
const MAJOR_UNSIGNED: u8 = 0x00;
const MAJOR_BYTES: u8 = 0x40;
const MAJOR_ARRAY: u8 = 0x80;
const MAJOR_MAP: u8 = 0xa0;
/// The first bytes of the unsigned numbers above [`MAX_INLINE_NUMBER`].
const FOLLOWED_BY_U8: u8 = 0x18;
const FOLLOWED_BY_U16: u8 = 0x19;
const FOLLOWED_BY_U32: u8 = 0x1a;

type Result<T> = std::result::Result<T, DecodeError>;

/// Where the next value comes from. A container sets it before each of its values.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// The next CBOR item.
    Item,
    /// The value is absent, and decodes as the zero value of its type.
    Zero,
    /// An element of a byte string.
    Byte(u8),
}

/// The position within the struct that is being decoded.
#[derive(Clone, Copy, Default)]
struct Fields {
    type_name: &'static str,
    /// The number of keys that have not been read.
    unread_count: usize,
    /// The tag whose value is the next item.
    input_tag: u32,
    is_input_optional: bool,
    /// The tag of the declared field that is being decoded.
    declared_tag: u32,
}

pub(crate) struct Decoder<'de> {
    cbor: minicbor::Decoder<'de>,
    input: Input,
    source: Source,
    fields: Fields,
    fallback_variant: Option<u8>,
    list_bytes: usize,
    max_list_bytes: usize,
}

impl<'de> Decoder<'de> {
    pub fn new(bytes: &'de [u8], input: Input) -> Self {
        let extra_bytes = match input {
            Input::Message => 0,
            Input::Record => bytes.len().saturating_mul(MAX_RECORD_EXPANSION),
        };
        Self {
            cbor: minicbor::Decoder::new(bytes),
            input,
            source: Source::Item,
            fields: Fields { input_tag: END_TAG, ..Fields::default() },
            fallback_variant: None,
            list_bytes: 0,
            max_list_bytes: MAX_MESSAGE_LIST_BYTES.saturating_add(extra_bytes),
        }
    }

    pub fn get_remaining_bytes(&self) -> &'de [u8] {
        &self.cbor.input()[self.cbor.position()..]
    }

    /// Returns the item that `read` decodes, or the zero value if the value is absent.
    #[inline]
    fn read_item<T: Default>(
        &mut self,
        read: impl FnOnce(
            &mut minicbor::Decoder<'de>,
        ) -> std::result::Result<T, minicbor::decode::Error>,
    ) -> Result<T> {
        match self.source {
            Source::Item => Ok(read(&mut self.cbor)?),
            Source::Zero => Ok(T::default()),
            Source::Byte(_) => {
                Err(DecodeError::from_cause("expected an array, found a byte string"))
            }
        }
    }

    /// Consumes the next item's header if it is one byte, of the type `major_type`, and returns its
    /// number. Most headers are, and the general functions take several times as long.
    #[inline]
    fn try_read_short_header(&mut self, major_type: u8) -> Option<u8> {
        let position = self.cbor.position();
        let number = self.cbor.input().get(position)?.wrapping_sub(major_type);
        (usize::from(number) <= MAX_INLINE_NUMBER).then(|| {
            self.cbor.set_position(position + 1);
            number
        })
    }

    /// The same for the header of a value, which may be absent.
    #[inline]
    fn try_read_short_value(&mut self, major_type: u8) -> Option<u8> {
        (self.source == Source::Item).then(|| self.try_read_short_header(major_type))?
    }

    #[inline]
    fn read_bool(&mut self) -> Result<bool> {
        self.read_item(minicbor::Decoder::bool)
    }

    /// Consumes the next item if it is an unsigned number of up to 32 bits, and returns it.
    #[inline]
    fn try_read_u32(&mut self) -> Option<u32> {
        let (number, length) = match *self.cbor.input().get(self.cbor.position()..)? {
            _ if self.source != Source::Item => return None,
            [number @ ..FOLLOWED_BY_U8, ..] => (number.into(), 1),
            [FOLLOWED_BY_U8, number, ..] => (number.into(), 2),
            [FOLLOWED_BY_U16, high, low, ..] => (u16::from_be_bytes([high, low]).into(), 3),
            [FOLLOWED_BY_U32, ref bytes @ ..] => (u32::from_be_bytes(*bytes.first_chunk()?), 5),
            _ => return None,
        };
        self.cbor.set_position(self.cbor.position() + length);
        Some(number)
    }

    #[inline]
    fn read_unsigned(&mut self) -> Result<u64> {
        match self.try_read_u32() {
            Some(number) => Ok(number.into()),
            None => self.read_item(minicbor::Decoder::u64),
        }
    }

    fn read_signed(&mut self) -> Result<i64> {
        self.read_item(minicbor::Decoder::i64)
    }

    fn read_float(&mut self) -> Result<f64> {
        self.read_item(minicbor::Decoder::f64)
    }

    fn read_char(&mut self) -> Result<char> {
        self.read_item(minicbor::Decoder::char)
    }

    fn read_text(&mut self) -> Result<&'de str> {
        self.read_item(minicbor::Decoder::str)
    }

    fn read_bytes(&mut self) -> Result<&'de [u8]> {
        self.read_item(minicbor::Decoder::bytes)
    }

    fn read_u128(&mut self) -> Result<u128> {
        match self.read_bytes()? {
            [] => Ok(0),
            bytes => Ok(u128::from_be_bytes(bytes.try_into().map_err(DecodeError::from_cause)?)),
        }
    }

    #[inline]
    fn has_major_type(&self, major_type: u8) -> bool {
        let first_byte = self.cbor.input().get(self.cbor.position());
        first_byte.is_some_and(|byte| byte & MAJOR_TYPE_MASK == major_type)
    }

    /// Returns the type of the next item, or `None` if the value is absent.
    #[inline]
    fn peek_type(&mut self) -> Result<Option<Type>> {
        self.read_item(|cbor| cbor.datatype().map(Some))
    }

    /// Refuses a length that the input cannot hold, before anything is allocated for it.
    #[inline]
    fn check_length(&self, length: Option<u64>) -> Result<usize> {
        match length {
            Some(length) if length <= self.get_remaining_bytes().len() as u64 => {
                Ok(length as usize)
            }
            _ => Err(DecodeError::from_cause("a length is indefinite or exceeds the input")),
        }
    }

    fn read_map_length(&mut self) -> Result<usize> {
        if let Some(length) = self.try_read_short_value(MAJOR_MAP) {
            return self.check_length(Some(length.into()));
        }
        let length = self.read_item(|cbor| cbor.map().map(Some))?;
        length.map_or(Ok(0), |length| self.check_length(length))
    }

    /// `zero_length` is the number of elements of an absent value.
    fn read_array_header(&mut self, zero_length: usize) -> Result<Elements<'de>> {
        if let Some(length) = self.try_read_short_value(MAJOR_ARRAY) {
            let count = self.check_length(Some(length.into()))?;
            return Ok(Elements { source: Source::Item, count, bytes: &[] });
        }
        if self.source == Source::Item && self.has_major_type(MAJOR_BYTES) {
            let bytes = self.cbor.bytes()?;
            return Ok(Elements { source: Source::Item, count: bytes.len(), bytes });
        }
        Ok(match self.peek_type()? {
            None => Elements { source: Source::Zero, count: zero_length, bytes: &[] },
            Some(_) => {
                let length = self.cbor.array()?;
                Elements { source: Source::Item, count: self.check_length(length)?, bytes: &[] }
            }
        })
    }

    /// Returns whether an option has a value, and consumes the item if that value is not in it.
    fn read_option_header(&mut self) -> Result<bool> {
        match self.peek_type()? {
            None => return Ok(false),
            Some(Type::Null) => return Ok(self.cbor.null().map(|()| false)?),
            Some(Type::Undefined) => {
                self.cbor.undefined()?;
                self.source = Source::Zero;
            }
            Some(_) => {}
        }
        Ok(true)
    }

    /// Returns the tag of a variant, and selects the source of its content.
    fn read_variant_tag(&mut self, type_name: &'static str, variant_count: usize) -> Result<u32> {
        let has_content = self.source == Source::Item && self.has_major_type(MAJOR_MAP);
        if has_content && self.read_map_length()? != 1 {
            return Err(DecodeError::from_cause(format_args!(
                "expected one variant of {type_name}"
            )));
        }
        let tag = match self.try_read_u32() {
            Some(tag) => tag,
            None => self.read_item(minicbor::Decoder::u32)?,
        };
        self.source = if has_content { Source::Item } else { Source::Zero };
        match self.fallback_variant {
            _ if (tag as usize) < variant_count => Ok(tag),
            Some(fallback) if self.input == Input::Message && !has_content => Ok(fallback.into()),
            _ => Err(DecodeErrorKind::UnknownVariant { type_name, tag }.into()),
        }
    }

    /// Reads the next key of the current struct. Its tag must be at least `min_tag`.
    #[inline]
    fn read_key(&mut self, min_tag: u32) -> Result<()> {
        if self.fields.unread_count == 0 {
            self.fields.input_tag = END_TAG;
            return Ok(());
        }
        self.fields.unread_count -= 1;
        let key = match self.try_read_short_header(MAJOR_UNSIGNED) {
            Some(tag) => tag.into(),
            None => self.cbor.i32()?,
        };
        self.fields.is_input_optional = key < 0;
        self.fields.input_tag = key.max(-1 - key) as u32;
        if self.fields.input_tag < min_tag {
            let type_name = self.fields.type_name;
            return Err(DecodeError::from_cause(format_args!(
                "the tags of {type_name} do not ascend"
            )));
        }
        Ok(())
    }

    /// Skips or refuses the fields of the input below `end_tag`, which the type does not declare.
    #[cold]
    fn skip_unknown_fields(&mut self, end_tag: u32) -> Result<()> {
        while self.fields.input_tag < end_tag {
            let Fields { type_name, input_tag: tag, is_input_optional, .. } = self.fields;
            if !is_input_optional || self.input == Input::Record {
                return Err(DecodeErrorKind::UnknownField { type_name, tag }.into());
            }
            self.cbor.skip()?;
            self.read_key(tag + 1)?;
        }
        Ok(())
    }

    /// Selects the source of the declared field `tag`.
    #[inline]
    fn begin_field(&mut self, tag: u32) -> Result<()> {
        if self.fields.input_tag < tag {
            self.skip_unknown_fields(tag)?;
        }
        self.fields.declared_tag = tag;
        self.source = if self.fields.input_tag == tag { Source::Item } else { Source::Zero };
        Ok(())
    }

    /// Moves past the declared field that was decoded last, if any. Returns the next tag.
    #[inline]
    fn end_field(&mut self) -> Result<u32> {
        let next_tag = self.fields.declared_tag.wrapping_add(1);
        if self.fields.input_tag == self.fields.declared_tag {
            self.read_key(next_tag)?;
        }
        Ok(next_tag)
    }

    fn begin_next_field(&mut self) -> Result<()> {
        let tag = self.end_field()?;
        self.begin_field(tag)
    }

    /// Returns the position in the enclosing struct.
    fn begin_struct(&mut self, type_name: &'static str) -> Result<Fields> {
        let unread_count = self.read_map_length()?;
        // With both tags at `END_TAG`, `end_field` reads the first key and returns tag 0.
        let fields = Fields {
            type_name,
            unread_count,
            input_tag: END_TAG,
            is_input_optional: false,
            declared_tag: END_TAG,
        };
        Ok(std::mem::replace(&mut self.fields, fields))
    }

    fn end_struct(&mut self, outer_fields: Fields) -> Result<()> {
        self.end_field()?;
        self.begin_field(END_TAG)?;
        self.fields = outer_fields;
        Ok(())
    }

    #[inline]
    fn visit_struct<V: Visitor<'de>>(
        &mut self,
        type_name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        let outer_fields = self.begin_struct(type_name)?;
        let value = visitor.visit_seq(FieldAccess(self))?;
        self.end_struct(outer_fields)?;
        Ok(value)
    }

    #[inline]
    fn count_list_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.list_bytes = self.list_bytes.saturating_add(byte_count);
        if self.list_bytes > self.max_list_bytes {
            return Err(DecodeErrorKind::TooLarge { max_bytes: self.max_list_bytes }.into());
        }
        Ok(())
    }
}

macro_rules! deserialize_scalars {
    ($($($method:ident)* => $visit:ident($read:ident),)*) => {$($(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.$read()?)
        }
    )*)*};
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = DecodeError;

    deserialize_scalars! {
        deserialize_bool => visit_bool(read_bool),
        deserialize_u16 deserialize_u32 deserialize_u64 => visit_u64(read_unsigned),
        deserialize_u128 => visit_u128(read_u128),
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 => visit_i64(read_signed),
        deserialize_f32 deserialize_f64 => visit_f64(read_float),
        deserialize_char => visit_char(read_char),
        deserialize_str deserialize_string => visit_borrowed_str(read_text),
        deserialize_bytes deserialize_byte_buf => visit_borrowed_bytes(read_bytes),
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(DecodeError::from_cause("untagged and flattened types have no encoding"))
    }

    #[inline]
    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.source {
            Source::Byte(byte) => visitor.visit_u8(byte),
            Source::Item | Source::Zero => self.deserialize_u64(visitor),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.read_option_header()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_item(minicbor::Decoder::skip)?;
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        de::VariantAccess::unit_variant(VariantAccess { decoder: self, name, tag: 0 })?;
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        let outer_fallback = self.fallback_variant;
        match *name.as_bytes() {
            [REQUIRED | OPTIONAL, tag] => self.begin_field(tag.into())?,
            [FALLBACK_VARIANT, tag] => self.fallback_variant = Some(tag),
            _ => {}
        }
        let value = visitor.visit_newtype_struct(&mut *self);
        self.fallback_variant = outer_fallback;
        value
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let elements = self.read_array_header(0)?;
        visitor.visit_seq(ElementAccess::<true> { decoder: self, elements })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        let elements = self.read_array_header(length)?;
        if elements.count != length {
            return Err(de::Error::invalid_length(elements.count, &visitor));
        }
        visitor.visit_seq(ElementAccess::<false> { decoder: self, elements })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let elements =
            Elements { source: Source::Item, count: self.read_map_length()?, bytes: &[] };
        visitor.visit_map(ElementAccess::<true> { decoder: self, elements })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.visit_struct(name, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.visit_struct(name, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let tag = self.read_variant_tag(name, variants.len())?;
        let name = variants.get(tag as usize).unwrap_or(&name);
        visitor.visit_enum(VariantAccess { decoder: self, name, tag })
    }
}

struct FieldAccess<'a, 'de>(&'a mut Decoder<'de>);

impl<'de> de::SeqAccess<'de> for FieldAccess<'_, 'de> {
    type Error = DecodeError;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.0.begin_next_field()?;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

/// The remaining elements of a sequence, tuple or map.
struct Elements<'de> {
    count: usize,
    /// The elements, if they are a byte string.
    bytes: &'de [u8],
    /// The source of the elements otherwise.
    source: Source,
}

/// `IS_ON_HEAP` is false for a tuple, whose memory is part of its container.
struct ElementAccess<'a, 'de, const IS_ON_HEAP: bool> {
    decoder: &'a mut Decoder<'de>,
    elements: Elements<'de>,
}

impl<'de, const IS_ON_HEAP: bool> de::SeqAccess<'de> for ElementAccess<'_, 'de, IS_ON_HEAP> {
    type Error = DecodeError;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        if self.elements.count == 0 {
            return Ok(None);
        }
        self.elements.count -= 1;
        if IS_ON_HEAP {
            self.decoder.count_list_bytes(size_of::<T::Value>())?;
        }
        let byte = self.elements.bytes.split_off_first();
        self.decoder.source = byte.map_or(self.elements.source, |&byte| Source::Byte(byte));
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.elements.count)
    }
}

impl<'de> de::MapAccess<'de> for ElementAccess<'_, 'de, true> {
    type Error = DecodeError;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        self.decoder.count_list_bytes(size_of::<T::Value>())?;
        self.decoder.source = Source::Item;
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.elements.count)
    }
}

struct VariantAccess<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    name: &'static str,
    tag: u32,
}

impl<'de> de::EnumAccess<'de> for VariantAccess<'_, 'de> {
    type Error = DecodeError;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        seed.deserialize(self.tag.into_deserializer()).map(|variant| (variant, self))
    }
}

impl<'de> de::VariantAccess<'de> for VariantAccess<'_, 'de> {
    type Error = DecodeError;

    /// A later release may have given the variant fields.
    fn unit_variant(self) -> Result<()> {
        if self.decoder.source == Source::Zero {
            return Ok(());
        }
        let outer_fields = self.decoder.begin_struct(self.name)?;
        self.decoder.end_struct(outer_fields)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.decoder)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.decoder.visit_struct(self.name, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.decoder.visit_struct(self.name, visitor)
    }
}
