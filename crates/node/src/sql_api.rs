//! The JSON side of the HTTP API. Each request becomes the one that a native client would send, and
//! so passes the same authorization, limits, routing and admission.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lazypage_core::{
    Error, ErrorKind, Outcome, Result, SnapshotId, TransactionId, bail, count_memory_bytes, error,
    json::{convert_rows, parse_script, parse_script_with_options},
    limits::check_limit,
    page::compute_checksum,
    script::{ReadToken, Rows, Script, TimeZone},
    wire::{
        Envelope, Frame, FrameDecoder, Operation, RemoteWrite, Request, VolumeRef, encode_envelope,
    },
};
use lazypage_executor::{UnknownCounters, may_write};
use lazypage_transport::server::{
    DeviceRequest, FrameSink, RequestContext, RequestHandler, SqlEndpoint, SqlRequest,
};
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;
use tokio::time::{Instant, sleep};

use crate::{blocking::run_blocking, memory::Reservation, node::Node};

/// A request is repeated for this long while its shard has no leader. That covers a failover.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// More JSON is parsed or formatted on a blocking thread.
const MAX_INLINE_JSON_BYTES: usize = 64 << 10;
const MAX_JSON_VALUE_COUNT: usize = 2_000_000;
/// An upper bound on the memory of one parsed JSON value, without its text.
const JSON_VALUE_BYTES: usize = 160;
/// The JSON of a result takes at most this many times the memory of its rows, if it has few escapes.
const JSON_RESULT_FACTOR: usize = 4;

/// The fields that `/execute` accepts besides those of a script.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExecuteOptions {
    #[serde(default, deserialize_with = "refuse_null")]
    transaction_id: Option<String>,
    #[serde(default, deserialize_with = "refuse_null")]
    based_on: Option<ReadTokens>,
    #[serde(default, deserialize_with = "refuse_null")]
    mode: Option<Mode>,
}

/// A null is usually a value that the caller has lost, and ignoring it would drop a guard.
fn refuse_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`based_on` must be a read token, or an array of them")]
enum ReadTokens {
    One(String),
    Many(Vec<String>),
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Mode {
    Script,
}

/// Returns the body of a successful response.
pub async fn serve_sql_request(
    node: &Node,
    request: SqlRequest,
    context: RequestContext,
) -> Result<Bytes> {
    let SqlRequest { volume, endpoint, token, claims, body } = request;
    let memory = Arc::new(node.memory.create_reservation(compute_checksum(volume.as_bytes())));
    let value_count = body.iter().filter(|byte| b",:[{".contains(byte)).count();
    check_limit(
        "the number of the characters , : [ and { in the body",
        value_count,
        MAX_JSON_VALUE_COUNT,
    )?;
    let parsed_bytes = 2 * body.len() + value_count * JSON_VALUE_BYTES;
    let mut parsing_memory = memory.create_portion();
    parsing_memory.add_bytes(parsed_bytes)?;
    let time_ms = node.clock.read_time_ms();
    let (envelope, encoded) = convert_json(body.len(), move || {
        let operation = parse_operation(endpoint, &body, time_ms)?;
        let request = Request::Volume { volume: VolumeRef { name: volume, id: None }, operation };
        let envelope = Envelope { token, request };
        encode_envelope(&envelope).map(|encoded| (envelope, encoded))
    })
    .await?;
    // Each attempt has a reservation of its own, which must not find this one in its volume's share.
    drop(parsing_memory);
    let transaction_id = match &envelope.request {
        Request::Volume { operation: Operation::Execute(write), .. } => Some(write.transaction_id),
        _ => None,
    };
    let (deadline, mut may_be_applied) = (Instant::now() + FAILOVER_TIMEOUT, false);
    let error = loop {
        let (envelope, encoded, claims) = (envelope.clone(), encoded.clone(), claims.clone());
        let request = DeviceRequest { envelope, encoded, claims };
        let error = match collect_reply(node, request, context).await {
            Ok(Ok(reply)) => return build_body(reply, transaction_id, &memory).await,
            Ok(Err(refusal)) => return Err(Error { transaction_id, ..refusal }),
            Err(error) => error,
        };
        may_be_applied |=
            transaction_id.is_some() && (error.may_be_applied || error.kind.can_follow_effect());
        let is_repeated =
            error.kind == ErrorKind::Unavailable || (may_be_applied && error.kind.is_transient());
        let mut retry_memory = memory.create_portion();
        if !is_repeated
            || Instant::now() >= deadline
            || retry_memory.add_bytes(parsed_bytes).is_err()
        {
            break error;
        }
        sleep(RETRY_INTERVAL).await;
    };
    Err(match transaction_id {
        Some(id) if may_be_applied => error.with_unknown_outcome(id),
        _ => Error { transaction_id, ..error },
    })
}

/// Returns the JSON of `reply`, charged to `memory`. A write has committed, so it does not fail: if its
/// rows do not fit, it has the rows of a repetition, which need no charge.
async fn build_body(
    reply: Reply,
    transaction_id: Option<TransactionId>,
    memory: &Arc<Reservation>,
) -> Result<Bytes> {
    let reply = Arc::new(reply);
    let charged_body = async {
        let (result_bytes, reply) = (count_memory_bytes(&reply.rows), reply.clone());
        memory.add_bytes(result_bytes * JSON_RESULT_FACTOR)?;
        let body = convert_json(result_bytes, move || Ok(format_reply(&reply, transaction_id)));
        memory.charge_frames(body.await?)
    };
    match charged_body.await {
        Err(_) if transaction_id.is_some() => {
            let mut reply = Arc::unwrap_or_clone(reply);
            reply.rows.bound_for_storage();
            Ok(format_reply(&reply, transaction_id))
        }
        result => result,
    }
}

/// Runs `convert`, which parses or formats about `byte_count` bytes.
async fn convert_json<T: Send + 'static>(
    byte_count: usize,
    convert: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if byte_count > MAX_INLINE_JSON_BYTES { run_blocking(convert).await } else { convert() }
}

