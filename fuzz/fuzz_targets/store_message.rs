//! The store's requests and replies: both round-trip, and a byte range resolves within its object.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/store/src/membership.rs"]
mod membership;
#[allow(dead_code)]
#[path = "../../crates/store/src/protocol.rs"]
mod protocol;

use bytes::Bytes;
use lazypage_fuzz::serialize_value;
use lazypage_store::StoreAddress;
use protocol::{Reply, Request, decode_message, encode_message};
use serde::{Serialize, de::DeserializeOwned};

/// Returns the message in `input`, if it is valid.
fn check_round_trip<T: DeserializeOwned + Serialize>(input: &Bytes) -> Option<T> {
    let (message, payload) = decode_message::<T>(input).ok()?;
    let decoded = decode_message::<T>(&encode_message(&message, [&payload])).unwrap();
    assert_eq!(serialize_value(&decoded), serialize_value(&(&message, payload)));
    Some(message)
}

libfuzzer_sys::fuzz_target!(|input: (u64, &[u8])| {
    let (object_size, message) = (input.0, Bytes::copy_from_slice(input.1));
    check_round_trip::<(Option<[u8; 16]>, String, Reply)>(&message);
    let request = check_round_trip::<(Option<[u8; 16]>, Request)>(&message);
    if let Some((_, Request::Get { range, .. })) = request {
        let range = range.resolve_range(object_size);
        assert!(range.start <= range.end && range.end <= object_size);
    }
});
