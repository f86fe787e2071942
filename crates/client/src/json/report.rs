//! The one serializer of the results of client calls.
//!
//! Each function destructures its argument, so that a new field cannot be left out unnoticed.

use lazypage_core::{Result, bail};
use serde_json::{Value as Json, json};

use super::{convert_error, convert_rows, convert_script, convert_value, parse_value};
use crate::{
    ColumnConflict, OutboxWrite, Replica, ReplicaStatus, Resolution, RowConflict, Statistics,
    SyncReport, UploadProgress, WriteConflict, WriteResult, WriteStatus,
};

/// Converts an outbox entry. `error` is the kind, and `script` is in the form of [`parse_script`].
pub fn convert_outbox_write(write: &OutboxWrite) -> Json {
    let mut json = write.error.as_ref().map_or_else(|| json!({ "error": null }), convert_error);
    let statements = write.script.iter().flat_map(|script| &script.statements);
    json["transaction_id"] = write.transaction_id.to_string().into();
    json["state"] = write.state.as_str().into();
    json["mode"] = format!("{:?}", write.mode).to_lowercase().into();
    json["statements"] = statements.map(|statement| statement.sql.as_str()).collect();
    let convert_row =
        |(table, key): &(String, Vec<_>)| json!({ "table": table, "key": convert_key(key) });
    json["changed_rows"] = write.changed_rows.iter().map(convert_row).collect();
    json["progress"] = convert_upload_progress(write.progress);
    json["script"] =
        write.script.as_ref().filter(|_| !write.has_omitted_parameters).map(convert_script).into();
    json["has_omitted_parameters"] = write.has_omitted_parameters.into();
    json
}

/// Converts the progress of an upload.
pub fn convert_upload_progress(progress: UploadProgress) -> Json {
    let UploadProgress { sent_bytes, total_bytes } = progress;
    json!({ "sent_bytes": sent_bytes, "total_bytes": total_bytes })
}

fn convert_key(key: &[(String, crate::Value)]) -> Json {
    key.iter().map(|(name, value)| (name, convert_value(value))).collect()
}

fn convert_row_conflict(row: &RowConflict) -> Json {
    let RowConflict {
        table,
        key,
        cause,
        is_deleted_by_me,
        is_deleted_by_them,
        is_inserted_by_them,
        is_replaced,
        columns,
    } = row;
    let columns = columns.iter().map(|ColumnConflict { name, base, mine, theirs }| {
        let [base, mine, theirs] = [base, mine, theirs].map(convert_value);
        json!({ "name": name, "base": base, "mine": mine, "theirs": theirs })
    });
    json!({
        "table": table,
        "key": convert_key(key),
        "cause": cause.as_str(),
        "is_inserted_by_them": is_inserted_by_them,
        "is_deleted_by_me": is_deleted_by_me,
        "is_deleted_by_them": is_deleted_by_them,
        "is_replaced": is_replaced,
        "columns": columns.collect::<Json>(),
    })
}

/// Converts a conflict: the fields of its error, with `token`, `rows` and `blocked_ids`.
pub fn convert_write_conflict(conflict: &WriteConflict) -> Json {
    let WriteConflict { token, transaction_id, error, rows, blocked_ids } = conflict;
    let mut json = convert_error(error);
    json["token"] = token.to_string().into();
    json["transaction_id"] = transaction_id.to_string().into();
    json["rows"] = rows.iter().map(convert_row_conflict).collect();
    json["blocked_ids"] = blocked_ids.iter().map(ToString::to_string).collect();
    json
}

/// Parses `"mine"`, `"theirs"`, an object of values by column name, or an array with one of those
/// for each row.
pub fn parse_resolution(json: &Json) -> Result<Resolution> {
    match json {
        Json::String(text) if text == "mine" => Ok(Resolution::KeepMine),
        Json::String(text) if text == "theirs" => Ok(Resolution::KeepTheirs),
        Json::Array(items) => {
            items.iter().map(parse_resolution).collect::<Result<_>>().map(Resolution::PerRow)
        }
        Json::Object(values) => {
            let values = values.iter().map(|(name, json)| Ok((name.clone(), parse_value(json)?)));
            values.collect::<Result<_>>().map(Resolution::Values)
        }
        _ => bail!(
            InvalidArgument,
            "resolution {json} is not \"mine\", \"theirs\", an object or an array"
        ),
    }
}

