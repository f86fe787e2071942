//! Emulates a device's network link around a real UDP socket.
//!
//! [`LinkModel`] decides the fate of each packet and has no I/O or clock. [`Link`] applies it to
//! the sockets that it binds, which quinn uses as they are. Both directions are shaped at the
//! device's end, so the server needs no change.

mod model;
mod profile;
mod socket;

pub use model::{Delivery, Direction, DirectionCounters, LinkCounters, LinkModel};
pub use profile::LinkProfile;
pub use socket::{BlockedPeers, Link};
