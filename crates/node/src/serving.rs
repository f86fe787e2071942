//! Runs a request on this node: admission, keep-alive frames, cancellation and the last frame.

use std::time::Duration;

use futures::FutureExt;
use lazypage_core::{
    Error, ErrorKind, Result, error,
    wire::{Frame, Request},
};
use lazypage_shard::Shard;
use lazypage_transport::{hash_endpoint, server::FrameSink, token::Claims};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    context::{Context, RequestState},
    cpu_time::charge_future,
    node::Node,
    operations::{cluster::run_shard_part, run_operation},
    race::race_futures,
    request::{AuthorizedRequest, check_claims, get_operation_name},
};

/// Sends the whole reply to `request`.
pub async fn serve_request(
    node: &Node,
    shard: &Shard,
    request: AuthorizedRequest,
    sink: &FrameSink,
) {
    let AuthorizedRequest { request, token, claims, memory, is_first_request, .. } = request;
    let is_subscription = request.is_subscription();
    let interval = request.get_keep_alive_interval();
    let expiry = if is_subscription { Expiry::Enforced } else { Expiry::Ignored };
    let (operation_name, started_at) = (get_operation_name(&request), Instant::now());
    let starts_wake = is_first_request && matches!(request, Request::Volume { .. });
    let may_change_state = request.may_change_state();
    let state = &RequestState::default();
    let context = Context { node, shard, claims: &claims, sink, memory: &memory, state };
    let work = async {
        let (volume, operation) = match request {
            Request::Volume { volume, operation } => (volume, operation),
            Request::Cluster(operation) => {
                return run_shard_part(&context, &operation).boxed().await;
            }
        };
        let backlog_guard =
            node.admission.admit_request(&volume, &operation, &claims.device, is_first_request)?;
        if let Some(turn) = node.admission.request_turn(&volume, &operation) {
            // A hedge would only be forwarded to this node, and add to its load.
            context.wait_with_progress(turn, || true).await?;
        }
        let scheduled =
            node.admission.schedule_request(&volume, &operation, backlog_guard.as_ref());
        let operation = run_operation(&context, &volume, operation, backlog_guard).boxed();
        match is_subscription {
            // The timer of the progress frames would wake each waiting request twice a second.
            true => operation.await,
            false => context.run_with_progress(operation, scheduled).await,
        }
    };
    let work = charge_future(shard, work);
    let watchdog = run_watchdog(node, &token, &claims, expiry, interval, sink);
    let cancellation = async {
        sink.wait_for_cancellation().await;
        Box::pin(state.detachment.delay_cancellation(&node.detached_writes)).await;
    };
    let result = run_until_interrupted(work, watchdog, cancellation).await;
    let result = result.unwrap_or_else(|error| Err(error.with_possible_effect(may_change_state)));
    metrics::histogram!("lazypage_request_seconds", "operation" => operation_name)
        .record(started_at.elapsed());
    if starts_wake && result.is_ok() {
        send_successor(node, shard, sink).await;
    }
    send_last_frame(sink, result).await;
}

/// Names the node that a device tries second at its next wake. It is sent beside the last frame, so
/// that it needs no datagram of its own.
async fn send_successor(node: &Node, shard: &Shard, sink: &FrameSink) {
    if let Some(successor) = node.topology.find_standby(shard.get_group().get_group_id(), node.id) {
        let successor_hash = hash_endpoint(&successor.device_address);
        let _ = sink.send_frame(&Frame::Route { endpoint: String::new(), successor_hash }).await;
    }
}

/// Like [`serve_request`], for a request whose connection another node has admitted.
pub async fn serve_request_for_peer(
    node: &Node,
    shard: &Shard,
    request: AuthorizedRequest,
    sink: &FrameSink,
) {
    let starts_wake = request.is_first_request && matches!(request.request, Request::Volume { .. });
    if starts_wake && let Err(error) = node.admission.admit_forwarded_wake() {
        return send_last_frame(sink, Err(error)).await;
    }
    node.forwarding.add_continuation_credit();
    serve_request(node, shard, request, sink).await;
}

/// Whether the expiry of a token ends a call that has begun.
#[derive(PartialEq)]
pub enum Expiry {
    Enforced,
    Ignored,
}

/// Runs `work` until it ends, the call is cancelled or `token` is no longer valid. After each `interval`,
/// it checks the token and sends `KeepAlive`. The outer error says that `work` was interrupted.
pub fn keep_alive(
    node: &Node,
    token: &str,
    claims: &Claims,
    expiry: Expiry,
    interval: Duration,
    sink: &FrameSink,
    work: impl Future<Output = Result<()>>,
) -> impl Future<Output = Result<Result<()>>> {
    let watchdog = run_watchdog(node, token, claims, expiry, interval, sink);
    run_until_interrupted(work, watchdog, sink.wait_for_cancellation())
}

/// Returns the error with which `token` has become invalid. See [`keep_alive`].
async fn run_watchdog(
    node: &Node,
    token: &str,
    claims: &Claims,
    expiry: Expiry,
    interval: Duration,
    sink: &FrameSink,
) -> Error {
    loop {
        sleep(interval).await;
        if let Err(error) = check_claims(node, claims) {
            return error;
        }
        match node.token_verifier.verify_token(token, node.clock.read_time()) {
            Err(error) if error.kind == ErrorKind::TokenExpired && expiry == Expiry::Ignored => {}
            Err(error) => return error,
            Ok(_) => {}
        }
        // A device that does not read must not stop these checks.
        _ = timeout(interval, sink.send_frame(&Frame::KeepAlive)).await;
    }
}

fn run_until_interrupted(
    work: impl Future<Output = Result<()>>,
    watchdog: impl Future<Output = Error>,
    cancellation: impl Future<Output = ()>,
) -> impl Future<Output = Result<Result<()>>> {
    let cancellation = cancellation.map(|()| describe_cancellation());
    race_futures(work.map(Ok), race_futures(watchdog, cancellation).map(Err))
}

/// Returns the error that ends a cancelled call.
pub fn describe_cancellation() -> Error {
    error!(Unavailable, "the call was cancelled")
}

/// Counts a failed request in the metrics.
pub fn count_error(error: &Error) {
    metrics::counter!("lazypage_request_errors_total", "kind" => error.kind.to_string())
        .increment(1);
}

/// Ends a reply.
pub async fn send_last_frame(sink: &FrameSink, result: Result<()>) {
    if sink.is_cancelled() {
        return;
    }
    let result = result.map_err(|error| error.with_possible_effect(sink.has_possible_effect()));
    if let Err(error) = &result {
        count_error(error);
        match error.kind {
            ErrorKind::Corrupt | ErrorKind::Internal | ErrorKind::Io => {
                tracing::error!(%error, "a request failed");
            }
            _ => tracing::debug!(%error, "a request failed"),
        }
    }
    let _ = sink.send_frame(&result.map_or_else(Frame::Error, |()| Frame::Done)).await;
}
