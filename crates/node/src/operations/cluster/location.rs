//! Reports the node's directory and storage settings to the metadata, until those are confirmed.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Result, bail};
use lazypage_placement::{
    Directory, DirectoryReport, Placement, StorageAddress, StorageEvidence, Update,
};
use lazypage_store::{ObjectStorageConfig, StoreAddress, StoreClient, read_directory_fingerprint};
use tokio::time::sleep;

use super::ownership::get_ownership;
use crate::{NodeConfig, node::Node, topology::convert_placement_error};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after an attempt that has not confirmed the storage settings.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Location {
    node_id: u64,
    directory: Arc<Directory>,
    fingerprint: u64,
    /// Without the current stores.
    storage_address: StorageAddress,
    store_client: Option<StoreClient>,
}

impl Location {
    /// Describes a node whose directory and storage never move.
    pub fn create_fixed(node: &Node) -> Self {
        Self {
            node_id: node.id,
            directory: node.topology.directory.clone(),
            fingerprint: 0,
            storage_address: StorageAddress {
                endpoints: [String::new()].into(),
                ..Default::default()
            },
            store_client: None,
        }
    }

    pub fn new(
        config: &NodeConfig,
        directory: Arc<Directory>,
        store_client: Option<StoreClient>,
    ) -> Result<Self> {
        let (path, endpoints) = match &config.object_storage {
            ObjectStorageConfig::Store { stores } => {
                (String::new(), stores.iter().map(|it| it.address.clone()).collect())
            }
            ObjectStorageConfig::S3(s3) => (
                format!("{}/{}", s3.bucket, s3.prefix.trim_matches('/')),
                [s3.endpoint.clone()].into(),
            ),
        };
        let location = Self {
            node_id: config.id,
            directory,
            fingerprint: read_directory_fingerprint(&config.data_dir.join("log"))?,
            storage_address: StorageAddress { path, endpoints, ..Default::default() },
            store_client,
        };
        location.configure_store_client();
        Ok(location)
    }

    /// Lists the addresses of the configured stores.
    pub fn list_store_addresses(&self) -> impl Iterator<Item = String> {
        self.storage_address.endpoints.iter().filter(|_| self.store_client.is_some()).cloned()
    }

    /// Returns false if this node reaches too few stores for a put.
    pub fn reaches_enough_stores(&self) -> bool {
        self.store_client.as_ref().is_none_or(StoreClient::reaches_enough_stores)
    }

    fn configure_store_client(&self) {
        let Some(client) = &self.store_client else { return };
        let storage = &self.directory.get_topology().storage;
        storage.store_set_id.into_iter().for_each(|id| client.require_set_id(id));
        let stores = (storage.addresses.iter_equivalents(&self.storage_address))
            .flat_map(|it| it.stores.clone())
            .map(|(name, address)| StoreAddress { name, address });
        client.add_seeds(&Vec::from_iter(stores));
    }

    pub fn check_storage_address(&self) -> Result<()> {
        if !self.directory.get_topology().storage.addresses.is_confirmed(&self.storage_address) {
            bail!(
                Unavailable,
                "this node's storage settings have changed, and may name an outdated copy of the \
                 objects; restore them, or stop all nodes, copy all objects and start all with the \
                 new settings; `lazypage cluster activate NODE` accepts that node's storage as it is"
            );
        }
        Ok(())
    }

    pub fn is_directory_confirmed(&self) -> bool {
        self.directory
            .get_topology()
            .storage
            .directories
            .is_confirmed(self.node_id, self.fingerprint)
    }

    pub fn build_directory_report(&self) -> DirectoryReport {
        let stores =
            self.store_client.as_ref().and_then(|it| it.list_known_stores()).unwrap_or_default();
        let has_majority = 2 * stores.iter().filter(|it| it.1.is_some()).count() > stores.len();
        let fingerprints = stores.into_iter().filter_map(|(store, it)| Some((store.name, it?)));
        DirectoryReport {
            node_id: self.node_id,
            fingerprint: self.fingerprint,
            store_fingerprints: fingerprints.filter(|_| has_majority).collect(),
        }
    }

