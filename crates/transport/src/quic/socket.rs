//! The UDP socket of an endpoint.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;

const SOCKET_BUFFER_BYTES: usize = 4 << 20;

pub(crate) enum Socket {
    System(SystemSocket),
    /// From a [`crate::SocketFactory`].
    Custom(Arc<dyn AsyncUdpSocket>),
}

pub(crate) struct SystemSocket {
    state: UdpSocketState,
    /// `None` only after a failure to change the registration.
    handle: Option<Handle>,
}

/// Every datagram of a registered socket wakes a thread of the runtime, even if no task waits for it.
enum Handle {
    Registered(tokio::net::UdpSocket),
    Unregistered(std::net::UdpSocket),
}

impl Socket {
    /// With `share_port`, the kernel distributes clients over all sockets that are bound to `address`.
    pub fn bind(address: SocketAddr, share_port: bool) -> io::Result<Self> {
        let domain = socket2::Domain::for_address(address);
        let socket = socket2::Socket::new(domain, socket2::Type::DGRAM, None)?;
        if share_port {
            #[cfg(target_os = "linux")]
            socket.set_reuse_port(true)?;
        }
        // The system may limit or refuse the size, which only reduces throughput.
        let _ = socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        let _ = socket.set_send_buffer_size(SOCKET_BUFFER_BYTES);
        socket.bind(&address.into())?;
        // This also makes the socket nonblocking.
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self::System(SystemSocket { state, handle: Some(Handle::Unregistered(socket.into())) }))
    }

    pub(super) fn get_max_segment_count(&self) -> usize {
        match self {
            Self::System(socket) => socket.state.max_gso_segments(),
            Self::Custom(socket) => socket.max_transmit_segments(),
        }
    }

    pub(super) fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        match self {
            Self::System(SystemSocket { state, handle }) => match handle {
                Some(Handle::Registered(socket)) => state.send(socket.into(), transmit),
                Some(Handle::Unregistered(socket)) => state.send(socket.into(), transmit),
                None => Err(io::ErrorKind::NotConnected.into()),
            },
            Self::Custom(socket) => socket.try_send(transmit),
        }
    }

    /// Returns the number of filled `buffers`. If there is none, the next datagram wakes the task,
    /// unless [`Self::set_registered`] has turned that off.
    pub(super) fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let SystemSocket { state, handle } = match self {
            Self::System(socket) => socket,
            Self::Custom(socket) => return socket.poll_recv(context, buffers, metadata),
        };
        let is_empty = |result: &io::Result<usize>| {
            result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        match handle {
            Some(Handle::Registered(socket)) => loop {
                ready!(socket.poll_recv_ready(context))?;
                let receive = || state.recv(socket.into(), buffers, metadata);
                let result = socket.try_io(Interest::READABLE, receive);
                if !is_empty(&result) {
                    return Poll::Ready(result);
                }
            },
            Some(Handle::Unregistered(socket)) => {
                let result = state.recv(socket.into(), buffers, metadata);
                if is_empty(&result) { Poll::Pending } else { Poll::Ready(result) }
            }
            None => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }

    /// Adds the socket to the current runtime's poller, or removes it.
    pub(super) fn set_registered(&mut self, is_registered: bool) -> io::Result<()> {
        let Self::System(SystemSocket { handle, .. }) = self else { return Ok(()) };
        *handle = match (handle.take(), is_registered) {
            (Some(Handle::Unregistered(socket)), true) => {
                Some(Handle::Registered(tokio::net::UdpSocket::from_std(socket)?))
            }
            (Some(Handle::Registered(socket)), false) => {
                Some(Handle::Unregistered(socket.into_std()?))
            }
            (unchanged, _) => unchanged,
        };
        Ok(())
    }
}
