//! Carries the uses of names from a backup's newest restore point into the restore of an earlier one.
//!
//! Tokens outlive a restore. One that was issued for a later volume of a name must open neither the
//! restored volume of that name, nor a new one.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use bytes::Bytes;
use lazypage_core::{Digest, Result};

use crate::{
    RetiredName,
    checkpoint::Checkpoint,
    state::{ShardHeader, Volume},
};

/// A backup's newest restore point, if that is later than the restored one.
pub trait NewestPoint: Sync {
    /// Returns the captured state of the shard `shard_id`, or `None` if there is no later one.
    fn read_state(&self, shard_id: u32) -> impl Future<Output = Result<Option<Bytes>>> + Send;
    /// Returns a Unix time at or before the capture of the restored state of the shard `shard_id`.
    fn get_restored_time_ms(&self, shard_id: u32) -> u64;
    /// Returns the home shard of `name`.
    fn find_home_shard(&self, name: &str) -> u32;
}

/// The uses of names in one shard's newest state.
#[derive(Default)]
struct NameUses {
    header: ShardHeader,
    held_names: BTreeSet<Arc<str>>,
}

impl NameUses {
    fn collect(Checkpoint { header, volumes }: &Checkpoint) -> Self {
        let named = volumes.iter().filter(|volume| volume.is_named());
        Self { header: header.clone(), held_names: named.map(|it| it.name.clone()).collect() }
    }

    /// On the home shard of its name, returns whether another volume than `volume` has or had that name
    /// last. `volume` is on the shard `shard_id`, and no longer has the name.
    fn has_namesake(&self, volume: &Volume, shard_id: u32) -> bool {
        let delegation = self.header.name_directory.delegations.get(&*volume.name);
        let retired_name = self.header.find_retired_name(&volume.name);
        self.held_names.contains(&volume.name)
            || delegation.and_then(|it| it.holder).is_some_and(|holder| holder != shard_id)
            || retired_name.is_some_and(|it| !volume.has_had_id(it.volume_id))
    }
}

pub(super) async fn read_checkpoint(
    point: &impl NewestPoint,
    shard_id: u32,
) -> Result<Option<Checkpoint>> {
    let Some(state) = point.read_state(shard_id).await? else { return Ok(None) };
    Checkpoint::decode(&state).await.map(Some)
}

/// Updates the refused tokens and the retired names of `restored`, a state of the shard `shard_id`.
/// `newest` is that shard's state in `point`.
pub(super) async fn add_later_namesakes(
    restored: &mut Checkpoint,
    newest: &Checkpoint,
    shard_id: u32,
    point: &impl NewestPoint,
) -> Result<()> {
    let mut volumes_by_name = BTreeMap::<&str, Vec<&Volume>>::new();
    for volume in &newest.volumes {
        volumes_by_name.entry(&volume.name).or_default().push(volume);
    }
    let capture_time_ms = restored.header.time.wall_ms.max(point.get_restored_time_ms(shard_id));
    let mut uses_by_shard = BTreeMap::from([(shard_id, NameUses::collect(newest))]);
    for volume in restored.volumes.iter_mut().map(Arc::make_mut) {
        let namesakes = volumes_by_name.get(&*volume.name).map_or(&[][..], Vec::as_slice);
        let later = namesakes.iter().find(|it| it.has_had_id(volume.head.snapshot.volume_id));
        if let Some(later) = later {
            volume.lineage.inherit_tokens(Some(&later.build_retired_name()));
            if later.is_named() {
                continue;
            }
        }
        let home_id = point.find_home_shard(&volume.name);
        if let Entry::Vacant(entry) = uses_by_shard.entry(home_id) {
            let home = read_checkpoint(point, home_id).await?;
            entry.insert(home.as_ref().map(NameUses::collect).unwrap_or_default());
        }
        let (home, latest) = (&uses_by_shard[&home_id], later.copied().unwrap_or(volume));
        if namesakes.iter().any(|it| it.is_named()) || home.has_namesake(latest, shard_id) {
            let release_ms = latest.deletion.as_ref().map_or(capture_time_ms, |it| it.time.wall_ms);
            volume.lineage.refuse_tokens_until_recovery(release_ms);
        } else if let Some(retired_name) = home.header.find_retired_name(&volume.name) {
            volume.lineage.inherit_tokens(Some(retired_name));
        }
    }
    retire_lost_names(restored, newest, |name| point.find_home_shard(name) == shard_id);
    Ok(())
}

/// Records each name of `newest` as used. That has no effect while a restored volume has it.
fn retire_lost_names(
    restored: &mut Checkpoint,
    newest: &Checkpoint,
    is_home: impl Fn(&str) -> bool,
) {
    let restored_ids =
        BTreeSet::from_iter(restored.volumes.iter().map(|it| it.head.snapshot.volume_id));
    let header = &mut restored.header;
    header.retired_names.extend(newest.header.retired_names.clone());
    // A deletion below the lineage's cluster version has retired no name.
    let deleted = newest.volumes.iter().filter(|it| it.deletion.is_some());
    let deleted_names = deleted.map(|it| Digest::hash_bytes(it.name.as_bytes()));
    header.add_deleted_names(newest.header.iter_deleted_names().chain(deleted_names));
    for volume in newest.volumes.iter().filter(|it| it.is_named() && is_home(&it.name)) {
        if !restored_ids.contains(&volume.head.snapshot.volume_id) {
            header.retire_name(
                Digest::hash_bytes(volume.name.as_bytes()),
                volume.build_retired_name(),
            );
        }
    }
    for name in newest.header.name_directory.delegations.keys() {
        if !header.name_directory.delegations.contains_key(name) && !header.has_retired_name(name) {
            header.retire_name(Digest::hash_bytes(name.as_bytes()), RetiredName::default());
        }
    }
}
