//! The encoding of topologies and messages: `version (1) | CRC-32C (4) | postcard value`.

use bytes::Bytes;
use lazypage_core::version2::{Layout, with_layout};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Topology};

pub(crate) const FORMAT_VERSION: u8 = 4;

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    frame_payload(&postcard::to_stdvec(value).expect("the value has a postcard encoding"))
}

/// From version 3 on, the checksum covers the version.
fn compute_checksum(version: u8, payload: &[u8]) -> [u8; 4] {
    let seed = if version < 3 { 0 } else { crc32c::crc32c(&[version]) };
    crc32c::crc32c_append(seed, payload).to_le_bytes()
}

fn frame_payload(payload: &[u8]) -> Bytes {
    [&[FORMAT_VERSION][..], &compute_checksum(FORMAT_VERSION, payload), payload].concat().into()
}

pub(crate) fn decode_value<T: DeserializeOwned>(data: &[u8]) -> Result<T, Error> {
    match data.split_first_chunk::<5>() {
        Some(([version, checksum @ ..], payload))
            if compute_checksum(*version, payload) == *checksum =>
        {
            let value = match *version {
                FORMAT_VERSION => postcard::from_bytes(payload),
                // Only topologies were stored. Version 2 appends `cluster_id`, and 0 encodes `None`.
                1 => with_layout(Layout::Version2, || {
                    postcard::from_bytes(&[payload, &[0]].concat())
                }),
                2 | 3 => {
                    with_layout(Layout::from_version(*version), || postcard::from_bytes(payload))
                }
                _ => {
                    return Err(Error::Refused(format!(
                        "placement data has format version {version}; expected {FORMAT_VERSION}"
                    )));
                }
            };
            value.map_err(|error| Error::Refused(error.to_string()))
        }
        _ => Err(Error::Refused("placement data is truncated or fails its checksum".into())),
    }
}

/// Decodes a stored topology, and derives what an earlier release recorded elsewhere.
pub(crate) fn decode_topology(data: &[u8]) -> Result<Topology, Error> {
    let mut topology: Topology = decode_value(data)?;
    if data[0] < 3 {
        topology.admits_disks_without_id = topology.cluster_id.is_none();
        topology.confirm_addresses();
        for id in topology.recent_change_ids.iter_ids() {
            topology.storage.start_ids.insert_id(*id, ());
        }
    }
    Ok(topology)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Change;
    use crate::protocol::{Operation, Reply, Request};

    #[test]
    fn topology_of_version_1_has_no_cluster_id() {
        let payload = [7, 0, 0, 0, 1, 1, b'a', 1, 9];
        let data = [&[1][..], &crc32c::crc32c(&payload).to_le_bytes(), &payload].concat();
        let mut expected =
            Topology { version: 7, revoked_devices: ["a".to_owned()].into(), ..Default::default() };
        expected.recent_change_ids.insert_id(9, ());
        assert_eq!(decode_value(&data), Ok(expected));
    }

    proptest! {
        #[test]
        fn request_round_trips_and_a_mutation_with_a_valid_checksum_is_decoded_or_refused(
            topology_version: u64, device: String, index: prop::sample::Index, value: u8,
        ) {
            let operation = Operation::Change(topology_version, Change::RevokeDevice(device));
            let data = encode_value(&Request { topology_version, operation });
            prop_assert_eq!(&encode_value(&decode_value::<Request>(&data)?), &data);
            let mut payload = data[5..].to_vec();
            *index.get_mut(&mut payload) = value;
            let data = frame_payload(&payload);
            for error in [decode_value::<Request>(&data).err(), decode_value::<Reply>(&data).err()] {
                prop_assert!(matches!(error, None | Some(Error::Refused(_))));
            }
        }

        #[test]
        fn topology_round_trips_and_mutations_are_refused(
            version: u64, revoked_devices: std::collections::BTreeSet<String>,
            index: prop::sample::Index, bit in 0..8u8, arbitrary: Vec<u8>,
        ) {
            let topology = Topology { version, revoked_devices, ..Default::default() };
            let mut data = encode_value(&topology).to_vec();
            prop_assert_eq!(decode_value(&data), Ok(topology));
            *index.get_mut(&mut data) ^= 1 << bit;
            prop_assert!(decode_value::<Topology>(&data).is_err());
            prop_assert!(decode_value::<Topology>(&arbitrary).is_err());
        }
    }
}
