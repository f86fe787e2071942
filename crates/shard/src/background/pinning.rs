//! Pins the layer metadata of the volumes, for the case that object storage fails. A follower does
//! so too, since it may be elected during the outage.

use std::{collections::BTreeMap, time::Duration};

use lazypage_core::VolumeId;
use lazypage_layers::{Manifest, MetadataPin};
use tokio::time::{Instant, sleep};

use crate::Shard;

const PIN_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
struct PinnedVolume {
    manifest: Manifest,
    pin: Option<MetadataPin>,
    is_leader: bool,
    retry_time: Option<Instant>,
}

impl Shard {
    pub(super) async fn run_pinning_loop(&self) {
        let mut volumes = BTreeMap::<VolumeId, PinnedVolume>::new();
        loop {
            sleep(PIN_INTERVAL).await;
            let manifests: BTreeMap<_, _> = {
                let state = self.lock_state();
                // A write with a supplied id also searches the deleted volumes with its volume's name.
                (state.iter_volumes())
                    .filter(|it| it.deletion.is_none() || state.has_named_volume(&it.name))
                    .map(|volume| (volume.head.snapshot.volume_id, volume.manifest.clone()))
                    .collect()
            };
            volumes.retain(|volume_id, _| manifests.contains_key(volume_id));
            let is_leader = self.get_status().is_serving;
            for (volume_id, manifest) in manifests {
                let volume = volumes.entry(volume_id).or_default();
                if std::mem::replace(&mut volume.is_leader, is_leader) != is_leader {
                    (volume.manifest, volume.retry_time) = Default::default();
                }
                if volume.manifest == manifest || volume.retry_time > Some(Instant::now()) {
                    continue;
                }
                match self.layer_store.pin_metadata(&manifest, is_leader).await {
                    Ok(pin) => (volume.manifest, volume.pin) = (manifest, Some(pin)),
                    // The reads that need the metadata report the failure.
                    Err(_) => volume.retry_time = Some(Instant::now() + RETRY_DELAY),
                }
            }
        }
    }
}
