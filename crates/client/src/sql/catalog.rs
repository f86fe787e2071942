//! Remembers the results of queries about the schema, for as long as its pages are the same.

use std::{any::Any, sync::Arc};

use lazypage_core::{
    Result,
    script::{Script, Value},
};
use lazypage_executor::{RunOptions, SchemaKey};

use super::{ReadOptions, parse_script};
use crate::Replica;

/// Beyond this many results, all are forgotten.
const MAX_RESULT_COUNT: usize = 1024;

/// The results for one schema.
#[derive(Default)]
pub(super) struct CatalogCache {
    /// The version of the last view that had this schema.
    view_version: u128,
    schema_key: Option<SchemaKey>,
    results: Vec<CachedResult>,
}

struct CachedResult {
    sql: String,
    parameters: Vec<Value>,
    value: Arc<dyn Any + Send + Sync>,
}

impl Replica {
    /// Returns the rows of the query `sql`, which must depend only on the schema and on `parameters`. It
    /// runs once for each schema.
    pub fn query_catalog(&self, sql: &str, parameters: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.parse_catalog(sql, parameters, Ok).map(Arc::unwrap_or_clone)
    }

    /// Like [`Self::query_catalog`], for `script` and without a cache. Unlike a query, it is no read
    /// that a later write is checked against.
    #[doc(hidden)]
    pub fn query_catalog_script(&self, script: &Script) -> Result<Vec<Vec<Value>>> {
        let mut session = self.open_read_session(ReadOptions::default())?;
        let options = RunOptions { deny_writes: true, ..RunOptions::default() };
        Ok(session.run_script(&Arc::new(self.pin_script_environment(script)), options)?.rows.rows)
    }

    /// Like [`Self::query_catalog`], and keeps the result of `parse_rows` instead of the rows. Each
    /// type `T` must have only one `parse_rows` for `sql`.
    #[doc(hidden)]
    pub fn parse_catalog<T: Any + Send + Sync>(
        &self,
        sql: &str,
        parameters: &[Value],
        parse_rows: fn(Vec<Vec<Value>>) -> Result<T>,
    ) -> Result<Arc<T>> {
        let mut session = self.open_read_session(ReadOptions::default())?;
        let (view_version, cache) = (session.get_view().version, &self.engine.connections.catalog);
        let find_key =
            |cache: &CatalogCache| cache.schema_key.filter(|_| cache.view_version == view_version);
        let known_key = find_key(&cache.lock());
        let schema_key = match known_key {
            Some(key) => Some(key),
            None => SchemaKey::read_from(session.get_connection().get_source_mut())?,
        };
        {
            let mut cache = cache.lock();
            if schema_key.is_none()
                || cache.schema_key != schema_key
                || cache.results.len() >= MAX_RESULT_COUNT
            {
                cache.results.clear();
            }
            (cache.view_version, cache.schema_key) = (view_version, schema_key);
            let is_match =
                |result: &&CachedResult| result.sql == sql && result.parameters == parameters;
            let mut results = cache.results.iter().filter(is_match);
            if let Some(value) = results.find_map(|result| result.value.clone().downcast().ok()) {
                return Ok(value);
            }
        }
        let script = self.pin_script_environment(&parse_script(sql, parameters));
        let options = RunOptions { deny_writes: true, ..RunOptions::default() };
        let value =
            Arc::new(parse_rows(session.run_script(&Arc::new(script), options)?.rows.rows)?);
        let mut cache = cache.lock();
        if cache.schema_key == schema_key {
            let (sql, parameters) = (sql.to_owned(), parameters.to_vec());
            cache.results.push(CachedResult { sql, parameters, value: value.clone() });
        }
        Ok(value)
    }
}
