//! QUIC parity: arbitrary datagrams do not panic, and lost datagrams of a flight are recovered.
#![no_main]

#[path = "../../crates/transport/src/quic/galois.rs"]
mod galois;
#[allow(dead_code)]
#[path = "../../crates/transport/src/quic/parity.rs"]
mod parity;

use bytes::Bytes;
use parity::{MAX_FLIGHT_DATAGRAMS, ParityDecoder, encode_parity, is_parity};

/// Returns the datagrams that a receiver passes to QUIC.
fn decode_datagrams<'a>(datagrams: impl Iterator<Item = &'a [u8]>) -> Vec<Bytes> {
    let (mut decoder, mut delivered) = (ParityDecoder::default(), Vec::new());
    for datagram in datagrams {
        if is_parity(datagram) {
            delivered.extend(decoder.recover_datagrams(datagram));
        } else {
            decoder.add_datagram(datagram);
            delivered.push(Bytes::copy_from_slice(datagram));
        }
    }
    delivered
}

libfuzzer_sys::fuzz_target!(|input: ([u8; 2], Vec<&[u8]>)| {
    let (loss_indexes, datagrams) = input;
    decode_datagrams(datagrams.iter().copied());

    // A valid QUIC first byte, and a distinct id in the last three bytes.
    let build_datagram = |(content, index): (&&[u8], u8)| {
        Bytes::from([&[0x40], &content[..content.len().min(1196)], &[0, 0, index]].concat())
    };
    let flight: Vec<_> =
        datagrams.iter().zip(0..MAX_FLIGHT_DATAGRAMS as u8).map(build_datagram).collect();
    let mut received = [&flight[..], &encode_parity(&flight)].concat();
    // A flight of one or two datagrams has one parity row, and a longer one has at least two.
    for index in loss_indexes.into_iter().take(flight.len().div_ceil(2)) {
        received.remove(usize::from(index) % received.len());
    }
    let mut delivered = decode_datagrams(received.iter().map(|datagram| &datagram[..]));
    delivered.sort_by_key(|datagram| datagram.last().copied());
    assert_eq!(delivered, flight);
});
