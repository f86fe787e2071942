//! `device list` and `volume log --refused`.

use std::time::Duration;

use anyhow::Result;
use lazypage_client::{admin::Admin, json::convert_error};
use lazypage_core::Lsn;
use serde_json::json;

use crate::output::{Report, format_time};

pub fn list_devices(admin: &Admin, min_age: Duration) -> Result<Report> {
    let devices = admin.list_devices(min_age)?.into_iter().map(|device| {
        json!({
            "device": device.device,
            "volume": device.volume,
            "last_sync": format_time(device.last_sync_ms),
            "last_sync_ms": device.last_sync_ms,
            "lsn": device.lsn,
            "missed_commit_count": device.head_lsn.saturating_sub(device.lsn),
        })
    });
    let columns = ["device", "volume", "last_sync", "lsn", "missed_commit_count"];
    Ok(Report::from_list("devices", devices.collect(), &columns))
}

pub fn list_refusals(
    admin: &Admin,
    volume: &str,
    device: Option<&str>,
    until: Option<Lsn>,
    limit: u32,
) -> Result<Report> {
    let refusals = admin.list_refusals(volume, device, until, limit)?.into_iter().map(|refusal| {
        let mut json = convert_error(&refusal.error.with_transaction_id(refusal.transaction_id));
        json["lsn"] = refusal.lsn.into();
        json["time"] = format_time(refusal.time_ms).into();
        json["time_ms"] = refusal.time_ms.into();
        json["device"] = refusal.device.into();
        json
    });
    let columns = ["lsn", "time", "device", "transaction_id", "error", "message"];
    Ok(Report::from_list("refusals", refusals.collect(), &columns))
}
