//! Tests of the transport crate, over real sockets on loopback.

mod browser;
mod calls;
mod credentials;
mod failover;
mod first_flight;
mod http3;
mod networks;
mod peer;
mod support;
