//! The parts of large script parameters that devices have uploaded ahead of their writes.
//!
//! Invariant: `charged_bytes` is the sum over all parts, and is at most [`MAX_VOLUME_VALUE_BYTES`].

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use lazypage_core::{Digest, Error, PageSet, Result, wire::VALUE_CHUNK_BYTES};
use lazypage_layers::Extent;
use serde::{Deserialize, Serialize};

/// Above this, the device's values with the earliest deadlines are evicted.
pub const MAX_DEVICE_VALUE_BYTES: u64 = 256 << 20;
/// Above this, further parts get `Overloaded`.
pub const MAX_VOLUME_VALUE_BYTES: u64 = 4 << 30;
const QUOTA_RETRY_DELAY: Duration = Duration::from_secs(60);

/// Consecutive chunks of a value, in one object.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ValuePart {
    pub first_index: u32,
    pub extent: Extent,
}

impl ValuePart {
    fn get_indexes(&self) -> Range<u32> {
        let chunk_count = self.extent.length.div_ceil(VALUE_CHUNK_BYTES as u64) as u32;
        self.first_index..self.first_index.saturating_add(chunk_count)
    }

    /// A short chunk counts as a whole one, so the quotas also bound the number of parts.
    fn get_charged_bytes(&self) -> u64 {
        self.extent.length.next_multiple_of(VALUE_CHUNK_BYTES as u64)
    }
}

/// What is stored of one value. Parts may overlap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredValue {
    pub value_bytes: u32,
    pub parts: Vec<ValuePart>,
    /// The indexes of the chunks in `parts`.
    pub indexes: PageSet,
    charged_bytes: u64,
    deadline_ms: u64,
}

/// The staged values of one volume, by device and digest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StagedValues {
    devices: BTreeMap<Arc<str>, BTreeMap<Digest, Arc<StoredValue>>>,
    charged_bytes: u64,
    /// At or before the deadline of every value.
    deadline_ms: Option<u64>,
}

impl StagedValues {
    pub fn get_value(&self, device: &str, digest: Digest) -> Option<&Arc<StoredValue>> {
        self.devices.get(device)?.get(&digest)
    }

    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> {
        let values = self.devices.values().flat_map(BTreeMap::values);
        values.flat_map(|value| &value.parts).map(|part| part.extent)
    }

    /// Refuses `byte_count` more bytes if the volume's quota has no room for them.
    pub fn check_quota(&self, byte_count: u64) -> Result<()> {
        if self.charged_bytes + byte_count <= MAX_VOLUME_VALUE_BYTES {
            return Ok(());
        }
        let message = format!(
            "the volume has {} bytes of unfinished uploads, and the limit is \
             {MAX_VOLUME_VALUE_BYTES}",
            self.charged_bytes
        );
        Err(Error::overloaded(message, QUOTA_RETRY_DELAY))
    }

    /// Adds `part`, unless all of its chunks are stored. A value of another length is replaced.
    pub fn add_part(
        &mut self,
        device: &str,
        digest: Digest,
        value_bytes: u32,
        part: ValuePart,
        deadline_ms: u64,
    ) -> Result<()> {
        self.check_quota(part.get_charged_bytes())?;
        if self.get_value(device, digest).is_some_and(|value| value.value_bytes != value_bytes) {
            self.remove_value(device, digest);
        }
        let values = self.devices.entry(device.into()).or_default();
        let value = Arc::make_mut(values.entry(digest).or_default());
        (value.value_bytes, value.deadline_ms) = (value_bytes, deadline_ms);
        if value.indexes.insert_range(part.get_indexes()) > 0 {
            value.parts.push(part);
            value.charged_bytes += part.get_charged_bytes();
            self.charged_bytes += part.get_charged_bytes();
        }
        let values = self.devices.values().flat_map(|values| values.values());
        debug_assert_eq!(self.charged_bytes, values.map(|it| it.charged_bytes).sum::<u64>());
        self.lower_deadline(deadline_ms);
        while let Some(evicted_digest) = self.select_evicted_value(device, digest) {
            self.remove_value(device, evicted_digest);
        }
        Ok(())
    }

