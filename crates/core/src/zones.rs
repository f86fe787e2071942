//! Zones: named sets of machines that may fail together (`journal/decisions/zones.md`).

use std::collections::BTreeSet;

use crate::limits::check_name;
use crate::{Result, bail, error};

/// With fewer zones, one of them would hold a majority of a group's voters.
pub const MIN_ZONE_COUNT: usize = 3;

/// A set of servers that holds at most one replica of a group, or one copy of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FailureDomain<Name, ServerId> {
    /// All servers of the zone with this name.
    Zone(Name),
    /// A server without a zone.
    Server(ServerId),
}

impl<Name, ServerId> FailureDomain<Name, ServerId> {
    /// Returns the failure domain of the server `server_id`, which is in `zone`.
    pub fn new(zone: Option<Name>, server_id: ServerId) -> Self {
        zone.map_or(Self::Server(server_id), Self::Zone)
    }
}

/// Fails if `zone`, which is that of the server `server_name`, is no valid name.
pub fn check_zone_name(server_name: &str, zone: Option<&str>) -> Result<()> {
    zone.map_or(Ok(()), check_name).map_err(|cause| {
        error!(InvalidArgument, "the `zone` of {server_name} is invalid: {}", cause.message)
    })
}

/// Checks that all or none of `servers` have a zone. Each server is a name and a zone.
pub fn check_zone_keys(servers: &[(String, Option<&str>)]) -> Result<()> {
    servers.iter().try_for_each(|(name, zone)| check_zone_name(name, *zone))?;
    if let Some((name, _)) = servers.iter().find(|(_, zone)| zone.is_none())
        && servers.iter().any(|(_, zone)| zone.is_some())
    {
        bail!(InvalidArgument, "{name} has no `zone`; set it for every machine, or for none");
    }
    Ok(())
}

/// Like [`check_zone_keys`], and checks that any zones number at least [`MIN_ZONE_COUNT`]. `role`,
/// such as `"node"`, names the servers in an error.
pub fn check_zones(role: &str, servers: &[(String, Option<&str>)]) -> Result<()> {
    check_zone_keys(servers)?;
    let zones = BTreeSet::from_iter(servers.iter().filter_map(|(_, zone)| *zone));
    if (1..MIN_ZONE_COUNT).contains(&zones.len()) {
        bail!(
            InvalidArgument,
            "the {role}s are only in the zones {zones:?}, but surviving the loss of a zone takes \
             {MIN_ZONE_COUNT}; use more zones, or remove `zone` from every machine"
        );
    }
    Ok(())
}
