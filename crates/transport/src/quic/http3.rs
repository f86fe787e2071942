//! What a browser's HTTP/3 connection needs from the QUIC driver (RFC 9114, section 6.2).
//!
//! The server keeps every default setting, so QPACK has no dynamic table. Nothing on the client's
//! control and QPACK streams then matters, and their content is discarded.

use quinn_proto::{Dir, StreamId};

use super::connection::ConnectionState;

pub(crate) const HTTP3_ALPN: &[u8] = b"h3";
/// The control stream, and the two of QPACK.
pub(super) const HTTP3_UNIDIRECTIONAL_STREAM_COUNT: u32 = 3;
/// The type of a control stream, and an empty SETTINGS frame.
const CONTROL_STREAM_CONTENT: [u8; 3] = [0, 4, 0];

/// The handshake data of a server's session whose client has selected HTTP/3.
pub(crate) struct Http3Selected;

#[cfg(feature = "server")]
impl super::QuicConnection {
    pub fn is_http3(&self) -> bool {
        self.state.lock().is_http3
    }
}

impl ConnectionState {
    /// Called once the server has read the ClientHello.
    pub(super) fn detect_http3(&mut self) {
        let data = self.protocol.crypto_session().handshake_data();
        self.is_http3 = data.is_some_and(|data| data.is::<Http3Selected>());
    }

    /// Opens the server's control stream, which stays open. A client that allows none is closed.
    pub(super) fn open_control_stream(&mut self) {
        let id = self.protocol.streams().open(Dir::Uni);
        let result = id.map(|id| self.protocol.send_stream(id).write(&CONTROL_STREAM_CONTENT));
        if result != Some(Ok(CONTROL_STREAM_CONTENT.len())) {
            self.close_connection();
        }
    }

    pub(super) fn accept_unidirectional_streams(&mut self) {
        while let Some(id) = self.protocol.streams().accept(Dir::Uni) {
            self.discard_input(id);
        }
    }

    pub(super) fn discard_input(&mut self, id: StreamId) {
        let mut stream = self.protocol.recv_stream(id);
        let Ok(mut chunks) = stream.read(true) else { return };
        while let Ok(Some(_)) = chunks.next(usize::MAX) {}
        // The driver transmits after it has dispatched the events.
        let _ = chunks.finalize();
    }
}
