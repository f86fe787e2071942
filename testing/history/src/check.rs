//! Checks a history, one volume at a time.
//!
//! Every reply is a claim about the volume's one sequence of snapshots. The checker first collects
//! the claims into a model, and then verifies each one against all others and against real time.

mod calls;
mod leases;
mod page_model;
mod pages;
mod replicas;
mod snapshots;
mod writes;

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;

use self::{page_model::PageModel, snapshots::Snapshots, writes::Writes};
use crate::{
    Report,
    event::{Event, EventBody},
    file::read_events,
    report::Findings,
};

const DEFAULT_LEASE_DURATION_NS: u64 = 45 * 24 * 60 * 60 * 1_000_000_000;

/// Records a violation: `report_violation!(findings, WrongPage, "page {index} ...")`.
macro_rules! report_violation {
    ($findings:expr, $kind:ident, $($format:tt)+) => {
        $findings.add_violation($crate::ViolationKind::$kind, format!($($format)+))
    };
}
pub(crate) use report_violation;

#[derive(Default)]
struct History {
    volumes: BTreeMap<String, Vec<Event>>,
    min_lease_duration_ns: Option<u64>,
}

/// Checks the history that was recorded into `directory`.
pub fn check_history(directory: &Path) -> Result<Report> {
    let mut history = History::default();
    read_events(directory, |event| history.add_event(event))?;
    Ok(history.check_volumes())
}

/// Checks a history whose events are in any order.
pub fn check_events(events: impl IntoIterator<Item = Event>) -> Report {
    let mut history = History::default();
    events.into_iter().for_each(|event| history.add_event(event));
    history.check_volumes()
}

impl History {
    fn add_event(&mut self, mut event: Event) {
        match event.body {
            EventBody::MinLeaseDuration(duration) => self.min_lease_duration_ns = Some(duration),
            _ => self.volumes.entry(std::mem::take(&mut event.volume)).or_default().push(event),
        }
    }

    fn check_volumes(self) -> Report {
        let lease_duration_ns = self.min_lease_duration_ns.unwrap_or(DEFAULT_LEASE_DURATION_NS);
        let mut report = Report::default();
        for (volume, mut events) in self.volumes {
            events.sort_by_key(|event| event.time);
            let is_deletion = |event: &Event| matches!(&event.body, EventBody::Request(_, request) if request.is_deletion);
            events.truncate(events.iter().position(is_deletion).unwrap_or(events.len()));
            let findings = &mut Findings { volume: &volume, report: &mut report };
            check_volume(&events, lease_duration_ns, findings);
        }
        report
    }
}

fn check_volume(events: &[Event], lease_duration_ns: u64, findings: &mut Findings) {
    let calls = calls::group_calls(events);
    findings.add_coverage("volumes", 1);
    findings.add_coverage("events", events.len());
    findings.add_coverage("calls", calls.len());
    let mut snapshots = Snapshots::collect_snapshots(events, findings);
    snapshots.check_calls(&calls, findings);
    let writes = Writes::collect_writes(&calls, findings);
    writes.check_writes(&calls, &snapshots, findings);
    let model = PageModel::build_model(events, &calls, &snapshots, &writes, findings);
    pages::check_pages(events, &calls, &snapshots, &model, findings);
    leases::check_leases(&calls, lease_duration_ns, findings);
    replicas::check_replicas(events, &snapshots, &writes, findings);
}
