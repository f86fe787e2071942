//! The parts of `cluster status` about data that is lost, or that one zone's loss would take.

use lazypage_core::zones::{check_zone_keys, check_zones};
use lazypage_placement::{ClusterStatus, METADATA_GROUP_ID, NodeState};
use lazypage_shard::MissingObjects;
use lazypage_store::{StoreReport, StoreState};
use serde_json::{Value, json};

use crate::output::Report;

/// Lists what the loss of one zone would destroy or halt. Without zones, it lists the stores that
/// hold the only copy of an object.
pub(super) fn list_unsafe_placements(status: &ClusterStatus, stores: &[StoreReport]) -> Vec<Value> {
    let nodes = status.topology.nodes.values().filter(|node| node.state == NodeState::Active);
    let node_zones =
        Vec::from_iter(nodes.map(|node| (node.address.name.clone(), node.address.zone.as_deref())));
    let active_stores = stores.iter().filter(|store| store.state == StoreState::Active);
    let store_zones =
        Vec::from_iter(active_stores.map(|store| (store.name.clone(), store.zone.as_deref())));
    let zone_error = check_zone_keys(&[&node_zones[..], &store_zones].concat())
        .and_then(|()| check_zones("node", &node_zones))
        .and_then(|()| check_zones("store", &store_zones));
    let mut rows =
        Vec::from_iter(zone_error.err().map(|error| ("cluster".to_owned(), error.message)));
    rows.extend(status.topology.groups.keys().filter_map(|&group_id| {
        let reason = format!(
            "several of its replicas are in zone {:?}",
            status.find_repeated_zone(group_id)?
        );
        Some(match group_id {
            METADATA_GROUP_ID => ("metadata".to_owned(), reason),
            shard_id => (format!("shard {shard_id}"), reason),
        })
    }));
    rows.extend(
        stores
            .iter()
            .filter_map(|store| Some((store.name.clone(), describe_unsafe_copies(store)?))),
    );
    rows.into_iter().map(|(name, reason)| json!({ "name": name, "reason": reason })).collect()
}

fn describe_unsafe_copies(store: &StoreReport) -> Option<String> {
    let object_count = store.status.as_ref().and_then(|status| status.unprotected_object_count);
    match (object_count, &store.zone) {
        (Some(count @ 1..), None) => {
            Some(format!("{count} of its objects have no confirmed copy on another store"))
        }
        (Some(count @ 1..), Some(zone)) => {
            Some(format!("{count} of its objects have no confirmed copy outside zone {zone:?}"))
        }
        (_, Some(zone)) if !store.is_zone_verified => {
            Some(format!("it has not yet found all its objects outside zone {zone:?}"))
        }
        _ => None,
    }
}

/// Appends the shards that lack objects, and the number without a result. `audits` is in shard order.
pub(super) fn append_missing_objects(report: &mut Report, audits: &[Option<&MissingObjects>]) {
    let rows = Vec::from_iter(audits.iter().enumerate().filter_map(|(shard_id, audit)| {
        let mut row = json!(audit.filter(|missing| missing.object_count > 0)?);
        row["shard"] = shard_id.into();
        Some(row)
    }));
    if !rows.is_empty() {
        let columns = ["shard", "object_count", "first_object", "volumes"];
        report.append_report(Report::from_list("missing_objects", rows, &columns));
    }
    if let shard_count @ 1.. = audits.iter().filter(|audit| audit.is_none()).count() {
        let text = format!("{shard_count} shards have not been checked for missing objects");
        report.append_report(Report::new(json!({ "unchecked_shard_count": shard_count }), text));
    }
}
