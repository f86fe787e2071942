//! Request envelopes: a decoded envelope round-trips.
#![no_main]

use lazypage_core::wire::{decode_envelope, encode_envelope};
use lazypage_fuzz::{build_wire_messages, serialize_value, unwrap_within_limits};

fn check_envelope(input: &[u8]) {
    if let Ok(envelope) = decode_envelope(input)
        && let Some(encoded) = unwrap_within_limits(encode_envelope(&envelope))
    {
        assert_eq!(
            serialize_value(&decode_envelope(&encoded).unwrap()),
            serialize_value(&envelope)
        );
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_envelope(input);
    for message in build_wire_messages(input) {
        // The prefix is the length of an empty token.
        check_envelope(&[&[0], &message[..]].concat());
    }
});
