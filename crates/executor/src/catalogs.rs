//! The schemas of the volumes that one connection serves (`journal/decisions/shared-schemas.md`).
//!
//! Volumes share a parsed table if its rows in `sqlite_schema` are equal, byte for byte. They share a
//! catalog, with its compiled statements, if all their tables and statistics are equal. So whatever a
//! volume gets from the cache follows from its own pages. The fast digests of pages, which can be made
//! to collide, are compared only within one volume.

mod tables;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use lazypage_core::{Result, VolumeId};
use lazypage_patched_sqlite::allocator::replace_allowance;
use lazypage_patched_sqlite::shared_schema::Catalog;
use lazypage_vfs::TreeDigest;

use self::tables::{SharedTable, TableCache, read_table_rows};
use crate::session::{SchemaCaches, Session};

/// Beyond this size of its [`VolumeEntry`]s, the cache forgets them all. One has about 500 bytes.
const MAX_VOLUME_BYTES: usize = 8 << 20;
/// SQLite may allocate at least this much for a catalog, which is not charged to the transaction.
const MIN_LOADING_BYTES: i64 = 12 << 20;

/// The root page of `sqlite_stat1`, and the digest of its pages.
pub type Statistics = (u32, TreeDigest);

/// A cryptographic hash of a catalog's tables and statistics.
type CatalogKey = [u8; 32];

struct CachedCatalog {
    /// The session has them while the catalog is active. Declared first, since they point into it.
    caches: SchemaCaches,
    catalog: Catalog,
    tables: Vec<Rc<SharedTable>>,
    /// As in [`CatalogCache::keys_by_run`].
    last_run_id: u64,
}

/// The snapshot that the connection is about to read.
pub struct SchemaSource {
    pub volume_id: VolumeId,
    /// Of the pages of `sqlite_schema`.
    pub schema_digest: TreeDigest,
    pub page_count: u32,
}

/// The catalog of the snapshot that a volume had last.
#[derive(Clone)]
struct VolumeEntry {
    schema_digest: TreeDigest,
    statistics: Option<Statistics>,
    highest_root_page: u32,
    /// `None` if the schema cannot be shared.
    key: Option<CatalogKey>,
}

impl VolumeEntry {
    fn count_bytes(&self) -> usize {
        let statistics_bytes = self.statistics.as_ref().map_or(0, |(_, tree)| tree.count_bytes());
        size_of::<Self>() + self.schema_digest.count_bytes() + statistics_bytes
    }
}

struct LoadedCatalog {
    key: CatalogKey,
    highest_root_page: u32,
    statistics_root: Option<u32>,
}

#[derive(Default)]
pub struct CatalogCache {
    catalogs: HashMap<CatalogKey, CachedCatalog>,
    keys_by_run: BTreeSet<(u64, CatalogKey)>,
    active_key: Option<CatalogKey>,
    volumes: HashMap<VolumeId, VolumeEntry>,
    volume_bytes: usize,
    tables: TableCache,
}

impl CatalogCache {
    pub fn count_catalogs(&self) -> usize {
        self.catalogs.len()
    }

    /// Returns a number that grows with each table that is loaded.
    pub fn count_loading_steps(&self) -> u64 {
        self.tables.step_count
    }

    /// Returns the digest that the schema of `volume_id` had last.
    pub fn get_schema_hint(&self, volume_id: VolumeId) -> TreeDigest {
        self.volumes.get(&volume_id).map(|entry| entry.schema_digest.clone()).unwrap_or_default()
    }

    /// Returns the last run of the least recently used catalog.
    pub fn find_oldest_run_id(&self) -> Option<u64> {
        self.keys_by_run.first().map(|(run_id, _)| *run_id)
    }

    /// Drops the least recently used catalog, and the tables that only it has.
    pub fn evict_catalog(&mut self, session: &mut Session) {
        let Some((_, key)) = self.keys_by_run.pop_first() else { return };
        if self.active_key == Some(key) {
            self.deactivate_catalog(session);
        }
        let evicted = self.catalogs.remove(&key).expect("each listed key has a catalog");
        drop((evicted.caches, evicted.catalog));
        self.tables.release_tables(evicted.tables);
    }

    /// Marks the active catalog as used by `run_id`. Returns false if there is none.
    pub fn touch_active_catalog(&mut self, run_id: u64) -> bool {
        let Some(key) = self.active_key else { return false };
        let cached = self.catalogs.get_mut(&key).expect("the active catalog is cached");
        self.keys_by_run.remove(&(std::mem::replace(&mut cached.last_run_id, run_id), key));
        self.keys_by_run.insert((run_id, key));
        true
    }

