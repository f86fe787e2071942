//! The retention of a target, which every process that expires its points obeys.
//!
//! It is in the name of a marker, `retention/NUMBER-MILLISECONDS-ID`. The highest number decides. Of two
//! concurrent changes, which have the same number, the longer retention decides.

use std::time::Duration;

use lazypage_core::Result;

use crate::{Repository, point_log::MARKER_CONTENT};

pub(crate) const RETENTION_PREFIX: &str = "retention";
/// The retention of a new target, unless the operator names another.
const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// The number of the default's marker. Every explicit retention has a higher one.
const DEFAULT_NUMBER: u64 = 0;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RetentionMarker {
    number: u64,
    retention_ms: u64,
    path: String,
}

impl RetentionMarker {
    fn parse_path(path: String) -> Option<Self> {
        let mut fields = path.rsplit('/').next()?.split('-');
        let (number, retention_ms) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(Self { number, retention_ms, path })
    }
}

pub(crate) fn convert_to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

impl Repository {
    /// Returns the markers in ascending order, so that the last one decides.
    async fn list_retention_markers(&self) -> Result<Vec<RetentionMarker>> {
        let paths = self.list_paths(RETENTION_PREFIX).await?.into_iter();
        let mut markers = Vec::from_iter(paths.filter_map(RetentionMarker::parse_path));
        markers.sort();
        Ok(markers)
    }

    async fn create_retention_marker(&self, number: u64, retention_ms: u64) -> Result<()> {
        let id = rand::random::<u64>();
        let path = format!("{RETENTION_PREFIX}/{number}-{retention_ms}-{id:016x}");
        self.create_unique(&path, MARKER_CONTENT.into()).await
    }

    /// Returns how long a restore point is kept after the next one. Release 0.4.0 stored no retention.
    pub async fn read_retention(&self) -> Result<Option<Duration>> {
        let marker = self.list_retention_markers().await?.pop();
        Ok(marker.map(|marker| Duration::from_millis(marker.retention_ms)))
    }

    /// Stores the default retention of a target without a restore point, unless it has a retention.
    pub(crate) async fn store_default_retention(&self) -> Result<()> {
        if self.read_retention().await?.is_none() {
            self.create_retention_marker(DEFAULT_NUMBER, convert_to_millis(DEFAULT_RETENTION))
                .await?;
        }
        Ok(())
    }

    /// Replaces the stored retention.
    pub(crate) async fn store_retention(&self, retention: Duration) -> Result<()> {
        let (markers, retention_ms) =
            (self.list_retention_markers().await?, convert_to_millis(retention));
        let previous_ms = markers.last().map(|marker| marker.retention_ms);
        if previous_ms == Some(retention_ms) {
            return Ok(());
        }
        let number = markers.last().map_or(DEFAULT_NUMBER, |marker| marker.number);
        self.create_retention_marker(number.saturating_add(1), retention_ms).await?;
        if let Some(previous_ms) = previous_ms {
            tracing::warn!(previous_ms, retention_ms, "the retention of the target has changed");
        }
        self.delete_paths(markers.into_iter().map(|marker| marker.path).collect()).await
    }

    /// Returns the retention for one expiry. A process that was started with `own_retention` restores
    /// that if another process has shortened it.
    pub(crate) async fn resolve_retention(
        &self,
        own_retention: Option<Duration>,
    ) -> Result<Duration> {
        let stored = self.read_retention().await?;
        match own_retention {
            Some(own) if stored.map(convert_to_millis) < Some(convert_to_millis(own)) => {
                self.store_retention(own).await.map(|()| own)
            }
            // The points of release 0.4.0 may have been kept with any retention.
            _ => Ok(stored.unwrap_or(Duration::MAX)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn only_an_explicit_retention_shortens_the_stored_one() {
        let repository = Repository::new(Arc::new(InMemory::new()));
        let (short, long) = (Duration::ZERO, DEFAULT_RETENTION * 10);
        assert_eq!(repository.resolve_retention(None).await, Ok(Duration::MAX));
        repository.store_default_retention().await.unwrap();
        assert_eq!(repository.resolve_retention(None).await, Ok(DEFAULT_RETENTION));

        repository.store_retention(long).await.unwrap();
        repository.store_default_retention().await.unwrap();
        // The delayed put of a process that found no retention.
        repository.create_retention_marker(DEFAULT_NUMBER, 1).await.unwrap();
        assert_eq!(repository.resolve_retention(None).await, Ok(long));
        assert_eq!(repository.resolve_retention(Some(short)).await, Ok(long));

        repository.store_retention(short).await.unwrap();
        assert_eq!(repository.resolve_retention(None).await, Ok(short));
        assert_eq!(repository.resolve_retention(Some(long)).await, Ok(long));
        assert_eq!(repository.read_retention().await, Ok(Some(long)));
        assert_eq!(repository.list_retention_markers().await.unwrap().len(), 1);
    }
}
