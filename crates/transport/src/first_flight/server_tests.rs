use std::time::Duration;

use proptest::prelude::*;
use rustls::sign::SingleCertAndKey;

use super::*;
use crate::first_flight::{ServerKey, create_offer};
use crate::keys::{DEVICE_SERVER_FILE, generate_keys, load_certified_key};

fn create_server() -> (ServerCrypto, ServerKey) {
    let key_directory = tempfile::tempdir().unwrap();
    generate_keys(key_directory.path()).unwrap();
    let path = key_directory.path().join(DEVICE_SERVER_FILE);
    let resolver = SingleCertAndKey::from(load_certified_key(&path, &path).unwrap());
    let tls_config = crate::server::build_tls_config(resolver).unwrap();
    let keys = Arc::<FirstFlightKeys>::default();
    keys.rotate_keys();
    let key = keys.get_advertised_key().unwrap();
    (ServerCrypto::new(tls_config, keys).unwrap(), key)
}

#[test]
fn offer_is_accepted_once_and_only_with_a_known_key_of_the_right_age() {
    let (server, key) = create_server();
    let (secret, offer) = create_offer(key).unwrap();
    let copy = Offer { ciphertext: offer.ciphertext.clone(), ..offer };
    assert_eq!(server.accept_offer(offer), Some(secret));
    assert_eq!(server.accept_offer(copy), None);
    for invalid_key in [ServerKey { age_ms: 3_600_000, ..key }, create_server().1] {
        assert_eq!(server.accept_offer(create_offer(invalid_key).unwrap().1), None);
    }
}

#[test]
fn zero_rtt_keys_differ_for_another_client_hello_with_the_same_offer() {
    let (server, key) = create_server();
    let tls_config = server.tls_config.as_ref().clone();
    let offer = create_offer(key).unwrap().1;
    let parameters = TransportParameters::read(quinn_proto::Side::Server, &mut &[][..]).unwrap();
    let create_client_hello = || {
        let roots = Arc::new(rustls::RootCertStore::empty());
        let config =
            rustls::ClientConfig::builder_with_provider(tls_config.crypto_provider().clone())
                .with_protocol_versions(&[&rustls::version::TLS13]);
        let config = config.unwrap().with_root_certificates(roots).with_no_client_auth();
        let (name, encoded) =
            ("name".try_into().unwrap(), encode_parameters(&parameters, Some(&offer)));
        let mut client_hello = Vec::new();
        let client = quic::ClientConnection::new(config.into(), Version::V1, name, encoded);
        client.unwrap().write_hs(&mut client_hello);
        client_hello
    };
    // Each call is another node, which has not seen the offer.
    let encrypt_packet = |client_hello: &[u8]| {
        let node = Arc::new(ServerCrypto::new(tls_config.clone(), server.keys.clone()).unwrap());
        let mut session = crypto::ServerConfig::start_session(node, 1, &parameters);
        for chunk in client_hello.chunks(100) {
            session.read_handshake(chunk).unwrap();
        }
        let mut packet = [0; 32];
        session.early_crypto().unwrap().1.encrypt(0, &mut packet, 0);
        packet
    };
    let client_hello = create_client_hello();
    assert_eq!(encrypt_packet(&client_hello), encrypt_packet(&client_hello));
    assert_ne!(encrypt_packet(&client_hello), encrypt_packet(&create_client_hello()));
}

#[test]
fn flight_is_remembered_while_it_is_fresh_and_a_full_set_refuses() {
    let start_time = Instant::now();
    let get_time = |seconds| start_time + Duration::from_secs(seconds);
    let mut flights = AcceptedFlights::new(start_time);
    assert!(flights.insert_flight(0, get_time(60)));
    assert!((60..=120).all(|seconds| !flights.insert_flight(0, get_time(seconds))));
    assert!((1..=MAX_FLIGHTS_PER_PERIOD as u64).all(|id| flights.insert_flight(id, get_time(120))));
    assert!(!flights.insert_flight(u64::MAX, get_time(120)));
    assert!(flights.insert_flight(u64::MAX, get_time(122)));
    assert!(!flights.insert_flight(1, get_time(122)));
}

proptest! {
    #[test]
    fn arbitrary_client_hello_has_no_offer(body in prop::collection::vec(0..4u8, 0..200)) {
        prop_assert!(find_transport_parameters(&body).is_none());
        prop_assert!(decode_parameter::<Offer>(&body).is_none());
    }
}
