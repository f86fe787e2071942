/*
** Lets a pooled connection (pool.rs) with FTS5 tables or statistics move to another snapshot.
*/

/* pool.rs mirrors these results. */
enum { LAZYPAGE_NOT_RESET, LAZYPAGE_SCHEMA_KEPT, LAZYPAGE_SCHEMA_UNLOADED };

/*
** Drops what FTS5 has cached of the database's content, exactly as a rollback does. Statistics are
** part of the parsed schema, so a schema that has some is unloaded. Other virtual tables are not
** reset. No transaction may be open.
*/
int lazypage_sqlite3_reset_volume_state(sqlite3 *db) {
  Schema *schema = db->aDb[0].pSchema;
  HashElem *element;
  int has_statistics = 0;
  if (!DbHasProperty(db, 0, DB_SchemaLoaded)) return LAZYPAGE_NOT_RESET;
  for (element = sqliteHashFirst(&schema->tblHash); element; element = sqliteHashNext(element)) {
    Table *table = sqliteHashData(element);
    VTable *connected = IsVirtual(table) ? sqlite3GetVTable(db, table) : 0;
    has_statistics |= sqlite3_strnicmp(table->zName, "sqlite_stat", 11) == 0;
    if (connected == 0) continue;
    if (connected->pVtab->pModule->xRollback != fts5RollbackMethod) return LAZYPAGE_NOT_RESET;
    if (fts5RollbackMethod(connected->pVtab) != SQLITE_OK) return LAZYPAGE_NOT_RESET;
  }
  if (!has_statistics) return LAZYPAGE_SCHEMA_KEPT;
  sqlite3ResetAllSchemasOfConnection(db);
  return LAZYPAGE_SCHEMA_UNLOADED;
}
