//! The JSON form of an [`Event`].

use lazypage_core::Outcome;
use serde_json::{Value as Json, json};

use super::{convert_error, convert_query_result, convert_sync_report};
use crate::Event;

/// Converts an event. `type` is the name of its variant in snake case.
pub fn convert_event(event: &Event) -> Json {
    match event {
        Event::Rows { watch_id, result: Ok(result) } => {
            json!({ "type": "rows", "watch_id": watch_id, "result": convert_query_result(result) })
        }
        Event::Rows { watch_id, result: Err(error) } => {
            json!({ "type": "rows", "watch_id": watch_id, "error": convert_error(error) })
        }
        Event::Synced(report) => json!({ "type": "synced", "report": convert_sync_report(report) }),
        Event::SyncFailed(error) => json!({ "type": "sync_failed", "error": convert_error(error) }),
        Event::DataChanged => json!({ "type": "data_changed" }),
        Event::WriteDecided { transaction_id, outcome } => {
            let mut json = match outcome {
                Outcome::Committed { snapshot, .. } => {
                    json!({ "status": "committed", "lsn": snapshot.lsn })
                }
                Outcome::Unchanged { lsn, .. } => json!({ "status": "unchanged", "lsn": lsn }),
                Outcome::Refused(error) => {
                    json!({ "status": "refused", "error": convert_error(error) })
                }
            };
            json["type"] = "write_decided".into();
            json["transaction_id"] = transaction_id.to_string().into();
            json
        }
        Event::OutboxChanged { queued_write_count, refused_write_count } => json!({
            "type": "outbox_changed",
            "queued_write_count": queued_write_count,
            "refused_write_count": refused_write_count,
        }),
    }
}
