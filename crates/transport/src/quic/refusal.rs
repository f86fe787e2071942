//! Refuses a connection before any cryptography, because an overloaded node refuses far more
//! connections than it accepts. No I/O or clock.
//!
//! A refusal is a Version Negotiation packet (RFC 9000, section 17.2.1) whose only version states
//! the retry delay. It is as unauthenticated as QUIC's own refusal: both need the connection id.
//!
//! A client that repeats a refused attempt, or continues an admitted wake, says so in that id.

use std::time::Duration;

/// The length of the destination id in a native client's first flight. Its source id is empty.
pub(super) const INITIAL_ID_BYTES: usize = 20;
/// The high half of the version. The low half is the delay in milliseconds.
const VERSION_PREFIX: [u8; 2] = *b"LP";
/// Starts the id of a retry. The other 16 bytes stay random.
const RETRY_ID_PREFIX: [u8; 4] = *b"LPre";
/// The same for a connection that continues a wake.
const CONTINUATION_ID_PREFIX: [u8; 4] = *b"LPco";
const REFUSAL_HEADER: [u8; 7] = [0xC0, 0, 0, 0, 0, 0, INITIAL_ID_BYTES as u8];
const REMEMBERED_REFUSAL_COUNT: usize = 1 << 14;
/// The second one replaces a lost first one.
const MAX_RESPONSE_COUNT: u8 = 2;

pub(super) type InitialId = [u8; INITIAL_ID_BYTES];

/// What a node knows of a handshake before any cryptography.
#[derive(Clone, Copy, Debug, Default)]
#[cfg_attr(not(feature = "server"), allow(dead_code))]
pub struct HandshakeAttempt {
    /// How long the UDP socket has had a backlog, beyond its tick. It is zero for HTTPS.
    pub receive_delay: Duration,
    /// Whether a node has recently refused this client. Only native clients state that, over QUIC.
    pub is_retry: bool,
    /// Whether the client states that another node has forwarded its last call to this one.
    pub continues_wake: bool,
}

/// An error is the delay before a retry.
pub(crate) type AdmitWake = Box<dyn Fn(HandshakeAttempt) -> Result<(), Duration> + Send>;

/// Returns a random id for a client's first flight.
pub(super) fn create_initial_id(is_retry: bool, continues_wake: bool) -> InitialId {
    let mut id: InitialId = rand::random();
    if continues_wake {
        id[..CONTINUATION_ID_PREFIX.len()].copy_from_slice(&CONTINUATION_ID_PREFIX);
    } else if is_retry {
        id[..RETRY_ID_PREFIX.len()].copy_from_slice(&RETRY_ID_PREFIX);
    }
    id
}

/// Asks for one decision per connection, however many copies of its first flight arrive.
pub(crate) struct WakeGate {
    admit_wake: AdmitWake,
    /// By the hash of the id. Accepting the copy of a refused ClientHello would start a handshake
    /// that the client has abandoned.
    refusals: Vec<Option<Refusal>>,
    latest_admitted_hash: Option<u64>,
}

#[derive(Clone, Copy)]
struct Refusal {
    id_hash: u64,
    delay_ms: u16,
    response_count: u8,
}

/// What to do with a datagram from an address that has no connection.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Screening {
    Pass,
    Drop,
    Respond(Vec<u8>),
}

impl WakeGate {
    #[cfg_attr(not(feature = "server"), allow(dead_code))]
    pub fn new(admit_wake: AdmitWake) -> Self {
        let refusals = vec![None; REMEMBERED_REFUSAL_COUNT];
        Self { admit_wake, refusals, latest_admitted_hash: None }
    }

