/*
** Lets a pooled connection with FTS5 tables move to another snapshot.
*/

/*
** Drops what FTS5 has cached of the database's content, exactly as a rollback does. Returns 0 if it
** cannot, or if another virtual table is connected. No transaction may be open.
*/
int lazypage_sqlite3_reset_virtual_tables(sqlite3 *db) {
  Schema *schema = db->aDb[0].pSchema;
  HashElem *element;
  if (!DbHasProperty(db, 0, DB_SchemaLoaded)) return 0;
  for (element = sqliteHashFirst(&schema->tblHash); element; element = sqliteHashNext(element)) {
    Table *table = sqliteHashData(element);
    VTable *connected = IsVirtual(table) ? sqlite3GetVTable(db, table) : 0;
    if (connected == 0) continue;
    if (connected->pVtab->pModule->xRollback != fts5RollbackMethod) return 0;
    if (fts5RollbackMethod(connected->pVtab) != SQLITE_OK) return 0;
  }
  return 1;
}
