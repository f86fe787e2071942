//! Checks the token and the limits of a request.

use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{
    Access, Result, bail,
    limits::*,
    script::Script,
    wire::{
        ClusterOperation, Envelope, Exchange, Operation, Prefetch, Request, VolumeAdminOperation,
        WriteBody,
    },
};
use lazypage_transport::{
    server::DeviceRequest,
    token::{ALL_VOLUMES, Claims},
};

use crate::node::Node;

/// A request that its token permits and that is within the limits.
#[derive(Clone)]
pub struct AuthorizedRequest {
    /// The envelope as received, for forwarding.
    pub encoded: Bytes,
    pub token: String,
    pub request: Request,
    pub claims: Arc<Claims>,
    /// The request opens a connection, so it does not belong to a wake that is under way.
    pub is_first_request: bool,
}

/// Checks the token and the limits of a request.
pub fn authorize_request(
    node: &Node,
    DeviceRequest { envelope, encoded }: DeviceRequest,
    is_first_request: bool,
) -> Result<AuthorizedRequest> {
    let Envelope { token, request } = envelope;
    let claims = node.token_verifier.verify_token(&token, node.clock.read_time())?;
    check_claims(node, &claims)?;
    match &request {
        Request::Volume { volume, operation } => {
            check_name(&volume.name)?;
            claims.check_access(&volume.name, get_required_access(operation))?;
            check_operation(operation)?;
        }
        Request::Cluster(operation) => {
            claims.check_access(ALL_VOLUMES, Access::Admin)?;
            if let ClusterOperation::RevokeDevice { device, .. } = operation {
                check_name(device)?;
                if *device == claims.device {
                    bail!(InvalidArgument, "device {device:?} cannot revoke itself");
                }
            }
        }
    }
    Ok(AuthorizedRequest { encoded, token, request, claims, is_first_request })
}

/// Fails if the device is revoked. Long calls repeat this check.
pub fn check_claims(node: &Node, claims: &Claims) -> Result<()> {
    if node.topology.is_device_revoked(&claims.device) {
        bail!(PermissionDenied, "device {:?} is revoked", claims.device);
    }
    Ok(())
}

/// Returns the name of the request's operation, for metrics.
pub fn get_operation_name(request: &Request) -> &'static str {
    let Request::Volume { operation, .. } = request else { return "cluster" };
    match operation {
        Operation::Exchange(_) => "exchange",
        Operation::Fetch { .. } => "fetch",
        Operation::Changes { .. } => "changes",
        Operation::Record { .. } => "record",
        Operation::Stage(_)
        | Operation::ListStagedChunks { .. }
        | Operation::StageValue(_)
        | Operation::ListStagedValues(_) => "stage",
        Operation::FindOutcome(_) => "find_outcome",
        Operation::Subscribe => "subscribe",
        Operation::Admin(_) => "admin",
    }
}

fn get_required_access(operation: &Operation) -> Access {
    use VolumeAdminOperation::{Info, ListSnapshots, Log};
    match operation {
        Operation::Exchange(exchange) => {
            let writes = exchange.writes.iter().map(|write| match write.body {
                WriteBody::Pages(_) => Access::Write,
                WriteBody::Script(_) | WriteBody::StagedScript(_) | WriteBody::Cancel(_) => {
                    Access::Submit
                }
            });
            let reservation = exchange.reserve.iter().map(|_| Access::Submit);
            writes.chain(reservation).max().unwrap_or(Access::Read)
        }
        Operation::Stage(_) | Operation::ListStagedChunks { .. } => Access::Write,
        Operation::StageValue(_) | Operation::ListStagedValues(_) => Access::Submit,
        Operation::Fetch { .. }
        | Operation::Changes { .. }
        | Operation::Record { .. }
        | Operation::FindOutcome(_)
        | Operation::Subscribe
        | Operation::Admin(Info | Log { .. } | ListSnapshots) => Access::Read,
        Operation::Admin(_) => Access::Admin,
    }
}

fn check_operation(operation: &Operation) -> Result<()> {
    match operation {
        Operation::Exchange(exchange) => check_exchange(exchange),
        Operation::Fetch { prefetch, .. } => check_prefetch(prefetch),
        Operation::Record { scripts, .. } => {
            check_limit("the number of scripts", scripts.len(), MAX_SCRIPTS_PER_REQUEST)
        }
        _ => Ok(()),
    }
}

fn check_exchange(exchange: &Exchange) -> Result<()> {
    check_limit("the number of writes", exchange.writes.len(), MAX_WRITES_PER_EXCHANGE)?;
    check_limit(
        "the number of writes to record",
        exchange.record_indexes.len(),
        MAX_WRITES_PER_EXCHANGE,
    )?;
    let prelude_count = exchange.record_prelude.len();
    check_limit("the number of scripts", prelude_count, MAX_SCRIPTS_PER_REQUEST)?;
    let lease_count = exchange.released_leases.len();
    check_limit("the number of released leases", lease_count, MAX_RELEASED_LEASES)?;
    for write in &exchange.writes {
        check_limit("the number of required writes", write.requires.len(), MAX_REQUIRED_WRITES)?;
    }
    exchange.sync.as_ref().map_or(Ok(()), |sync| check_prefetch(&sync.prefetch))
}

fn check_prefetch(prefetch: &Prefetch) -> Result<()> {
    let held_count = prefetch.held.iter().map(|held| held.pages.len()).sum();
    check_limit("the number of held pages", held_count, MAX_HELD_PAGES)?;
    check_limit("the number of held page groups", prefetch.held.len(), MAX_HELD_GROUPS)?;
    check_limit("the number of requested pages", prefetch.pages.len(), MAX_FETCH_PAGES)?;
    let script_count = prefetch.prelude.len() + prefetch.scripts.len();
    check_limit("the number of scripts", script_count, MAX_SCRIPTS_PER_REQUEST)
}

/// Refuses a script above [`MAX_SCRIPT_BYTES`].
pub fn check_script_size(script: &Script) -> Result<()> {
    let byte_count = lazypage_core::count_message_bytes(script);
    check_limit("the script size in bytes", byte_count, MAX_SCRIPT_BYTES)
}
