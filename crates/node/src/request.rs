//! Checks the token and the limits of a request.

use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{
    Access, Result, bail, count_message_bytes,
    limits::*,
    page::compute_checksum,
    script::Script,
    wire::{
        ClusterOperation, Envelope, Exchange, FeedOperation, MAX_LISTED_VALUE_COUNT, Operation,
        Prefetch, Request, VolumeAdminOperation, WriteBody, encode_envelope,
    },
};
use lazypage_transport::{
    server::DeviceRequest,
    token::{ALL_VOLUMES, Claims},
};

use crate::{
    memory::{RequestClass, Reservation},
    node::Node,
    watchers::reserve_filter,
};

/// The memory of a running request apart from its message: its task, frames and stream.
const BASE_REQUEST_BYTES: usize = 16 << 10;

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
    pub memory: Arc<Reservation>,
}

/// Returns the claims of a valid token whose device is not revoked.
pub fn authenticate_token(node: &Node, token: &str) -> Result<Arc<Claims>> {
    let claims = node.token_verifier.verify_token(token, node.clock.read_time())?;
    check_claims(node, &claims).map(|()| claims)
}

/// Checks the permissions and the limits of a request.
pub fn authorize_request(
    node: &Node,
    DeviceRequest { envelope, mut encoded, claims }: DeviceRequest,
    is_first_request: bool,
) -> Result<AuthorizedRequest> {
    let Envelope { token, mut request } = envelope;
    match &request {
        Request::Volume { volume, operation } => {
            check_name(&volume.name)?;
            claims.check_access(&volume.name, get_required_access(operation))?;
            if let Operation::Admin(VolumeAdminOperation::Fork { name, .. }) = operation {
                check_name(name)?;
                claims.check_access(name, Access::Admin)?;
            }
            check_operation(operation)?;
        }
        Request::Cluster(operation) => {
            let access = match operation {
                ClusterOperation::Feed(
                    FeedOperation::Read { .. } | FeedOperation::Acknowledge { .. },
                ) => Access::Write,
                _ => Access::Admin,
            };
            claims.check_access(ALL_VOLUMES, access)?;
            if let ClusterOperation::RevokeDevice { device, .. } = operation {
                check_name(device)?;
                if *device == claims.device {
                    bail!(InvalidArgument, "device {device:?} cannot revoke itself");
                }
            }
        }
    }
    let memory = Arc::new(reserve_memory(node, &claims, &mut request, &mut encoded)?);
    Ok(AuthorizedRequest { encoded, token, request, claims, is_first_request, memory })
}

/// Charges the decoded request to the memory budget. It may reduce a filter, also in `encoded`.
fn reserve_memory(
    node: &Node,
    claims: &Claims,
    request: &mut Request,
    encoded: &mut Bytes,
) -> Result<Reservation> {
    let Request::Volume { volume, operation } = request else {
        return Ok(node.memory.create_reservation(0));
    };
    let volume_key = compute_checksum(volume.name.as_bytes());
    if let Operation::WaitForChange(filter) = operation {
        let (memory, is_reduced) = reserve_filter(&node.memory, volume_key, filter, encoded.len());
        if is_reduced {
            let envelope = Envelope { token: String::new(), request: request.clone() };
            *encoded = encode_envelope(&envelope)?;
        }
        return Ok(memory);
    }
    let class = match operation {
        Operation::Exchange(Exchange { ticket: Some(_), .. }) => match claims.access {
            Access::Admin => RequestClass::Migration,
            _ => RequestClass::Other,
        },
        Operation::Exchange(exchange) if !exchange.writes.is_empty() => RequestClass::Write,
        Operation::Execute(_) => RequestClass::Write,
        _ => RequestClass::Other,
    };
    let memory = node.memory.create_class_reservation(volume_key, class);
    // A script is copied for its recording, its worker and its log entry.
    let copy_count = match operation {
        Operation::Subscribe => return Ok(memory),
        Operation::Stage(_) | Operation::StageValue(_) => 2,
        _ => MAX_LIST_EXPANSION,
    };
    let message_bytes = count_message_bytes(&*operation).saturating_mul(copy_count);
    memory.add_bytes(message_bytes.saturating_add(BASE_REQUEST_BYTES))?;
    Ok(memory)
}

/// Returns `prefetch`, or its deferred replacement, which is checked and charged to `memory` first.
pub fn load_prefetch(prefetch: Prefetch, memory: &Reservation) -> Result<Prefetch> {
    let Some(prefetch) = prefetch.decode_deferred()? else {
        return Ok(prefetch);
    };
    check_prefetch(&prefetch)?;
    memory.add_bytes(count_message_bytes(&prefetch).saturating_mul(MAX_LIST_EXPANSION))?;
    Ok(prefetch)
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
        Operation::Stage(_)
        | Operation::StageSpliced { .. }
        | Operation::ListStagedChunks { .. }
        | Operation::StageValue(_)
        | Operation::ListStagedValues(_) => "stage",
        Operation::FindOutcome(..) => "find_outcome",
        Operation::Query(_) => "query",
        Operation::Execute(_) => "execute",
        Operation::Subscribe | Operation::WaitForChange(_) => "subscribe",
        Operation::Admin(_) => "admin",
    }
}

