//! The encoding, and what each release does with the values of another.

use std::{collections::BTreeMap, fmt::Debug, time::Duration};

use lazypage_format::{
    DecodeErrorKind, FallbackVariant, Input, Optional, Required, encode_value,
    legacy::{Layout, Schema},
    splice_sequence_field,
};
use proptest::prelude::*;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Encodes `value`, and decodes it as `T`.
fn convert_value<T: DeserializeOwned>(
    input: Input,
    value: &impl Serialize,
) -> Result<T, DecodeErrorKind> {
    input.decode_value(&encode_value(value)).map_err(|error| error.get_kind().clone())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Old {
    name: String,
    #[serde(with = "FallbackVariant::<1>")]
    kind: OldKind,
    other_kind: OldKind,
    #[serde(with = "Required::<30>")]
    count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum OldKind {
    #[default]
    First,
    Second,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct New {
    name: String,
    kind: NewKind,
    other_kind: NewKind,
    required: [u8; 2],
    #[serde(with = "Optional::<9>")]
    optional: Vec<(String, Option<f64>)>,
    #[serde(with = "Required::<30>")]
    count: u64,
    last: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum NewKind {
    #[default]
    First,
    Second {
        required: bool,
        #[serde(with = "Optional::<1>")]
        optional: bool,
    },
    Third,
}

#[test]
fn encoding_is_cbor_with_numbered_fields() {
    let value = New {
        name: "a".into(),
        kind: NewKind::Third,
        other_kind: NewKind::Second { required: false, optional: true },
        required: [7, 200],
        count: 300,
        ..New::default()
    };
    // {0: "a", 1: 2, 2: {1: {-2: true}}, 3: h'07c8', 30: 300}
    let expected =
        b"\xa5\x00\x61a\x01\x02\x02\xa1\x01\xa1\x21\xf5\x03\x42\x07\xc8\x18\x1e\x19\x01\x2c";
    assert_eq!(encode_value(&value), expected);
}

#[test]
fn new_fields_with_zero_values_do_not_change_the_encoding() {
    let old = Old { name: "a".into(), other_kind: OldKind::Second, count: 5, ..Old::default() };
    let other_kind = NewKind::Second { required: false, optional: false };
    let new = New { name: "a".into(), other_kind, count: 5, ..New::default() };
    assert_eq!(encode_value(&old), encode_value(&new));
    assert_eq!(convert_value(Input::Record, &old), Ok(new));
}

#[test]
fn unknown_optional_field_is_skipped_only_in_a_message() {
    let new = vec![New { optional: vec![("b".into(), Some(0.5))], count: 5, ..New::default() }; 2];
    assert_eq!(
        convert_value(Input::Message, &new),
        Ok(vec![Old { count: 5, ..Old::default() }; 2])
    );
    let expected = DecodeErrorKind::UnknownField { type_name: "Old", tag: 9 };
    assert_eq!(convert_value::<Vec<Old>>(Input::Record, &new), Err(expected));
    assert_eq!(convert_value(Input::Record, &new), Ok(new));

    let variant = NewKind::Second { required: false, optional: true };
    assert_eq!(convert_value(Input::Message, &variant), Ok(OldKind::Second));
    let expected = DecodeErrorKind::UnknownField { type_name: "Second", tag: 1 };
    assert_eq!(convert_value::<OldKind>(Input::Record, &variant), Err(expected));
}

#[test]
fn unknown_required_field_or_variant_is_refused() {
    use DecodeErrorKind::{UnknownField, UnknownVariant};
    let kind = NewKind::Second { required: true, optional: false };
    let cases = [
        (New { required: [0, 1], ..New::default() }, UnknownField { type_name: "Old", tag: 3 }),
        (New { last: true, ..New::default() }, UnknownField { type_name: "Old", tag: 31 }),
        (New { kind, ..New::default() }, UnknownField { type_name: "Second", tag: 0 }),
        (
            New { other_kind: NewKind::Third, ..New::default() },
            UnknownVariant { type_name: "OldKind", tag: 2 },
        ),
    ];
    for (value, expected) in cases {
        for input in [Input::Message, Input::Record] {
            assert_eq!(convert_value::<Old>(input, &value), Err(expected.clone()));
        }
    }
}

#[test]
fn fallback_variant_applies_only_in_a_message() {
    let new = New { kind: NewKind::Third, ..New::default() };
    assert_eq!(convert_value::<Old>(Input::Message, &new).unwrap().kind, OldKind::Second);
    let expected = DecodeErrorKind::UnknownVariant { type_name: "OldKind", tag: 2 };
    assert_eq!(convert_value::<Old>(Input::Record, &new), Err(expected));
}

#[test]
fn retired_field_is_ignored_and_not_written() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pair<T>(T, u8);

    assert_eq!(convert_value(Input::Record, &Pair(vec![Old::default()], 1)), Ok(Pair((), 1)));
    assert_eq!(encode_value(&Pair((), 1)), b"\xa1\x01\x01");
}

#[test]
fn malformed_input_is_refused() {
    let inputs: [(&str, &[u8]); 6] = [
        ("repeated tag", b"\xa2\x01\x01\x01\x01"),
        ("descending tags", b"\xa2\x02\x01\x01\x01"),
        ("indefinite length", b"\xbf\xff"),
        ("length above the input", b"\xba\xff\xff\xff\xff"),
        ("trailing byte", b"\xa0\x00"),
        ("number above u32::MAX", b"\xa1\x18\x1e\x1b\x01\0\0\0\0\0\0\0"),
    ];
    for (name, input) in inputs {
        let error = Input::Message.decode_value::<Old>(input).expect_err(name);
        assert!(matches!(error.get_kind(), DecodeErrorKind::Malformed(_)), "{name}: {error}");
    }
}

#[test]
fn list_of_empty_structs_cannot_exhaust_memory() {
    #[derive(Debug, Deserialize)]
    struct Large {
        _values: Option<[[u64; 32]; 32]>,
    }

    let error = convert_value::<Vec<Large>>(Input::Message, &vec![(); 1 << 20]).unwrap_err();
    assert!(matches!(error, DecodeErrorKind::TooLarge { .. }), "{error}");
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Shapes {
    scalars: (bool, u8, u64, i64, u128, String),
    bytes: (Vec<u8>, [u8; 3], Vec<[u8; 1]>),
    mixed: (u8, u8, Vec<u8>, u8),
    options: Vec<Option<u8>>,
    map: BTreeMap<u8, Result<u8, ()>>,
    duration: Duration,
}

const SHAPES: Schema = {
    use Schema::*;
    Struct(&[
        Tuple(&[Bool, U8, Unsigned, Signed, U128, Text]),
        Tuple(&[Bytes, FixedBytes(3), List(&FixedBytes(1))]),
        Tuple(&[U8, U8, Bytes, U8]),
        List(&Nullable(&U8)),
        Since3(&Map(&U8, &Enum(&[U8, Unit]))),
        Struct(&[Unsigned; 2]),
    ])
};

prop_compose! {
    fn generate_shapes()(
        scalars: (bool, u8, u64, i64, u128, String),
        bytes: (Vec<u8>, [u8; 3], Vec<[u8; 1]>),
        mixed: (u8, u8, Vec<u8>, u8),
        options: Vec<Option<u8>>,
        map: BTreeMap<u8, Result<u8, ()>>,
        duration: Duration,
    ) -> Shapes {
        Shapes { scalars, bytes, mixed, options, map, duration }
    }
}

fn check_round_trip<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
    let bytes = encode_value(&value);
    let mut decoder = minicbor::Decoder::new(&bytes);
    decoder.skip().unwrap();
    assert_eq!(decoder.position(), bytes.len(), "the encoding is one CBOR item");
    assert_eq!(Input::Record.decode_value(&bytes), Ok(value));
}

#[test]
fn values_near_zero_round_trip() {
    check_round_trip(vec![None, Some(None), Some(Some(0u8))]);
    check_round_trip(vec![Ok(None), Ok(Some(())), Err(vec![0u8]), Err(Vec::new())]);
    check_round_trip(vec![Ok([0u8; 30]), Err((0u8, String::new(), 0u128, '\0'))]);
    let negative_zero = convert_value::<Result<f64, ()>>(Input::Record, &Ok::<_, ()>(-0.0));
    assert!(negative_zero.unwrap().unwrap().is_sign_negative());
}

proptest! {
    #[test]
    fn value_round_trips(value in generate_shapes()) {
        check_round_trip(value);
    }

    #[test]
    fn positional_layouts_decode_as_the_same_value(mut value in generate_shapes()) {
        let version3 = postcard::to_stdvec(&value).unwrap();
        prop_assert_eq!(&Layout::Version3.decode_value::<Shapes>(&SHAPES, &version3)?, &value);
        value.map.clear();
        let Shapes { scalars, bytes, mixed, options, duration, .. } = &value;
        let version2 = postcard::to_stdvec(&(scalars, bytes, mixed, options, duration)).unwrap();
        prop_assert_eq!(Layout::Version2.decode_value::<Shapes>(&SHAPES, &version2)?, value);
    }

    #[test]
    fn truncated_value_is_refused_and_mutated_value_does_not_panic(
        value in generate_shapes(), index: prop::sample::Index, byte: u8,
    ) {
        let positional = postcard::to_stdvec(&value).unwrap();
        let encodings = [(Layout::Version3, positional), (Layout::Version4, encode_value(&value))];
        for (layout, mut bytes) in encodings {
            let index = index.index(bytes.len());
            prop_assert!(layout.decode_value::<Shapes>(&SHAPES, &bytes[..index]).is_err());
            bytes[index] = byte;
            if let Ok(mutated) = layout.decode_value::<Shapes>(&SHAPES, &bytes) {
                check_round_trip(mutated);
            }
        }
    }
}

#[derive(Clone, Serialize)]
struct Container {
    name: String,
    #[serde(with = "Optional::<3>")]
    first: u32,
    elements: Vec<(u32, String)>,
    #[serde(with = "Optional::<40>")]
    last: u64,
}

proptest! {
    #[test]
    fn a_spliced_sequence_has_the_encoding_of_the_whole_struct(
        name in "a?",
        first in 0..2_u32,
        elements in prop::collection::vec((0..300_u32, "b?"), 0..300),
        last in 0..2_u64,
    ) {
        let whole = Container { name, first, elements, last };
        let record = encode_value(&Container { elements: Vec::new(), ..whole.clone() });
        let (mut spliced, suffix) = splice_sequence_field(record, 4, whole.elements.len());
        spliced.extend(whole.elements.iter().flat_map(encode_value).chain(suffix));
        prop_assert_eq!(spliced, encode_value(&whole));
    }
}