    /// Runs until it is dropped.
    pub async fn run_reports(&self, node: &Node) {
        let placement = &node.topology.placement;
        let follow_topology = async {
            let mut topology = self.directory.watch_topology();
            topology.mark_changed();
            while topology.changed().await.is_ok() {
                self.configure_store_client();
            }
        };
        let report_storage = async {
            while !get_ownership(node).has_found_claim() {
                sleep(POLL_INTERVAL).await;
            }
            tokio::join!(self.run_storage_reports(node), self.run_challenges(node));
        };
        tokio::join!(follow_topology, self.run_directory_reports(placement), report_storage);
    }

    async fn run_directory_reports(&self, placement: &Placement) {
        let mut last_report = None;
        loop {
            let (report, topology) = (self.build_directory_report(), self.directory.get_topology());
            if topology.cluster_id.is_some()
                && (last_report.as_ref() != Some(&report)
                    || topology.storage.directories.is_changed_by(&report))
                && placement.submit_update(Update::ReportDirectory(report.clone())).await.is_ok()
            {
                last_report = Some(report);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn run_storage_reports(&self, node: &Node) {
        loop {
            let is_confirmed = self.check_storage_address().is_ok();
            let result = match is_confirmed {
                true => self.update_confirmed_storage(node).await,
                false => self.report_unconfirmed_storage(node).await,
            };
            sleep(if is_confirmed && result.is_ok() { POLL_INTERVAL } else { RETRY_DELAY }).await;
        }
    }

    async fn submit_report(&self, node: &Node, evidence: StorageEvidence) -> Result<()> {
        let mut address = self.storage_address.clone();
        if let Some(client) = &self.store_client {
            let Some(stores) = client.list_known_stores() else { return Ok(()) };
            address.stores = stores.into_iter().map(|(it, _)| (it.name, it.address)).collect();
        }
        if self.directory.get_topology().storage.addresses.get_address(self.node_id)
            == Some(&address)
        {
            return Ok(());
        }
        let update = Update::ReportStorage(self.node_id, address, evidence);
        node.topology.placement.submit_update(update).await.map_err(convert_placement_error)
    }

    /// Commits the id of the set of stores to the metadata, and has the stores save it.
    ///
    /// A store without an id joins any set, so this must complete before the cluster holds data. It
    /// must not run before a listing has shown that no other cluster claims the stores.
    pub async fn assign_store_set_id(&self, placement: &Placement) -> Result<()> {
        let Some(client) = &self.store_client else { return Ok(()) };
        let topology = self.directory.get_topology();
        if topology.storage.store_set_id.is_none() {
            let Some(id) = client.get_set_id().or(topology.cluster_id) else {
                bail!(Unavailable, "the cluster has no id yet");
            };
            let update = Update::ProposeStoreSetId(id);
            placement.submit_update(update).await.map_err(convert_placement_error)?;
        }
        self.configure_store_client();
        client.distribute_set_id().await
    }

    async fn update_confirmed_storage(&self, node: &Node) -> Result<()> {
        // Release 0.3.0 chose the claim before the id.
        if self.directory.get_topology().storage.store_set_id.is_none() {
            self.assign_store_set_id(&node.topology.placement).await?;
        }
        self.submit_report(node, StorageEvidence::Claim).await
    }

    async fn report_unconfirmed_storage(&self, node: &Node) -> Result<()> {
        let mut is_complete = node.topology.placement.is_ready();
        for shard in node.topology.list_shards() {
            is_complete = is_complete && matches!(shard.is_storage_complete().await, Ok(true));
        }
        let evidence = if is_complete { StorageEvidence::Complete } else { StorageEvidence::Claim };
        self.submit_report(node, evidence).await
    }

    /// Confirms settings that are only another route to the storage of the running nodes.
    async fn run_challenges(&self, node: &Node) {
        loop {
            if self.check_storage_address().is_err()
                && matches!(get_ownership(node).send_challenge().await, Ok(true))
            {
                _ = self.submit_report(node, StorageEvidence::Shared).await;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
