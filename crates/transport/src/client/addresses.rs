//! Connects to the first address of a host that answers, as RFC 8305 describes.

use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazypage_core::{ErrorKind, Result, error};

use super::connection::convert_network_error;

/// The range of the delay between two attempts (RFC 8305, sections 5 and 8).
const MIN_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const MAX_ATTEMPT_DELAY: Duration = Duration::from_secs(2);

/// Resolves `endpoint`, and returns its addresses in the order of [`order_addresses`].
pub(super) async fn resolve_endpoint(
    endpoint: &str,
    previous_address: Option<SocketAddr>,
) -> Result<Vec<SocketAddr>> {
    let addresses = tokio::net::lookup_host(endpoint).await.map_err(convert_network_error)?;
    Ok(order_addresses(addresses.collect(), previous_address))
}

/// Starts with `previous_address`, which answered last time, or else with the resolver's first
/// choice, and then alternates the address families. `localhost` starts with IPv4, because a node
/// listens there.
fn order_addresses(
    mut addresses: Vec<SocketAddr>,
    previous_address: Option<SocketAddr>,
) -> Vec<SocketAddr> {
    addresses.sort_by_key(|address| {
        (Some(*address) != previous_address, address.is_ipv6() && address.ip().is_loopback())
    });
    let is_first_ipv6 = addresses.first().is_some_and(SocketAddr::is_ipv6);
    let mut family_counts = [0, 0];
    let mut ranked_addresses: Vec<_> = (addresses.into_iter())
        .map(|address| {
            let family_index = usize::from(address.is_ipv6() != is_first_ipv6);
            family_counts[family_index] += 1;
            ((family_counts[family_index], family_index), address)
        })
        .collect();
    ranked_addresses.sort();
    ranked_addresses.into_iter().map(|(_, address)| address).collect()
}

/// Calls `connect` for each address in turn, when the previous call has failed or is slow for a
/// path with the round-trip time `rtt`. Returns the first success, and cancels the other calls.
pub(super) async fn race_addresses<T, F: Future<Output = Result<T>>>(
    addresses: Vec<SocketAddr>,
    rtt: Option<Duration>,
    connect: impl Fn(SocketAddr) -> F,
) -> Result<(SocketAddr, T)> {
    let delay = (rtt.unwrap_or_default() * 3 / 2).clamp(MIN_ATTEMPT_DELAY, MAX_ATTEMPT_DELAY);
    let mut addresses = addresses.into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut last_error = error!(Unavailable, "the host has no address");
    loop {
        attempts.extend(addresses.next().map(|address| {
            let attempt = connect(address);
            async move { (address, attempt.await) }
        }));
        tokio::select! {
            biased;
            finished = attempts.next() => match finished {
                Some((address, Ok(connection))) => return Ok((address, connection)),
                Some((_, Err(error))) if error.kind == ErrorKind::Unavailable => last_error = error,
                // The node has answered, and its other addresses would give the same answer.
                Some((_, Err(error))) => return Err(error),
                None => return Err(last_error),
            },
            () = tokio::time::sleep(delay), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::bail;
    use tokio::time::Instant;

    use super::*;

    fn parse_addresses(hosts: &str) -> Vec<SocketAddr> {
        hosts.split(' ').map(|host| SocketAddr::new(host.parse().unwrap(), 1)).collect()
    }

    #[test]
    fn families_alternate_after_the_previous_address() {
        let addresses = parse_addresses("2001:db8::2 2001:db8::1 192.0.2.2 192.0.2.1");
        assert_eq!(
            order_addresses(addresses.clone(), None),
            parse_addresses("2001:db8::2 192.0.2.2 2001:db8::1 192.0.2.1")
        );
        assert_eq!(
            order_addresses(addresses.clone(), Some(addresses[3])),
            parse_addresses("192.0.2.1 2001:db8::2 192.0.2.2 2001:db8::1")
        );
        let localhost = order_addresses(parse_addresses("::1 127.0.0.1"), None);
        assert_eq!(localhost, parse_addresses("127.0.0.1 ::1"));
    }

    #[tokio::test(start_paused = true)]
    async fn silent_address_costs_one_delay_and_a_failed_one_nothing() {
        let addresses = parse_addresses("192.0.2.1 192.0.2.2 192.0.2.3");
        let connect = async |address| match addresses.iter().position(|it| *it == address) {
            Some(0) => std::future::pending().await,
            Some(1) => bail!(Unavailable, "the network is unreachable"),
            _ => Ok(()),
        };
        let start_time = Instant::now();
        let winner = race_addresses(addresses.clone(), None, connect).await.unwrap().0;
        assert_eq!((winner, start_time.elapsed()), (addresses[2], MIN_ATTEMPT_DELAY));
        let error = race_addresses(addresses[1..2].to_vec(), None, connect).await.unwrap_err();
        assert_eq!(error.message, "the network is unreachable");
    }
}
