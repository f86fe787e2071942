//! The link model against the definitions in `workloads/FORMAT.md`.

use std::time::{Duration, Instant};

use lazypage_sim::link::{Direction, LinkModel, LinkProfile};

fn create_lossless_profile() -> LinkProfile {
    LinkProfile { loss_percent: 0.0, ..LinkProfile::create_bad() }
}

fn get_arrival_ms(model: &mut LinkModel, direction: Direction, now: Instant) -> Option<u128> {
    // 972 bytes of payload are 8,000 bits with headers.
    let delivery = model.offer_packet(direction, 972, now)?;
    Some((delivery.arrival_time - now + Duration::from_micros(1)).as_millis())
}

#[test]
fn adds_propagation_and_transmission_delay_per_direction() {
    let (mut model, now) = (LinkModel::new(create_lossless_profile(), 1), Instant::now());
    assert_eq!(get_arrival_ms(&mut model, Direction::Down, now), Some(158));
    assert_eq!(get_arrival_ms(&mut model, Direction::Down, now), Some(166));
    assert_eq!(get_arrival_ms(&mut model, Direction::Up, now), Some(181));
    assert_eq!(model.get_counters().down.byte_count, 2000);
}

#[test]
fn drops_packets_over_the_mtu_or_the_queue_bound() {
    let profile = LinkProfile { queue_ms: 84.0, ..create_lossless_profile() };
    let (mut model, now) = (LinkModel::new(profile, 1), Instant::now());
    assert!(model.offer_packet(Direction::Up, 1473, now).is_none());
    assert!(model.offer_packet(Direction::Up, 1472, now).is_some());
    let accepted = (0..20).filter_map(|_| get_arrival_ms(&mut model, Direction::Down, now));
    assert_eq!(accepted.count(), 11);
    assert_eq!(model.get_counters().down.overflow_packet_count, 9);
}

#[test]
fn matches_the_loss_rate_and_burst_length() {
    for loss_burst_packets in [1.0, 5.0] {
        let profile = LinkProfile { loss_percent: 2.0, loss_burst_packets, ..Default::default() };
        let (mut model, now) = (LinkModel::new(profile, 7), Instant::now());
        let losses: Vec<bool> =
            (0..1_000_000).map(|_| model.offer_packet(Direction::Up, 1, now).is_none()).collect();
        let loss_count = losses.iter().filter(|is_lost| **is_lost).count() as f64;
        let run_count = losses.windows(2).filter(|pair| !pair[0] && pair[1]).count() as f64;
        assert!((19_000.0..21_000.0).contains(&loss_count), "{loss_count}");
        assert!((loss_count / run_count / loss_burst_packets - 1.0).abs() < 0.05);
    }
}

#[test]
fn jitter_is_bounded_and_preserves_order() {
    let profile = LinkProfile { jitter_ms: 100.0, duplicate_percent: 50.0, ..Default::default() };
    let (mut model, start_time) = (LinkModel::new(profile, 1), Instant::now());
    let mut previous_time = start_time;
    let (mut max_delay, mut copy_count) = (Duration::ZERO, 0);
    for index in 0..1000 {
        let now = start_time + Duration::from_millis(10 * index);
        let delivery = model.offer_packet(Direction::Down, 1, now).unwrap();
        assert!(delivery.arrival_time >= previous_time);
        previous_time = delivery.arrival_time;
        max_delay = max_delay.max(delivery.arrival_time - now);
        copy_count += delivery.copy_count;
    }
    assert!((95..=100).contains(&max_delay.as_millis()));
    assert!((1400..1600).contains(&copy_count));
}

#[test]
fn link_down_keeps_only_packets_that_left_the_device() {
    let profile = LinkProfile { connect_delay_ms: 500.0, ..create_lossless_profile() };
    let (mut model, now) = (LinkModel::new(profile, 1), Instant::now());
    let transmitted = model.offer_packet(Direction::Up, 972, now).unwrap();
    let queued = model.offer_packet(Direction::Up, 972, now).unwrap();
    let inbound = model.offer_packet(Direction::Down, 972, now).unwrap();
    let later = now + Duration::from_millis(40);
    model.set_down(later);
    assert!(model.offer_packet(Direction::Up, 1, later).is_none());
    model.set_up(later);
    assert!(model.is_deliverable(&transmitted));
    assert!(!model.is_deliverable(&queued));
    assert!(!model.is_deliverable(&inbound));
    assert_eq!(get_arrival_ms(&mut model, Direction::Down, later), Some(658));
}

#[test]
fn validation_names_the_field() {
    let profile = LinkProfile { loss_percent: 101.0, ..Default::default() };
    assert!(profile.validate_ranges().unwrap_err().starts_with("loss_percent = 101"));
}