fn get_required_access(operation: &Operation) -> Access {
    use VolumeAdminOperation::{FindSnapshot, Info, ListSnapshots, Log, ReadFeed, ReadFeedCommit};
    match operation {
        Operation::Exchange(exchange) => {
            let writes = exchange.writes.iter().map(|write| match write.body {
                WriteBody::Pages(_) => Access::Write,
                WriteBody::Script(_)
                | WriteBody::StagedScript(_)
                | WriteBody::Cancel(_)
                | WriteBody::CancelUndated { .. } => Access::Submit,
            });
            let reservation = exchange.reserve.iter().map(|_| Access::Submit);
            writes.chain(reservation).max().unwrap_or(Access::Read)
        }
        Operation::Stage(_)
        | Operation::StageSpliced { .. }
        | Operation::ListStagedChunks { .. } => Access::Write,
        Operation::StageValue(_) | Operation::ListStagedValues(_) | Operation::Execute(_) => {
            Access::Submit
        }
        Operation::Fetch { .. }
        | Operation::Changes { .. }
        | Operation::FindOutcome(..)
        | Operation::Query(_)
        | Operation::Subscribe
        | Operation::WaitForChange(_)
        | Operation::Admin(Info | Log { .. } | ListSnapshots) => Access::Read,
        Operation::Admin(FindSnapshot { .. } | ReadFeed { .. } | ReadFeedCommit { .. }) => {
            Access::Write
        }
        Operation::Admin(_) => Access::Admin,
    }
}

fn check_operation(operation: &Operation) -> Result<()> {
    match operation {
        Operation::Exchange(exchange) => check_exchange(exchange),
        Operation::Fetch { prefetch, .. } => check_prefetch(prefetch),
        Operation::WaitForChange(filter) => filter.check_size(),
        Operation::Query(script) => check_script_size(script),
        Operation::ListStagedValues(digests) => {
            check_limit("the number of listed values", digests.len(), MAX_LISTED_VALUE_COUNT)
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
    let unawaited_count = exchange.unawaited_indexes.len();
    check_limit("the number of unawaited writes", unawaited_count, MAX_WRITES_PER_EXCHANGE)?;
    let prelude_count = exchange.record_prelude.len();
    check_limit("the number of scripts", prelude_count, MAX_SCRIPTS_PER_REQUEST)?;
    let lease_count = exchange.released_leases.len();
    check_limit("the number of released leases", lease_count, MAX_RELEASED_LEASES)?;
    check_limit("the number of guards", exchange.guards.len(), MAX_REQUIRED_WRITES)?;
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

/// Refuses a script above [`MAX_SCRIPT_BYTES`], or with too many row origins.
pub fn check_script_size(script: &Script) -> Result<()> {
    let queries = script.based_on.iter().flat_map(|token| &token.queries);
    for basis in queries.flat_map(|query| &query.basis).chain(&script.basis) {
        basis.check_size()?;
    }
    let byte_count = count_message_bytes(script);
    check_limit("the script size in bytes", byte_count, MAX_SCRIPT_BYTES)
}

#[cfg(test)]
mod tests {
    use lazypage_core::{ErrorKind, wire::SyncRequest};

    use super::*;
    use crate::memory::MemoryBudget;

    fn defer_prefetch(prefetch: Prefetch) -> Prefetch {
        let sync = Some(SyncRequest { prefetch, only_if_refused: true, ..SyncRequest::default() });
        let operation = Operation::Exchange(Exchange { sync, ..Exchange::default() });
        let mut request = Request::Volume { volume: Default::default(), operation };
        // A request that is sent again is converted again.
        request.defer_conditional_prefetch();
        request.defer_conditional_prefetch();
        let Request::Volume { operation: Operation::Exchange(exchange), .. } = request else {
            unreachable!("the operation is unchanged")
        };
        exchange.sync.unwrap().prefetch
    }

    #[test]
    fn deferred_prefetch_is_restored_checked_and_charged() {
        let memory = MemoryBudget::new(64 << 20).create_reservation(1);
        let create_prefetch = |script_count| Prefetch {
            scripts: vec![Script { time_ms: 1, ..Script::default() }; script_count],
            ..Prefetch::default()
        };
        let deferred = defer_prefetch(create_prefetch(3));
        assert!(deferred.scripts.is_empty());
        assert_eq!(load_prefetch(deferred, &memory).unwrap(), create_prefetch(3));
        assert!(memory.get_bytes() >= 3 * size_of::<Script>());

        let oversized = defer_prefetch(create_prefetch(MAX_SCRIPTS_PER_REQUEST + 1));
        assert_eq!(load_prefetch(oversized, &memory).unwrap_err().kind, ErrorKind::LimitExceeded);
        let malformed = Prefetch { deferred: vec![0xff].into(), ..Prefetch::default() };
        assert_eq!(load_prefetch(malformed, &memory).unwrap_err().kind, ErrorKind::InvalidArgument);
    }
}
