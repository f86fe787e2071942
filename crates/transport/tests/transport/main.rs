//! Tests of the transport crate, over real sockets on loopback.

mod browser;
mod calls;
mod credentials;
mod failover;
mod networks;
mod peer;
mod support;
