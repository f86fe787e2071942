//! Lets a caller encode a large sequence field of a struct one element at a time.

use crate::encoder::write_item;

/// Adds the field `tag`, a sequence of `element_count` structs, to the encoded struct `record`.
/// Returns the parts that precede and follow the encodings of the elements.
///
/// # Panics
///
/// If `record` is not the encoding of a struct that has the field `tag` with its zero value.
pub fn splice_sequence_field(
    mut record: Vec<u8>,
    tag: u32,
    element_count: usize,
) -> (Vec<u8>, Vec<u8>) {
    if element_count == 0 {
        return (record, Vec::new());
    }
    let (fields_offset, field_offset) =
        locate_absent_field(&record, tag).expect("the record is a struct without that field");
    let suffix = record.split_off(field_offset);
    // The encoder sizes the header for all fields, and its last byte counts those that are present.
    record[fields_offset - 1] += 1;
    write_item(&mut record, |cbor| cbor.u32(tag)?.array(element_count as u64));
    (record, suffix)
}

/// Returns the offset of the first field, and the offset at which the field `tag` belongs.
fn locate_absent_field(record: &[u8], tag: u32) -> Option<(usize, usize)> {
    let mut decoder = minicbor::Decoder::new(record);
    let field_count = decoder.map().ok()??;
    let fields_offset = decoder.position();
    for _ in 0..field_count {
        let (key_offset, key) = (decoder.position(), decoder.i64().ok()?);
        let field_tag = if key < 0 { -1 - key } else { key };
        if field_tag >= tag.into() {
            return (field_tag > tag.into()).then_some((fields_offset, key_offset));
        }
        decoder.skip().ok()?;
    }
    Some((fields_offset, decoder.position()))
}