    /// Returns the refusal of the connection whose first destination id is `id`, if it is refused.
    fn decide_connection(&mut self, id: &[u8], receive_delay: Duration) -> Option<&mut Refusal> {
        let id_hash = lazypage_core::page::compute_checksum(id);
        if self.latest_admitted_hash == Some(id_hash) {
            return None;
        }
        let slot = &mut self.refusals[id_hash as usize % REMEMBERED_REFUSAL_COUNT];
        if slot.is_none_or(|refusal| refusal.id_hash != id_hash) {
            let attempt = HandshakeAttempt {
                receive_delay,
                is_retry: id.starts_with(&RETRY_ID_PREFIX),
                continues_wake: id.starts_with(&CONTINUATION_ID_PREFIX),
            };
            let Err(delay) = (self.admit_wake)(attempt) else {
                self.latest_admitted_hash = Some(id_hash);
                return None;
            };
            let delay_ms = u16::try_from(delay.as_millis()).unwrap_or(u16::MAX);
            *slot = Some(Refusal { id_hash, delay_ms, response_count: 0 });
        }
        slot.as_mut()
    }

    /// Decides about a connection that QUIC has decoded, such as a browser's.
    pub(super) fn is_admitted(&mut self, id: &[u8], receive_delay: Duration) -> bool {
        self.decide_connection(id, receive_delay).is_none()
    }

    /// Decides about a native client's first flight by its header. Passes all other datagrams.
    pub(super) fn screen_datagram(
        &mut self,
        datagram: &[u8],
        receive_delay: Duration,
    ) -> Screening {
        let parse_initial = || {
            let ([0xC0..=0xCF, 0, 0, 0, 1, 20], rest) = datagram.split_first_chunk()? else {
                return None;
            };
            let (id, [0, ..]) = rest.split_first_chunk::<INITIAL_ID_BYTES>()? else { return None };
            (datagram.len() >= super::parity::DATAGRAM_BYTES).then_some(id)
        };
        let Some(id) = parse_initial() else { return Screening::Pass };
        match self.decide_connection(id, receive_delay) {
            None => Screening::Pass,
            Some(refusal) if refusal.response_count == MAX_RESPONSE_COUNT => Screening::Drop,
            Some(refusal) => {
                refusal.response_count += 1;
                let delay = refusal.delay_ms.to_be_bytes();
                Screening::Respond([&REFUSAL_HEADER[..], id, &VERSION_PREFIX, &delay].concat())
            }
        }
    }
}

/// Returns the retry delay, if `datagram` refuses the connection that was started with `id`.
pub(super) fn parse_refusal(datagram: &[u8], id: &InitialId) -> Option<Duration> {
    let version = datagram.strip_prefix(&REFUSAL_HEADER)?.strip_prefix(id)?;
    let delay_ms = u16::from_be_bytes(version.strip_prefix(&VERSION_PREFIX)?.try_into().ok()?);
    Some(Duration::from_millis(delay_ms.into()))
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn flight_is_decided_once_and_refused_at_most_twice() {
        let delay = Duration::from_secs(3);
        let decisions = Mutex::new(vec![Ok(()), Err(delay)]);
        let mut gate = WakeGate::new(Box::new(move |_| decisions.lock().unwrap().pop().unwrap()));
        let mut screen_flight = |id: InitialId, length| {
            let mut datagram = [&[0xC3, 0, 0, 0, 1, 20][..], &id].concat();
            datagram.resize(length, 0);
            gate.screen_datagram(&datagram, Duration::ZERO)
        };
        assert_eq!(screen_flight([1; 20], 100), Screening::Pass);
        for _ in 0..2 {
            let Screening::Respond(response) = screen_flight([1; 20], 1200) else { panic!() };
            assert_eq!(parse_refusal(&response, &[1; 20]), Some(delay));
            assert_eq!(parse_refusal(&response, &[2; 20]), None);
        }
        assert_eq!(screen_flight([2; 20], 1200), Screening::Pass);
        assert_eq!(screen_flight([1; 20], 1200), Screening::Drop);
        assert!(gate.is_admitted(&[2; 20], Duration::ZERO));
        assert!(!gate.is_admitted(&[1; 20], Duration::ZERO));
    }

    #[test]
    fn id_shows_whether_an_attempt_is_a_retry() {
        let refuse_retry =
            |attempt: HandshakeAttempt| if attempt.is_retry { Err(Duration::ZERO) } else { Ok(()) };
        let mut gate = WakeGate::new(Box::new(refuse_retry));
        for is_retry in [false, true] {
            assert_eq!(
                gate.is_admitted(&create_initial_id(is_retry, false), Duration::ZERO),
                !is_retry
            );
        }
    }
}