fn parse_operation(endpoint: SqlEndpoint, body: &[u8], time_ms: u64) -> Result<Operation> {
    let text = str::from_utf8(body)
        .map_err(|cause| error!(InvalidArgument, "the body is not UTF-8: {cause}"))?;
    let complete_script = |script| -> Result<_> {
        UnknownCounters::OUTSIDE_CONNECTION.check_script(&script)?;
        let time_zone = TimeZone::Transitions(vec![(0, 0)]);
        Ok(Box::new(Script { time_ms, seed: rand::random(), time_zone, ..script }))
    };
    if endpoint == SqlEndpoint::Query {
        return Ok(Operation::Query(complete_script(parse_script(text)?)?));
    }
    let (script, ExecuteOptions { transaction_id, based_on, mode }) =
        parse_script_with_options(text)?;
    let mut script = complete_script(script)?;
    let transaction_id = transaction_id.map(|text| text.parse()).transpose()?;
    if !script.statements.iter().any(|statement| may_write(&statement.sql)) {
        return Ok(Operation::Query(script));
    }
    let tokens = match based_on {
        Some(ReadTokens::One(token)) => vec![token],
        Some(ReadTokens::Many(tokens)) => tokens,
        None => Vec::new(),
    };
    for token in tokens {
        script.based_on.get_or_insert_default().merge(token.parse()?);
    }
    let Some(transaction_id) = transaction_id else {
        bail!(
            InvalidArgument,
            "a write needs a new UUID in `transaction_id`, because a browser or proxy can send one \
             request twice"
        );
    };
    let requires_changed_rows = matches!(mode, Some(Mode::Script));
    Ok(Operation::Execute(RemoteWrite {
        transaction_id,
        script,
        requires_changed_rows,
        is_dated: false,
    }))
}

#[derive(Clone, Default)]
struct Reply {
    lsn: u64,
    rows: Rows,
    /// Set for a query.
    read_token: Option<ReadToken>,
}

/// The inner error is the write's recorded refusal.
async fn collect_reply(
    node: &Node,
    request: DeviceRequest,
    context: RequestContext,
) -> Result<Result<Reply>> {
    let (sink, mut receiver) = FrameSink::create_channel();
    let collect = async move {
        let (mut decoder, mut reply) = (FrameDecoder::default(), Reply::default());
        while let Some(bytes) = receiver.recv().await {
            decoder.push_bytes(&bytes);
            while let Some(frame) = decoder.take_frame()? {
                match frame {
                    Frame::Snapshot(info) => reply.lsn = info.id.lsn,
                    Frame::Rows(mut result) => {
                        reply.rows = result.statements.pop().unwrap_or_default().into();
                        reply.read_token = Some(result.read_token);
                    }
                    Frame::Outcome { outcome, .. } => match outcome {
                        // A later error of the reply does not change the outcome.
                        Outcome::Committed { snapshot: SnapshotId { lsn, .. }, rows }
                        | Outcome::Unchanged { lsn, rows } => {
                            return Ok(Ok(Reply { lsn, rows, read_token: None }));
                        }
                        Outcome::Refused(error) => return Ok(Err(error)),
                    },
                    Frame::Undecided { error, .. } | Frame::Error(error) => return Err(error),
                    Frame::Done => return Ok(Ok(reply)),
                    _ => {}
                }
            }
        }
        bail!(Unavailable, "the reply is incomplete")
    };
    tokio::join!(node.handle_request(request, context, sink), collect).1
}

fn format_reply(reply: &Reply, transaction_id: Option<TransactionId>) -> Bytes {
    let mut json = convert_rows(&reply.rows);
    json["status"] = if transaction_id.is_some() { "committed" } else { "read" }.into();
    json["changed_row_count"] =
        transaction_id.map_or(Some(0), |_| reply.rows.changed_row_count).into();
    json["lsn"] = reply.lsn.into();
    json["transaction_id"] = Json::from(transaction_id.map(|id| id.to_string()));
    json["read_token"] = Json::from(reply.read_token.as_ref().map(|token| token.to_string()));
    format!("{json}\n").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mistake_in_a_body_is_named() {
        use SqlEndpoint::*;
        for (endpoint, fields, expected_cause) in [
            (Query, r#""transaction_id": null"#, "unknown field `transaction_id`"),
            (Execute, r#""transactionId": "1""#, "unknown field `transactionId`"),
            (Execute, r#""transaction_id": "7""#, "not a UUID"),
            (Execute, r#""mode": "script""#, "needs a new UUID in `transaction_id`"),
            (Execute, r#""mode": "strict""#, "expected `script`"),
            (Execute, r#""based_on": null"#, "must be a read token"),
            (Execute, r#""transaction_id": null"#, "invalid type: null"),
            (Execute, r#""based_on": 7"#, "must be a read token"),
            (Execute, r#""based_on": ["r4.!"]"#, "malformed"),
        ] {
            let body = format!(r#"{{"statements": ["DELETE FROM job"], {fields}}}"#);
            let error = parse_operation(endpoint, body.as_bytes(), 1).unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidArgument);
            assert!(error.message.contains(expected_cause), "{error}");
        }
    }
}
