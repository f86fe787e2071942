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

/// Returns the leading fields of `record`, up to the first that is cut off or malformed. Text is
/// read as UTF-8.
pub fn decode_record(record: &[u8], decode_text: impl Fn(&[u8]) -> Option<String>) -> Vec<Value> {
    let split_header = || {
        let (header_size, rest) = split_varint(record)?;
        let header_size = usize::try_from(header_size).ok()?;
        rest.split_at_checked(header_size.checked_sub(record.len() - rest.len())?)
    };
    let (mut header, mut body) = split_header().unwrap_or_default();
    let decode_field = || {
        let (serial_type, bytes);
        (serial_type, header) = split_varint(header)?;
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
            _ => Value::Text(decode_text(bytes)?),
        })
    };
    std::iter::from_fn(decode_field).collect()
}
