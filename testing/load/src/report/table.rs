//! The report as text, for a terminal.

use std::fmt::Write;

use super::{Distribution, FaultReport, GroupReport, Report, ServerReport};

impl Distribution {
    fn format_cell(&self) -> String {
        match self.count {
            0 => "-".into(),
            _ => format!("{:.0} / {:.0} / {:.0}", self.p50, self.p99, self.max),
        }
    }
}

fn format_number(value: f64, precision: usize) -> String {
    if value.is_finite() { format!("{value:.precision$}") } else { "-".into() }
}

fn format_columns(rows: &[Vec<String>]) -> String {
    let get_width = |index: usize| rows.iter().map(|row| row[index].len()).max().unwrap_or(0);
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().enumerate().map(|(index, cell)| match (index, get_width(index)) {
            (0, width) => format!("{cell:<width$}"),
            (_, width) => format!("  {cell:>width$}"),
        });
        cells.collect::<String>() + "\n"
    };
    rows.iter().map(format_row).collect()
}

impl Report {
    fn format_groups(&self) -> String {
        type Column = (&'static str, fn(&GroupReport) -> String);
        let columns: [Column; 14] = [
            ("devices", |group| group.counters.device_count.to_string()),
            ("wake_to_first_ack", |group| group.wake_to_first_ack_ms.format_cell()),
            ("wake_to_complete", |group| group.wake_to_complete_ms.format_cell()),
            ("commit_latency", |group| group.commit_latency_ms.format_cell()),
            ("wakes ok", |group| format_number(group.wake_completion_ratio, 4)),
            ("writes ok", |group| format_number(group.write_completion_ratio, 4)),
            ("worst", |group| format_number(group.min_device_completion_ratio.into(), 3)),
            ("attempts", |group| format_number(group.attempts_per_commit, 2)),
            ("conflicts", |group| format_number(group.conflict_rate, 3)),
            ("req/wake", |group| format_number(group.requests_per_wake, 1)),
            ("KB down", |group| format_number(group.bytes_down_per_wake / 1e3, 1)),
            ("KB up", |group| format_number(group.bytes_up_per_wake / 1e3, 1)),
            ("pkt down", |group| format_number(group.datagrams_down_per_wake, 1)),
            ("pkt up", |group| format_number(group.datagrams_up_per_wake, 1)),
        ];
        let header = ["group"].into_iter().chain(columns.map(|(title, _)| title));
        let groups = self.groups.iter().map(|(name, group)| (name.as_str(), group));
        let rows = groups.chain([("total", &self.total)]).map(|(name, group)| {
            let cells = columns.iter().map(|(_, format_cell)| format_cell(group));
            std::iter::once(name.to_owned()).chain(cells).collect()
        });
        let header = header.map(str::to_owned).collect();
        format_columns(&std::iter::once(header).chain(rows).collect::<Vec<_>>())
    }

    fn format_phases(&self) -> String {
        let all = self.groups.iter().map(|(name, group)| (name.clone(), &group.wake_phases));
        let slowest =
            self.slowest_wakes.iter().map(|(name, it)| (format!("{name}, slowest 1%"), it));
        let rows = all.chain(slowest).filter(|(_, it)| it.write_ms.count > 0).map(|(name, it)| {
            let counts = [it.write_ms.count, it.refused_wake_count].map(|count| count.to_string());
            let parts = [it.first_read_ms, it.before_write_ms, it.write_ms];
            [name].into_iter().chain(counts).chain(parts.map(|it| it.format_cell())).collect()
        });
        let header = ["group", "wakes", "refused", "first read", "before write", "first write"];
        let header = header.map(str::to_owned).to_vec();
        format_columns(&std::iter::once(header).chain(rows).collect::<Vec<_>>())
    }

    /// Returns the report for a terminal.
    pub fn format_table(&self) -> String {
        let mut text = String::new();
        // Writing to a `String` cannot fail.
        let _ = self.write_table(&mut text);
        text
    }

    fn write_table(&self, text: &mut String) -> std::fmt::Result {
        let Self { workload, mode, scale, duration_s, simulator, .. } = self;
        let variations = self.variations.join(" ");
        writeln!(text, "{workload}: {mode} mode, scale {scale}, {duration_s} s {variations}")?;
        writeln!(text, "Latencies are p50 / p99 / max in ms; KB and packets are per wake.\n")?;
        writeln!(text, "{}", self.format_groups())?;
        writeln!(text, "{}", self.format_phases())?;
        let peak_rate = self.commits_by_second.iter().max().unwrap_or(&0);
        writeln!(text, "commits/s: {:.1} (best second: {peak_rate})", self.commits_per_s)?;
        writeln!(
            text,
            "simulator: {} workers, {:.1} CPU s, {} MB, scheduling lag {} ms",
            simulator.worker_count,
            simulator.cpu_s,
            simulator.peak_resident_bytes / 1_000_000,
            simulator.scheduling_lag_ms.format_cell()
        )?;
        for ServerReport { name, cpu_s, peak_resident_bytes, .. } in &self.servers {
            writeln!(text, "{name}: {cpu_s:.1} CPU s, {} MB", peak_resident_bytes / 1_000_000)?;
        }
        const MAX_PRINTED_COUNT: usize = 12;
        for fault in self.faults.iter().filter(|_| self.faults.len() <= MAX_PRINTED_COUNT) {
            let FaultReport { at_s, action, process, max_commit_gap_ms, .. } = fault;
            writeln!(text, "{at_s:.1} s: {action} {process}, commit gap {max_commit_gap_ms} ms")?;
        }
        let phases = self.phases_s.iter().map(|(name, time_s)| format!("{name} {time_s:.1} s"));
        writeln!(text, "phases: {}", phases.collect::<Vec<_>>().join(", "))?;
        for violation in self.violations.iter().take(MAX_PRINTED_COUNT) {
            writeln!(text, "violation: {violation}")?;
        }
        writeln!(
            text,
            "{}: {} operations, {} process faults, {} violations, {} unresolved writes",
            if self.passed { "PASSED" } else { "FAILED" },
            self.operation_count,
            self.faults.len(),
            self.violation_count,
            self.unresolved_write_count
        )
    }
}
