use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

/// Datagrams with distinct ids, and a first byte that is valid in QUIC.
fn generate_flight(max_count: usize) -> impl Strategy<Value = Vec<Bytes>> {
    let contents = prop::collection::vec(prop::collection::vec(any::<u8>(), 0..300), 1..=max_count);
    contents.prop_map(|contents| {
        let build_datagram = |(index, content): (usize, Vec<u8>)| {
            [&[0x40], &content[..], &[7, 7, index as u8]].concat()
        };
        contents.into_iter().enumerate().map(build_datagram).map(Bytes::from).collect()
    })
}

fn encode_flight(flight: &[Bytes]) -> Vec<Bytes> {
    [flight, &encode_parity(flight)].concat()
}

/// Returns the distinct datagrams that the receiver passes to QUIC, ordered by id.
fn decode_flight(arrivals: &[Bytes]) -> Vec<Bytes> {
    let mut decoder = ParityDecoder::default();
    let mut delivered = Vec::new();
    for datagram in arrivals {
        if is_parity(datagram) {
            delivered.extend(decoder.recover_datagrams(datagram));
        } else {
            decoder.add_datagram(datagram);
            delivered.push(datagram.clone());
        }
    }
    delivered.sort_by_key(|datagram| get_source_id(datagram));
    delivered.dedup();
    delivered
}

proptest! {
    #[test]
    fn recovers_as_many_losses_as_there_are_rows(
        flight in generate_flight(MAX_FLIGHT_DATAGRAMS),
        losses: [Index; 4],
    ) {
        let block_count = flight.len().div_ceil(MAX_BLOCK_SOURCES);
        let loss_count = usize::from(get_row_count(flight.len() / block_count));
        let mut arrivals = encode_flight(&flight);
        for loss in &losses[..loss_count] {
            arrivals.remove(loss.index(arrivals.len()));
        }
        prop_assert_eq!(decode_flight(&arrivals), flight);
    }

    #[test]
    fn excess_loss_recovers_nothing(flight in generate_flight(MAX_BLOCK_SOURCES)) {
        let loss_count = usize::from(get_row_count(flight.len())) + 1;
        let delivered = decode_flight(&encode_flight(&flight)[loss_count..]);
        prop_assert_eq!(&delivered[..], flight.get(loss_count..).unwrap_or_default());
    }

    #[test]
    fn mutated_parity_does_not_prevent_a_later_recovery(
        flight in generate_flight(8),
        mutations: [(Index, u8); 3],
        length: Index,
        arbitrary_bytes: Vec<u8>,
    ) {
        let mut decoder = ParityDecoder::default();
        flight.iter().skip(2).for_each(|datagram| decoder.add_datagram(datagram));
        for row_index in 0..2 {
            let mut parity = encode_row(&flight, row_index).to_vec();
            for (position, value) in &mutations {
                *position.get_mut(&mut parity) = *value;
            }
            decoder.recover_datagrams(&parity);
            decoder.recover_datagrams(&parity[..length.index(parity.len())]);
        }
        decoder.recover_datagrams(&arbitrary_bytes);

        let next_flight = [Bytes::from("@first datagram"), Bytes::from("@second")];
        decoder.add_datagram(&next_flight[1]);
        prop_assert_eq!(decoder.recover_datagrams(&encode_row(&next_flight, 0)), &next_flight[..1]);
    }
}
