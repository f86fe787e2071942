//! The encoding of topologies and messages: `version (1) | CRC-32C (4) | tagged value`.

use bytes::Bytes;
use lazypage_core::format::legacy::{Layout, server::TOPOLOGY};
use lazypage_core::format::{self, DecodeError, Input};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cluster_version::FIRST_CLUSTER_VERSION;
use crate::{Error, Topology};

pub(crate) const FORMAT_VERSION: u8 = 4;

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    frame_payload(&format::encode_value(value))
}

/// From version 3 on, the checksum covers the version.
fn compute_checksum(version: u8, payload: &[u8]) -> [u8; 4] {
    let seed = if version < 3 { 0 } else { crc32c::crc32c(&[version]) };
    crc32c::crc32c_append(seed, payload).to_le_bytes()
}

fn frame_payload(payload: &[u8]) -> Bytes {
    [&[FORMAT_VERSION][..], &compute_checksum(FORMAT_VERSION, payload), payload].concat().into()
}

/// Returns the version and the verified payload of `data`.
fn split_payload(data: &[u8]) -> Result<(u8, &[u8]), Error> {
    match data.split_first_chunk::<5>() {
        Some((&[version, checksum @ ..], payload))
            if compute_checksum(version, payload) == checksum =>
        {
            Ok((version, payload))
        }
        _ => Err(Error::Refused("placement data is truncated or fails its checksum".into())),
    }
}

fn create_version_error(version: u8) -> Error {
    Error::Refused(format!(
        "placement data has format version {version}; expected {FORMAT_VERSION}"
    ))
}

fn convert_decode_error(cause: DecodeError) -> Error {
    Error::Refused(format!("cannot decode placement data: {cause}"))
}

/// Decodes a message.
pub(crate) fn decode_value<T: DeserializeOwned>(data: &[u8]) -> Result<T, Error> {
    match split_payload(data)? {
        (FORMAT_VERSION, payload) => {
            Input::Message.decode_value(payload).map_err(convert_decode_error)
        }
        (version, _) => Err(create_version_error(version)),
    }
}

/// Returns whether `data` is an intact topology whose version or tags this release does not know.
pub(crate) fn is_from_later_release(data: &[u8]) -> bool {
    split_payload(data).is_ok_and(|(version, _)| version >= FORMAT_VERSION)
        && decode_topology(data).is_err()
}

/// Decodes a stored topology, and derives what an earlier release recorded elsewhere.
pub(crate) fn decode_topology(data: &[u8]) -> Result<Topology, Error> {
    let (version, payload) = split_payload(data)?;
    let layout = Layout::from_version(version);
    let topology = match version {
        // Version 2 appends `cluster_id`, and 0 encodes `None`.
        1 => layout.decode_value(&TOPOLOGY, &[payload, &[0]].concat()),
        2..=FORMAT_VERSION => layout.decode_value(&TOPOLOGY, payload),
        _ => return Err(create_version_error(version)),
    };
    let mut topology: Topology = topology.map_err(convert_decode_error)?;
    if version < FORMAT_VERSION {
        topology.cluster_version = FIRST_CLUSTER_VERSION;
    }
    if version < 3 {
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
        expected.storage.start_ids.insert_id(9, ());
        expected.admits_disks_without_id = true;
        expected.cluster_version = FIRST_CLUSTER_VERSION;
        assert_eq!(decode_topology(&data), Ok(expected));
    }

    #[test]
    fn topology_file_of_a_later_release_stops_the_node_and_a_damaged_one_does_not() {
        #[derive(Serialize)]
        struct LaterTopology {
            #[serde(with = "format::Optional::<100>")]
            new_field: bool,
        }

        let build_topology =
            |cluster_version| encode_value(&Topology { cluster_version, ..Topology::default() });
        for (data, expected_cause) in [
            (build_topology(crate::MAX_CLUSTER_VERSION), None),
            (build_topology(99).slice(..6), None),
            (build_topology(99), Some("the cluster version is 99")),
            (encode_value(&LaterTopology { new_field: true }), Some("field 100 of Topology")),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, data).unwrap();
            match (
                crate::Directory::open(Some(file.path().into()), &[]).check_failure(),
                expected_cause,
            ) {
                (Ok(()), None) => {}
                (Err(error), Some(cause)) if error.to_string().contains(cause) => {}
                (result, _) => panic!("expected {expected_cause:?}, got {result:?}"),
            }
        }
    }

    proptest! {
        #[test]
        fn request_round_trips_and_a_mutation_with_a_valid_checksum_is_decoded_or_refused(
            topology_version: u64, device: String, index: prop::sample::Index, value: u8,
        ) {
            let operation = Operation::Change(topology_version, Change::RevokeDevice(device));
            let data = encode_value(&Request { topology_version, operation, max_cluster_version: 4 });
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
            prop_assert_eq!(decode_topology(&data), Ok(topology));
            *index.get_mut(&mut data) ^= 1 << bit;
            prop_assert!(decode_topology(&data).is_err());
            prop_assert!(decode_topology(&arbitrary).is_err());
        }
    }
}