    /// Activates the catalog of `source`, and gives `session` its caches. Returns false if the schema
    /// cannot be shared. `compute_tree_digest` reads and hashes the b-tree at a root page.
    pub fn select_catalog(
        &mut self,
        session: &mut Session,
        source: SchemaSource,
        run_id: u64,
        mut compute_tree_digest: impl FnMut(u32, Option<&TreeDigest>) -> Result<TreeDigest>,
    ) -> Result<bool> {
        let mut known = self.volumes.get(&source.volume_id).cloned().filter(|entry| {
            entry.schema_digest.digest == source.schema_digest.digest
                && entry.key.is_none_or(|key| self.catalogs.contains_key(&key))
        });
        if let Some((root_page, previous)) =
            known.as_mut().and_then(|entry| entry.statistics.as_mut())
        {
            let tree = compute_tree_digest(*root_page, Some(previous))?;
            if std::mem::replace(previous, tree).digest != previous.digest {
                known = None;
            }
        }
        let entry = match known {
            Some(entry) => VolumeEntry { schema_digest: source.schema_digest, ..entry },
            None => self.load_volume(session, source.schema_digest, compute_tree_digest)?,
        };
        let key = entry.key.filter(|_| entry.highest_root_page <= source.page_count);
        self.store_volume(source.volume_id, entry);
        let Some(key) = key else { return Ok(false) };
        if self.active_key != Some(key) {
            self.deactivate_catalog(session);
            let cached = self.catalogs.get_mut(&key).expect("the entry's catalog is cached");
            // SAFETY: this connection has created it, and the session gets only its statements.
            unsafe { session.handle.activate_catalog(&cached.catalog) }?;
            session.caches = std::mem::take(&mut cached.caches);
            self.active_key = Some(key);
        }
        Ok(self.touch_active_catalog(run_id))
    }

    /// Takes the active catalog's caches from `session`.
    fn deactivate_catalog(&mut self, session: &mut Session) {
        let caches = std::mem::take(&mut session.caches);
        if let Some(cached) = self.active_key.take().and_then(|key| self.catalogs.get_mut(&key)) {
            cached.caches = caches;
        }
    }

    fn store_volume(&mut self, volume_id: VolumeId, entry: VolumeEntry) {
        if self.volume_bytes > MAX_VOLUME_BYTES {
            (self.volumes, self.volume_bytes) = Default::default();
        }
        self.volume_bytes += entry.count_bytes();
        self.volume_bytes -=
            self.volumes.insert(volume_id, entry).map_or(0, |old| old.count_bytes());
    }

    fn load_volume(
        &mut self,
        session: &mut Session,
        schema_digest: TreeDigest,
        mut compute_tree_digest: impl FnMut(u32, Option<&TreeDigest>) -> Result<TreeDigest>,
    ) -> Result<VolumeEntry> {
        self.deactivate_catalog(session);
        let allowance = replace_allowance(0);
        replace_allowance(allowance.max(MIN_LOADING_BYTES));
        let result = self.load_catalog(session);
        replace_allowance(allowance);
        let mut entry =
            VolumeEntry { schema_digest, statistics: None, highest_root_page: 0, key: None };
        match result {
            Ok(Some(LoadedCatalog { key, highest_root_page, statistics_root })) => {
                if let Some(root_page) = statistics_root {
                    entry.statistics = Some((root_page, compute_tree_digest(root_page, None)?));
                }
                (entry.key, entry.highest_root_page) = (Some(key), highest_root_page);
            }
            Err(error) if error.sqlite_code.is_none() => return Err(error),
            // The volume's own connection reports the error of a malformed schema.
            Ok(None) | Err(_) => {}
        }
        Ok(entry)
    }

    /// Caches the catalog of the current snapshot, unless an equal one is cached.
    fn load_catalog(&mut self, session: &Session) -> Result<Option<LoadedCatalog>> {
        let Some((table_rows, highest_root_page)) = read_table_rows(session)? else {
            return Ok(None);
        };
        let mut tables = Vec::with_capacity(table_rows.len());
        let load = || {
            for rows in table_rows {
                tables.push(self.tables.parse_table(session, rows)?);
            }
            let parsed_tables = tables.iter().map(|table| table.parsed.clone()).collect();
            // SAFETY: each table has another name, and the session has no statement.
            let catalog = unsafe { session.handle.create_catalog(parsed_tables) }?;
            Ok((self.tables.create_schema(session, &tables)?, catalog))
        };
        let (schema, catalog) = match { load }() {
            Ok(loaded) => loaded,
            Err(error) => {
                self.tables.keep_unfinished_tables(tables);
                return Err(error);
            }
        };
        let mut hasher = blake3::Hasher::new();
        let ids = Vec::from_iter(tables.iter().map(|table| table.id.to_le_bytes()));
        hasher.update(&ids.len().to_le_bytes()).update(ids.as_flattened());
        let key = hasher.update(catalog.get_statistics()).finalize().into();
        let statistics_root = session.handle.find_statistics_root();
        if let Entry::Vacant(entry) = self.catalogs.entry(key) {
            let caches = SchemaCaches::new(schema);
            entry.insert(CachedCatalog { caches, catalog, tables, last_run_id: 0 });
            self.keys_by_run.insert((0, key));
        }
        Ok(Some(LoadedCatalog { key, highest_root_page, statistics_root }))
    }
}