/// Converts a list of outbox entries.
pub fn convert_outbox(writes: &[OutboxWrite]) -> Json {
    writes.iter().map(convert_outbox_write).collect()
}

/// Converts the result of a sync.
pub fn convert_sync_report(report: &SyncReport) -> Json {
    let SyncReport { snapshot, committed, forced, refused, failed_pins, was_reset, statistics } =
        report;
    let [committed, forced] = [committed, forced].map(|commits| {
        Json::from_iter(
            commits
                .iter()
                .map(|(id, it)| json!({ "transaction_id": id.to_string(), "lsn": it.lsn })),
        )
    });
    let failed_pins = failed_pins
        .iter()
        .map(|(name, error)| json!({ "name": name, "message": error.to_string() }));
    let json = json!({
        "lsn": snapshot.id.lsn,
        "committed": committed,
        "forced": forced,
        "conflicts": convert_outbox(refused),
        "failed_pins": failed_pins.collect::<Json>(),
        "was_reset": was_reset,
    });
    add_statistics(json, *statistics)
}

/// Converts the result of a read. The rows are those of its last statement.
#[cfg(feature = "sql")]
pub fn convert_query_result(result: &crate::QueryResult) -> Json {
    let crate::QueryResult { rows, earlier_rows: _, read_token, view, statistics } = result;
    let crate::ViewInfo { snapshot, included_write_count, missing_write_count, .. } = view;
    let mut json = convert_rows(rows);
    json["read_token"] = read_token.to_string().into();
    json["lsn"] = snapshot.id.lsn.into();
    json["included_write_count"] = (*included_write_count).into();
    json["missing_write_count"] = (*missing_write_count).into();
    json["assumed_write_count"] = view.assumed_write_count.into();
    add_statistics(json, *statistics)
}

/// Converts the result of a transaction that may write.
pub fn convert_write_result(result: &WriteResult) -> Json {
    let WriteResult {
        status,
        lsn,
        rows,
        is_forced,
        transaction_id,
        read_token,
        attempt_count,
        statistics,
    } = result;
    let mut json = convert_rows(rows);
    json["changed_row_count"] = match status {
        WriteStatus::Read => 0.into(),
        _ => rows.changed_row_count.into(),
    };
    json["status"] = format_write_status(*status).into();
    json["lsn"] = (*lsn).into();
    json["transaction_id"] = transaction_id.map(|id| id.to_string()).into();
    json["read_token"] = read_token.as_ref().map(ToString::to_string).into();
    json["is_forced"] = (*is_forced).into();
    json["attempt_count"] = (*attempt_count).into();
    add_statistics(json, *statistics)
}

/// Sets the network use in the object `json`.
pub fn add_statistics(mut json: Json, statistics: Statistics) -> Json {
    let Statistics { pages_fetched, bytes_down, bytes_up, round_trips } = statistics;
    json["pages_fetched"] = pages_fetched.into();
    json["bytes_down"] = bytes_down.into();
    json["bytes_up"] = bytes_up.into();
    json["round_trips"] = round_trips.into();
    json
}

/// Returns the status of `replica`, with its network use so far.
pub fn describe_status(replica: &Replica) -> Json {
    let ReplicaStatus {
        snapshot,
        resident_page_count,
        queued_write_count,
        refused_write_count,
        is_offline,
    } = replica.get_status();
    let json = json!({
        "lsn": snapshot.map(|snapshot| snapshot.id.lsn),
        "page_count": snapshot.map(|snapshot| snapshot.page_count),
        "resident_page_count": resident_page_count,
        "queued_write_count": queued_write_count,
        "refused_write_count": refused_write_count,
        "is_offline": is_offline,
        "upload_progress": convert_upload_progress(replica.get_upload_progress()),
    });
    add_statistics(json, replica.get_statistics())
}

/// Returns `read`, `queued` or `committed`. A write that changed nothing counts as committed.
pub fn format_write_status(status: WriteStatus) -> &'static str {
    match status {
        WriteStatus::Read => "read",
        WriteStatus::Queued => "queued",
        WriteStatus::Committed(_) | WriteStatus::Unchanged => "committed",
    }
}
