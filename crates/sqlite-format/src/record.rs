//! Decodes the varints and records of SQLite's file format.

use lazypage_core::script::Value;

/// Returns the leading varint of `bytes`, and the rest.
pub(crate) fn split_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for (position, &byte) in bytes.iter().enumerate() {
        if position == 8 {
            return Some((value << 8 | u64::from(byte), &bytes[9..]));
        }
        value = value << 7 | u64::from(byte & 0x7F);
        if byte < 0x80 {
            return Some((value, &bytes[position + 1..]));
        }
    }
    None
}

/// Returns the leading fields of `record`, up to the first that is cut off or malformed.
pub fn decode_record(record: &[u8], decode_text: impl Fn(&[u8]) -> Option<String>) -> Vec<Value> {
    let fields = iterate_fields(record, |text| decode_text(text).map(Value::Text));
    fields.into_iter().flatten().map_while(|field| field).collect()
}

/// Returns `None` for a malformed header. The first field that is `None` is cut off or malformed,
/// and the caller must stop there.
pub(crate) fn iterate_fields(
    record: &[u8],
    decode_text: impl Fn(&[u8]) -> Option<Value>,
) -> Option<impl Iterator<Item = Option<Value>>> {
    let (header_size, rest) = split_varint(record)?;
    let remaining_size =
        usize::try_from(header_size).ok()?.checked_sub(record.len() - rest.len())?;
    let (mut header, mut body) = rest.split_at_checked(remaining_size)?;
    let mut decode_field = move |header: &mut &[u8]| {
        let (serial_type, bytes);
        (serial_type, *header) = split_varint(header)?;
        let size = match serial_type {
            0 | 8 | 9 => 0,
            1..=4 => serial_type,
            5 => 6,
            6 | 7 => 8,
            _ => serial_type.checked_sub(12)? / 2,
        };
        (bytes, body) = body.split_at_checked(usize::try_from(size).ok()?)?;
        let read_integer = || {
            let sign = i64::from(bytes[0] as i8);
            bytes[1..].iter().fold(sign, |integer, &byte| integer << 8 | i64::from(byte))
        };
        Some(match serial_type {
            0 => Value::Null,
            1..=6 => Value::Integer(read_integer()),
            7 => Value::Real(f64::from_bits(read_integer() as u64)),
            8 | 9 => Value::Integer(serial_type as i64 - 8),
            _ if serial_type % 2 == 0 => Value::Blob(bytes.to_vec()),
            _ => decode_text(bytes)?,
        })
    };
    Some(std::iter::from_fn(move || (!header.is_empty()).then(|| decode_field(&mut header))))
}
