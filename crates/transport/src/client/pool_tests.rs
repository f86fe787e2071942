use super::*;
use crate::keys::{generate_keys, read_device_roots};

#[tokio::test]
async fn hint_to_a_node_that_lost_a_race_does_not_outlive_the_suspicion() {
    let key_directory = tempfile::tempdir().unwrap();
    generate_keys(key_directory.path()).unwrap();
    let config = ClientConfig {
        endpoints: vec!["127.0.0.1:1".into(), "127.0.0.1:2".into()],
        ca: read_device_roots(key_directory.path()).unwrap(),
        ..ClientConfig::default()
    };
    let pool =
        ConnectionPool::new(&config, TransportOptions::default(), Handle::current()).unwrap();
    let pool = Arc::new(pool);
    let [loser, winner] = [0, 1].map(|endpoint_index| Target { endpoint_index, is_https: false });
    pool.record_routing_hint(winner, "jobs", &config.endpoints[0]);
    assert_eq!(pool.order_targets(Some("jobs"), false)[0], loser);
    // The winner has forwarded the call to the loser, which was only slow.
    pool.record_answer(Some("jobs"), winner, Some(0), &[loser, winner]);
    pool.state.lock().suspicion_times.clear();
    assert_eq!(pool.order_targets(Some("jobs"), false)[0], loser);
    pool.record_answer(Some("jobs"), winner, None, &[loser, winner]);
    pool.state.lock().suspicion_times.clear();
    assert_eq!(pool.order_targets(Some("jobs"), false)[0], winner);
}
