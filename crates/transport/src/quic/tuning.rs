//! QUIC parameters. journal/decisions/lossy-links.md has the measurement behind each default.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::congestion::{ControllerFactory, CubicConfig};
use quinn_proto::{
    AckFrequencyConfig, ConnectionIdGenerator, EndpointConfig, TransportConfig, VarInt,
};

use super::congestion::LossTolerantFactory;
use super::http3::HTTP3_UNIDIRECTIONAL_STREAM_COUNT;

const IDLE_TIMEOUT_MS: u32 = 10_000;
/// Leaves time for two retransmissions before the idle timeout. Most wakes have ended by then.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(7);
/// Most replies, and most following requests, are ready within this time and carry the
/// acknowledgement. QUIC lowers it to the round-trip time, but not below 25 ms.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(60);
/// A receiver acknowledges at once when it has more unacknowledged packets than this. A higher
/// value releases bursts that overflow a short queue.
const ACK_ELICITING_THRESHOLD: u32 = 3;
const MAX_CONCURRENT_STREAMS: u32 = 64;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Client,
    #[cfg_attr(not(feature = "server"), allow(dead_code))]
    Server,
}

/// The techniques for lossy links. The defaults suit all links that were measured; the switches
/// exist so that the `wake` benchmark can measure each technique by itself.
#[derive(Clone, Debug)]
pub struct QuicTuning {
    /// Follows each flight with parity datagrams, so that a loss costs no retransmission.
    pub send_parity: bool,
    /// Follows a client's first flight with copies of it.
    pub protect_client_hello: bool,
    /// Follows the first three datagrams of a long reply with a parity datagram of their own.
    pub protect_reply_head: bool,
    /// Sends a connection's first request in its first flight (journal/decisions/first-flight.md).
    pub send_early_request: bool,
    /// Sends a flight of up to three datagrams again after one round trip of silence.
    pub repeat_short_flights: bool,
    /// Follows any other flight with a PING, whose acknowledgement reveals the loss of its tail
    /// after one round trip. QUIC's probe timeout takes about three on a new connection.
    pub send_tail_probe: bool,
    /// Sends the first request with the client's second handshake flight, which is then not padded.
    pub coalesce_first_request: bool,
    /// Asks the peer for fewer acknowledgements, so that most share a datagram with data.
    pub delay_acknowledgements: bool,
    /// Treats loss as congestion only if it is heavy or comes with queueing delay.
    pub tolerate_random_loss: bool,
    /// The initial congestion window of a client.
    pub client_window_bytes: u64,
    /// The initial congestion window of a server.
    pub server_window_bytes: u64,
    /// The round-trip time assumed before the first sample. A handshake is retransmitted after
    /// three times this.
    pub initial_rtt: Duration,
    /// How long a server with hundreds of active connections collects datagrams and replies, in
    /// order to handle them together (journal/decisions/quic-loop.md).
    pub max_tick: Duration,
}

impl Default for QuicTuning {
    fn default() -> Self {
        Self {
            send_parity: true,
            protect_client_hello: true,
            protect_reply_head: true,
            send_early_request: true,
            repeat_short_flights: true,
            send_tail_probe: true,
            coalesce_first_request: true,
            delay_acknowledgements: true,
            tolerate_random_loss: true,
            client_window_bytes: 24_000,
            server_window_bytes: 64_000,
            initial_rtt: Duration::from_millis(333),
            max_tick: Duration::from_millis(24),
        }
    }
}

impl QuicTuning {
    pub(crate) fn build_transport_config(&self, side: Side) -> Arc<TransportConfig> {
        let is_client = side == Side::Client;
        let mut cubic = CubicConfig::default();
        cubic.initial_window(if is_client {
            self.client_window_bytes
        } else {
            self.server_window_bytes
        });
        let congestion: Arc<dyn ControllerFactory + Send + Sync> = if self.tolerate_random_loss {
            Arc::new(LossTolerantFactory { cubic: Arc::new(cubic), drains_queue: is_client })
        } else {
            Arc::new(cubic)
        };
        let mut ack_frequency = AckFrequencyConfig::default();
        ack_frequency
            .ack_eliciting_threshold(ACK_ELICITING_THRESHOLD.into())
            .max_ack_delay(Some(MAX_ACK_DELAY));
        let unidirectional_stream_count =
            if is_client { 0 } else { HTTP3_UNIDIRECTIONAL_STREAM_COUNT };
        let mut config = TransportConfig::default();
        config
            .ack_frequency_config(self.delay_acknowledgements.then_some(ack_frequency))
            .congestion_controller_factory(congestion)
            // Requests are uploaded one after another, so the end of a wake wastes only one.
            .send_fairness(!is_client)
            .initial_rtt(self.initial_rtt)
            .mtu_discovery_config(None)
            .datagram_receive_buffer_size(None)
            .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
            .keep_alive_interval(is_client.then_some(KEEP_ALIVE_INTERVAL))
            .max_concurrent_uni_streams(unidirectional_stream_count.into())
            .max_concurrent_bidi_streams(if is_client { 0 } else { MAX_CONCURRENT_STREAMS }.into())
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            // Only the stream windows limit buffering, so bulk streams cannot block a small one.
            .send_window(u64::from(STREAM_WINDOW_BYTES * MAX_CONCURRENT_STREAMS));
        Arc::new(config)
    }
}

pub(crate) fn build_endpoint_config<G: ConnectionIdGenerator + 'static>(
    create_id_generator: impl Fn() -> G + Send + Sync + 'static,
) -> EndpointConfig {
    let mut config = EndpointConfig::default();
    // The fixed bit distinguishes QUIC packets from parity datagrams.
    config.grease_quic_bit(false).supported_versions(vec![1]);
    config.cid_generator(move || Box::new(create_id_generator()));
    config
}
