//! Gives a warm device its replica, during the setup.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::link::{Link, LinkProfile};
use anyhow::{Context, Result};

use super::Device;
use super::process::{Process, ProcessStart};
use crate::driver::StoreImage;
use crate::random::create_stream;
use crate::setup::retry_transient;
use crate::transaction::EmptyResult;
use crate::workload::TransactionKind;

impl Device {
    /// Returns the store from which the devices of this database start: empty, or with a random
    /// `--resident-percent` of the pages.
    pub fn create_template(&self) -> Result<StoreImage> {
        let Some(percent) = self.environment.options.variations.resident_percent else {
            return Ok(StoreImage::default());
        };
        let link = Link::new(LinkProfile::default(), 0);
        let copy_name = Some(format!("{}-template", self.name));
        let process =
            Process::open_process(self, &link, ProcessStart { copy_name, ..Default::default() })?;
        process.set_online(true);
        let page_count = process.sync_replica()?.page_count as usize;
        let random =
            &mut create_stream(self.environment.plan.workload.seed, "resident", &self.name, 0);
        let indexes = rand::seq::index::sample(
            random,
            page_count,
            (page_count as f64 * percent / 100.0) as usize,
        );
        process
            .driver
            .replica
            .begin_pages()?
            .prefetch_pages(indexes.into_iter().map(|it| it as u32))?;
        process.set_online(false);
        let store = process.driver.store.clone();
        drop(process);
        Ok(store.copy_image())
    }

    /// Syncs, runs each distinct transaction of the device's steps once and rolls it back.
    pub fn warm_device(&self, template: &StoreImage) -> Result<()> {
        let (plan, group) = (self.get_plan(), self.get_group());
        let start = ProcessStart { image: template.clone(), ..Default::default() };
        let process = Process::open_process(self, &self.link, start)?;
        self.link.set_profile(LinkProfile::default());
        self.link.set_up();
        process.set_online(true);
        retry_transient(|| process.sync_replica())?;
        let schema = self.environment.plan.get_schema(plan.database_index);
        let names = group.list_steps().flat_map(|step| schema.list_step_transactions(step));
        let random = &mut self.environment.create_device_stream(plan, "warm");
        let mut names: Vec<&str> = names.collect::<BTreeSet<_>>().into_iter().collect();
        names.sort_by_key(|name| schema.transactions[*name].kind == TransactionKind::Read);
        for name in names {
            let transaction = self.draw_transaction(name, 0.0, random)?;
            let result = retry_transient(|| match transaction.kind {
                TransactionKind::Read => process.run_read(&transaction, false),
                TransactionKind::Write => {
                    process.driver.replica.dry_run_write(&transaction.script, process.mode)
                }
            });
            match result {
                Err(error) if transaction.classify_conflict(&error) == EmptyResult::Skip => {}
                result => result.with_context(|| format!("transaction {name}"))?,
            }
        }
        // The link stays up until the pages that follow a read have arrived.
        process.driver.replica.set_offline(true);
        process.set_online(false);
        self.inner.lock().process = Some(Arc::new(process));
        Ok(())
    }

    /// Connects once over the device's own link, and sleeps. Otherwise the transport would start
    /// the load with the round-trip time of the perfect link on which the device was warmed.
    pub fn finish_warming(&self) -> Result<()> {
        let process = self.inner.lock().process.clone().context("the device is not warm")?;
        self.link.set_profile(self.environment.get_link_profile(self.get_group()));
        process.set_online(true);
        retry_transient(|| process.client.get_admin().get_volume_info(&self.format_volume_name()))?;
        self.link.set_down();
        process.set_online(false);
        *self.calls.counters.lock() = Default::default();
        drop(process);
        let mut inner = self.inner.lock();
        inner.link_counters_at_start = self.link.get_counters();
        self.close_process_on_disk(&mut inner);
        Ok(())
    }
}