    /// Returns the value to evict while `device` is above its quota: `newest_digest` last.
    fn select_evicted_value(&self, device: &str, newest_digest: Digest) -> Option<Digest> {
        let values = self.devices.get(device)?;
        if values.values().map(|value| value.charged_bytes).sum::<u64>() <= MAX_DEVICE_VALUE_BYTES {
            return None;
        }
        let oldest =
            values.iter().min_by_key(|(it, value)| (**it == newest_digest, value.deadline_ms));
        oldest.map(|(digest, _)| *digest)
    }

    /// Makes the values expire at `deadline_ms` at the latest.
    pub fn release_values(&mut self, device: &str, digests: &[Digest], deadline_ms: u64) {
        for digest in digests {
            if let Some(value) = self.devices.get_mut(device).and_then(|it| it.get_mut(digest)) {
                Arc::make_mut(value).deadline_ms = value.deadline_ms.min(deadline_ms);
                self.lower_deadline(deadline_ms);
            }
        }
    }

    fn lower_deadline(&mut self, deadline_ms: u64) {
        self.deadline_ms = self.deadline_ms.into_iter().chain([deadline_ms]).min();
    }

    fn remove_value(&mut self, device: &str, digest: Digest) {
        let Some(values) = self.devices.get_mut(device) else { return };
        self.charged_bytes -= values.remove(&digest).map_or(0, |value| value.charged_bytes);
        if values.is_empty() {
            self.devices.remove(device);
        }
    }

    pub fn has_device(&self, device: &str) -> bool {
        self.devices.contains_key(device)
    }

    pub fn remove_device(&mut self, device: &str) {
        let values = self.devices.remove(device).unwrap_or_default();
        self.charged_bytes -= values.values().map(|value| value.charged_bytes).sum::<u64>();
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        self.deadline_ms
    }

    pub fn apply_expiry(&mut self, now_ms: u64) {
        if self.deadline_ms.is_none_or(|deadline_ms| deadline_ms > now_ms) {
            return;
        }
        self.devices.retain(|_, values| {
            values.retain(|_, value| value.deadline_ms > now_ms);
            !values.is_empty()
        });
        let values = || self.devices.values().flat_map(BTreeMap::values);
        self.charged_bytes = values().map(|value| value.charged_bytes).sum();
        self.deadline_ms = values().map(|value| value.deadline_ms).min();
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::ErrorKind;
    use lazypage_layers::ObjectId;

    use super::*;

    const PART_BYTES: u32 = 64 << 20;

    fn add_value(values: &mut StagedValues, device: &str, number: u8, time: u64) -> Result<()> {
        let (object, length) = (ObjectId { shard: 0, term: 0, sequence: 0 }, PART_BYTES.into());
        let extent = Extent {
            object,
            object_length: length,
            offset: 0,
            length,
            content_hash: Default::default(),
        };
        let part = ValuePart { first_index: 0, extent };
        values.add_part(device, Digest([number; 16]), PART_BYTES, part, time)
    }

    #[test]
    fn a_device_above_its_quota_loses_its_released_and_then_its_oldest_value() {
        let mut values = StagedValues::default();
        add_value(&mut values, "other", 0, 1).unwrap();
        (0..4).for_each(|it| add_value(&mut values, "tablet", it, 100 + u64::from(it)).unwrap());
        values.release_values("tablet", &[Digest([2; 16])], 10);
        (4..6).for_each(|it| add_value(&mut values, "tablet", it, 200).unwrap());
        let is_stored = |number| values.get_value("tablet", Digest([number; 16])).is_some();
        assert_eq!((0..6).filter(|it| is_stored(*it)).collect::<Vec<_>>(), [1, 3, 4, 5]);
        assert_eq!(values.charged_bytes, MAX_DEVICE_VALUE_BYTES + u64::from(PART_BYTES));
    }

    #[test]
    fn a_full_volume_refuses_parts_until_a_value_expires() {
        let mut values = StagedValues::default();
        for index in 0..MAX_VOLUME_VALUE_BYTES / u64::from(PART_BYTES) {
            add_value(&mut values, &format!("tablet-{index}"), 0, index).unwrap();
        }
        assert_eq!(add_value(&mut values, "late", 0, 99).unwrap_err().kind, ErrorKind::Overloaded);
        values.apply_expiry(0);
        add_value(&mut values, "late", 0, 99).unwrap();
    }
}
