//! Expands a workload at a scale into its databases and devices. Every process of a run computes
//! the same plan, so they refer to databases and devices by index.

use anyhow::{Result, ensure};

use crate::random::compute_zipf;
use crate::workload::{DatabaseGroup, DeviceGroup, InitialState, Schema, Workload};

const MAX_GROUP_SIZE: f64 = 10_000_000.0;

/// One database.
#[derive(Clone, Debug)]
pub struct DatabasePlan {
    pub group_index: usize,
    pub index_in_group: u64,
    /// `:row_count`; 0 for a database that is a copy of a file.
    pub row_count: u64,
    /// The format's H: the largest `commits_behind` of its devices.
    pub backlog_count: u64,
}

/// One device.
#[derive(Clone, Debug)]
pub struct DevicePlan {
    pub group_index: usize,
    pub index_in_group: u64,
    /// An index into [`Plan::databases`].
    pub database_index: usize,
    /// `:device_index`.
    pub device_index: u64,
    /// Scaled; `None` for a cold device.
    pub commits_behind: Option<u64>,
}

/// A workload with all its databases and devices.
#[derive(Clone, Debug)]
pub struct Plan {
    pub workload: Workload,
    pub databases: Vec<DatabasePlan>,
    pub devices: Vec<DevicePlan>,
}

fn scale_count(count: u32, scale: f64) -> Result<u64> {
    let scaled_count = (f64::from(count) * scale).round().max(1.0);
    ensure!(scaled_count <= MAX_GROUP_SIZE, "count {scaled_count} is above {MAX_GROUP_SIZE}");
    Ok(scaled_count as u64)
}

fn compute_row_count(group: &DatabaseGroup, index: u64, scale: f64) -> u64 {
    let divisor = ((index + 1) as f64 / scale).max(1.0).powf(group.size_skew);
    group.row_count.map_or(0, |count| (count as f64 / divisor).max(group.min_row_count) as u64)
}

impl Plan {
    /// Expands a validated `workload`.
    pub fn new(workload: Workload, scale: f64) -> Result<Self> {
        ensure!(scale > 0.0 && scale.is_finite(), "scale {scale} is not a positive number");
        let mut databases = Vec::new();
        let mut database_ranges = std::collections::BTreeMap::new();
        for (group_index, group) in workload.databases.iter().enumerate() {
            let count = if group.count == 1 { 1 } else { scale_count(group.count, scale)? };
            database_ranges.insert(&group.name, (databases.len(), count));
            databases.extend((0..count).map(|index_in_group| DatabasePlan {
                group_index,
                index_in_group,
                row_count: compute_row_count(group, index_in_group, scale),
                backlog_count: 0,
            }));
        }
        let mut devices = Vec::new();
        let mut device_counts = vec![0; databases.len()];
        for (group_index, group) in workload.devices.iter().enumerate() {
            let (first_index, database_count) = database_ranges[&group.databases];
            let count = scale_count(group.count, scale)?;
            let commits_behind = (group.initial_state == InitialState::Warm)
                .then(|| (group.commits_behind as f64 * scale.min(1.0)).round() as u64);
            for index_in_group in 0..count {
                let quantile = (index_in_group as f64 + 0.5) / count as f64;
                let offset = compute_zipf(database_count, group.database_skew, quantile);
                let database_index = first_index + offset as usize;
                let backlog_count = &mut databases[database_index].backlog_count;
                *backlog_count = commits_behind.unwrap_or(0).max(*backlog_count);
                devices.push(DevicePlan {
                    group_index,
                    index_in_group,
                    database_index,
                    device_index: device_counts[database_index],
                    commits_behind,
                });
                device_counts[database_index] += 1;
            }
        }
        Ok(Self { workload, databases, devices })
    }

    /// Returns the group of database `database_index`.
    pub fn get_database_group(&self, database_index: usize) -> &DatabaseGroup {
        &self.workload.databases[self.databases[database_index].group_index]
    }

    /// Returns the schema of database `database_index`.
    pub fn get_schema(&self, database_index: usize) -> &Schema {
        &self.workload.schemas[&self.get_database_group(database_index).schema]
    }

    /// Returns `GROUP-INDEX` for database `database_index`.
    pub fn format_database_name(&self, database_index: usize) -> String {
        let index_in_group = self.databases[database_index].index_in_group;
        format!("{}-{index_in_group}", self.get_database_group(database_index).name)
    }

    /// Returns the group of `device`.
    pub fn get_device_group(&self, device: &DevicePlan) -> &DeviceGroup {
        &self.workload.devices[device.group_index]
    }

    /// Returns `GROUP-INDEX` for `device`.
    pub fn format_device_name(&self, device: &DevicePlan) -> String {
        format!("{}-{}", self.get_device_group(device).name, device.index_in_group)
    }

    /// Returns the distinct `commits_behind` values in descending order. The last is always 0.
    pub fn list_warm_stages(&self) -> Vec<u64> {
        let values = self.devices.iter().filter_map(|device| device.commits_behind).chain([0]);
        values.collect::<std::collections::BTreeSet<_>>().into_iter().rev().collect()
    }
}
