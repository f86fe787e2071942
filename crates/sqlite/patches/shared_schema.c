/*
** Switches a connection between the schemas of many databases, without parsing them again.
** src/shared_schema.rs is the other side.
**
** A LazypageTable is one parsed table or view, with its indexes, triggers and foreign keys. It follows
** from its rows of sqlite_schema alone, so databases can share it. A LazypageCatalog is the tables of
** one database, with everything that SQLite stores in them beyond those rows:
** - the statistics, and the flags that the planner sets;
** - the triggers of foreign key actions, which depend on the parent table;
** - the order of the foreign keys of each parent, which is the order of their actions.
** A view's columns depend on other tables too. Each switch drops them.
**
** A switch only *selects* a catalog, whose compiled statements can then run. The next compilation or
** lookup by name *links* it, which takes time in proportion to the number of tables.
**
** Invariant: while a catalog is linked, the Schema equals the one that SQLite would load from its
** database, apart from the order of the hash tables' elements. The authorizer refuses the statements
** that observe that order.
*/

typedef struct LazypageTable {
  Table *table;
  u8 is_sequence_table;
  u8 is_linked;
  /* Set during a switch, if the next catalog has it too. */
  u8 is_retained;
  int state_length;
  int action_count;
  /* The result of lazypageCopyState without statistics. */
  LogEst *initial_state;
} LazypageTable;

struct LazypageCatalog {
  /* Set while it is linked. */
  Schema *schema;
  /* Set while it is selected. */
  Schema *selecting_schema;
  int table_count;
  int state_length;
  int action_count;
  /* In the order of sqlite_schema. */
  LazypageTable **tables;
  /* Unless it is linked: FKey.apTrigger of each key that has an action. Statements point to them. */
  Trigger **actions;
  /* That of the table sqlite_schema, and then of each of `tables`. */
  LogEst *state;
};

enum { LAZYPAGE_COUNT_STATE, LAZYPAGE_SAVE_STATE, LAZYPAGE_RESTORE_STATE };

/* Copies the statistics and flags of `table` to or from `state`, and returns their length. */
static int lazypageCopyState(Table *table, LogEst *state, int operation) {
  int length = LAZYPAGE_TABLE_STATE_LENGTH;
  Index *index;
  if (operation == LAZYPAGE_SAVE_STATE) {
    state[0] = table->nRowLogEst;
    state[1] = table->szTabRow;
    memcpy(&state[2], &table->tabFlags, sizeof(u32));
  } else if (operation == LAZYPAGE_RESTORE_STATE) {
    table->nRowLogEst = state[0];
    table->szTabRow = state[1];
    memcpy(&table->tabFlags, &state[2], sizeof(u32));
  }
  for (index = table->pIndex; index; index = index->pNext) {
    int estimate_count = index->nKeyCol + 1;
    if (operation == LAZYPAGE_SAVE_STATE) {
      state[length] = index->szIdxRow;
      state[length + 1] = (LogEst)(index->bUnordered | index->noSkipScan << 1 |
                                   index->hasStat1 << 2 | index->bNoQuery << 3);
      memcpy(&state[length + 2], index->aiRowLogEst, estimate_count * sizeof(LogEst));
    } else if (operation == LAZYPAGE_RESTORE_STATE) {
      index->szIdxRow = state[length];
      index->bUnordered = state[length + 1] & 1;
      index->noSkipScan = state[length + 1] >> 1 & 1;
      index->hasStat1 = state[length + 1] >> 2 & 1;
      index->bNoQuery = state[length + 1] >> 3 & 1;
      memcpy(index->aiRowLogEst, &state[length + 2], estimate_count * sizeof(LogEst));
    }
    length += 2 + estimate_count;
  }
  return length;
}

static FKey *lazypageGetFirstForeignKey(const Table *table) {
  return IsOrdinaryTable(table) ? table->u.tab.pFKey : 0;
}

static int lazypageHasAction(const FKey *key) {
  return key->aAction[0] != OE_None || key->aAction[1] != OE_None;
}

static Table *lazypageGetSchemaTable(Schema *schema) {
  return sqlite3HashFind(&schema->tblHash, LEGACY_SCHEMA_TABLE);
}

/* Loads only the header of the current database. The connection must not have loaded a schema. */
int lazypage_sqlite3_share_schema(sqlite3 *db) {
  Schema *schema = db->aDb[0].pSchema;
  char *message = 0;
  int code;
  if (DbHasProperty(db, 0, DB_SchemaLoaded)) return SQLITE_MISUSE;
  schema->lazypageIsShared = 1;
  code = sqlite3Init(db, &message);
  sqlite3DbFree(db, message);
  if (code == SQLITE_OK) {
    lazypageCopyState(lazypageGetSchemaTable(schema), schema->aLazypageSchemaTableState,
                      LAZYPAGE_SAVE_STATE);
  }
  return sqlite3ApiExit(db, code);
}

/* Returns 0 once SQLite has reset the schema. */
int lazypage_sqlite3_is_schema_shared(sqlite3 *db) {
  return db->aDb[0].pSchema->lazypageIsShared;
}

/* `shared` must be part of no catalog. */
void lazypage_sqlite3_free_parsed_table(LazypageTable *shared) {
  /* SQLite removes a table's indexes and keys from its Schema by name, which another table may have. */
  Schema empty_schema = {0};
  sqlite3 db = {0};
  Table *table = shared->table;
  Index *index;
  FKey *key;
  assert(!shared->is_linked);
  table->pSchema = &empty_schema;
  for (index = table->pIndex; index; index = index->pNext) index->pSchema = &empty_schema;
  for (key = lazypageGetFirstForeignKey(table); key; key = key->pNextFrom) {
    key->pNextTo = key->pPrevTo = 0;
  }
  while (table->pTrigger) {
    Trigger *trigger = table->pTrigger;
    table->pTrigger = trigger->pNext;
    sqlite3DeleteTrigger(&db, trigger);
  }
  sqlite3DeleteTable(&db, table);
  sqlite3_free(shared);
}

/* Takes the only table of `schema`, with its triggers. Returns 0 if there is not exactly one. */
static LazypageTable *lazypageTakeTable(sqlite3 *db, Schema *schema) {
  LazypageTable *shared;
  Table *table;
  Trigger *trigger;
  FKey *key;
  unsigned int trigger_count = 0;
  int length;
  if (schema->tblHash.count != 1) return 0;
  table = sqliteHashData(sqliteHashFirst(&schema->tblHash));
  for (trigger = table->pTrigger; trigger; trigger = trigger->pNext) {
    trigger->pLazypageTable = table;
    trigger_count++;
  }
  if (IsVirtual(table) || trigger_count != schema->trigHash.count) return 0;
  length = lazypageCopyState(table, 0, LAZYPAGE_COUNT_STATE);
  shared = sqlite3MallocZero(sizeof(LazypageTable) + length * sizeof(LogEst));
  if (shared == 0) return sqlite3OomFault(db);
  shared->table = table;
  shared->is_sequence_table = schema->pSeqTab == table;
  shared->initial_state = (LogEst *)&shared[1];
  shared->state_length = lazypageCopyState(table, shared->initial_state, LAZYPAGE_SAVE_STATE);
  for (key = lazypageGetFirstForeignKey(table); key; key = key->pNextFrom) {
    shared->action_count += 2 * lazypageHasAction(key);
  }
  sqlite3HashClear(&schema->tblHash);
  sqlite3HashClear(&schema->trigHash);
  return shared;
}

/*
** Parses the rows of sqlite_schema of one table, in an empty schema. `rows` has five NUL-terminated
** fields for each row. Each statement must be a CREATE without TEMP.
*/
int lazypage_sqlite3_parse_table(sqlite3 *db, const char *rows, int row_count,
                                 LazypageTable **result) {
  Schema *schema = db->aDb[0].pSchema, saved_schema = *schema;
  u32 saved_flags = db->mDbFlags;
  char *message = 0, *fields[6] = {0};
  InitData data = {.db = db, .pzErrMsg = &message, .mxPage = 0xFFFFFFFF};
  int field_index;
  *result = 0;
  if (!schema->lazypageIsShared) return SQLITE_ERROR;
  sqlite3HashInit(&schema->tblHash);
  sqlite3HashInit(&schema->idxHash);
  sqlite3HashInit(&schema->trigHash);
  sqlite3HashInit(&schema->fkeyHash);
  schema->pSeqTab = 0;
  schema->pLazypageLinked = schema->pLazypageSelected = 0;
  db->init.busy = 1;
  for (; row_count > 0 && data.rc == SQLITE_OK && !db->mallocFailed; row_count--) {
    for (field_index = 0; field_index < 5; field_index++) {
      fields[field_index] = (char *)rows;
      rows += strlen(rows) + 1;
    }
    sqlite3InitCallback(&data, 5, fields, 0);
  }
  db->init.busy = 0;
  /* With DBFLAG_SchemaChange, the next rollback would reset the schema. */
  db->mDbFlags = saved_flags;
  sqlite3DbFree(db, message);
  if (data.rc == SQLITE_OK && !db->mallocFailed) *result = lazypageTakeTable(db, schema);
  sqlite3SchemaClear(schema);
  *schema = saved_schema;
  return sqlite3ApiExit(db, *result ? SQLITE_OK : data.rc ? data.rc : SQLITE_ERROR);
}

/* Adds `object` under `name`, which neither `hash` nor `other_hash` may have. */
static int lazypageInsertName(Hash *hash, Hash *other_hash, const char *name, void *object) {
  if (sqlite3HashFind(hash, name) || sqlite3HashFind(other_hash, name)) return SQLITE_ERROR;
  return sqlite3HashInsert(hash, name, object) ? SQLITE_NOMEM : SQLITE_OK;
}

static void lazypageRemoveName(Hash *hash, const char *name, void *object) {
  if (sqlite3HashFind(hash, name) == object) sqlite3HashInsert(hash, name, 0);
}

static int lazypageLinkTable(Schema *schema, LazypageTable *shared) {
  Table *table = shared->table;
  Index *index;
  Trigger *trigger;
  int code = lazypageInsertName(&schema->tblHash, &schema->idxHash, table->zName, table);
  shared->is_linked = 1;
  for (index = table->pIndex; index && code == SQLITE_OK; index = index->pNext) {
    code = lazypageInsertName(&schema->idxHash, &schema->tblHash, index->zName, index);
  }
  for (trigger = table->pTrigger; trigger && code == SQLITE_OK; trigger = trigger->pNext) {
    code = lazypageInsertName(&schema->trigHash, &schema->trigHash, trigger->zName, trigger);
  }
  if (shared->is_sequence_table) schema->pSeqTab = table;
  return code;
}

static void lazypageUnlinkTable(Schema *schema, LazypageTable *shared) {
  Table *table = shared->table;
  Index *index;
  Trigger *trigger;
  lazypageRemoveName(&schema->tblHash, table->zName, table);
  for (index = table->pIndex; index; index = index->pNext) {
    lazypageRemoveName(&schema->idxHash, index->zName, index);
  }
  for (trigger = table->pTrigger; trigger; trigger = trigger->pNext) {
    lazypageRemoveName(&schema->trigHash, trigger->zName, trigger);
  }
  if (schema->pSeqTab == table) schema->pSeqTab = 0;
  shared->is_linked = 0;
}

/* Lists the keys of each parent as the parser does: the one that was parsed last is first. */
static int lazypageLinkForeignKeys(Schema *schema, LazypageCatalog *catalog) {
  FKey *key, *latest_key = 0;
  int index;
  sqlite3HashClear(&schema->fkeyHash);
  /* A table lists its keys from last to first. pPrevTo briefly chains all keys from first to last. */
  for (index = catalog->table_count - 1; index >= 0; index--) {
    for (key = lazypageGetFirstForeignKey(catalog->tables[index]->table); key; key = key->pNextFrom) {
      key->pPrevTo = latest_key;
      latest_key = key;
    }
  }
  while ((key = latest_key) != 0) {
    latest_key = key->pPrevTo;
    key->pPrevTo = 0;
    key->pNextTo = sqlite3HashInsert(&schema->fkeyHash, key->zTo, key);
    if (key->pNextTo == key) return SQLITE_NOMEM;
    if (key->pNextTo) key->pNextTo->pPrevTo = key;
  }
  return SQLITE_OK;
}

/* Exchanges the catalog's `actions` with those of its tables. One side has none. */
static void lazypageSwapActions(LazypageCatalog *catalog) {
  Trigger **action = catalog->actions;
  FKey *key;
  int index;
  for (index = 0; index < catalog->table_count; index++) {
    if (catalog->tables[index]->action_count == 0) continue;
    for (key = catalog->tables[index]->table->u.tab.pFKey; key; key = key->pNextFrom) {
      if (!lazypageHasAction(key)) continue;
      SWAP(Trigger *, key->apTrigger[0], action[0]);
      SWAP(Trigger *, key->apTrigger[1], action[1]);
      action += 2;
    }
  }
}

/* Detaches the linked catalog, if any. Its tables stay linked only if they are retained. */
static void lazypageDetachCatalog(Schema *schema) {
  LazypageCatalog *catalog = schema->pLazypageLinked;
  int index;
  if (catalog == 0) return;
  lazypageSwapActions(catalog);
  for (index = 0; index < catalog->table_count; index++) {
    LazypageTable *shared = catalog->tables[index];
    if (shared->is_linked && !shared->is_retained) lazypageUnlinkTable(schema, shared);
  }
  catalog->schema = 0;
  schema->pLazypageLinked = 0;
}

static void lazypageUnlinkCatalog(Schema *schema) {
  if (schema->pLazypageLinked) sqlite3HashClear(&schema->fkeyHash);
  lazypageDetachCatalog(schema);
}

static void lazypageCopyCatalogState(LazypageCatalog *catalog, int operation) {
  LogEst *state = catalog->state;
  int index;
  state += lazypageCopyState(lazypageGetSchemaTable(catalog->schema), state, operation);
  for (index = 0; index < catalog->table_count; index++) {
    state += lazypageCopyState(catalog->tables[index]->table, state, operation);
  }
}

static void lazypageSelectCatalog(Schema *schema, LazypageCatalog *catalog) {
  if (schema->pLazypageSelected) schema->pLazypageSelected->selecting_schema = 0;
  if (catalog) catalog->selecting_schema = schema;
  schema->pLazypageSelected = catalog;
  memset(schema->apLazypageTablesByRoot, 0, sizeof(schema->apLazypageTablesByRoot));
}

/* No statement of `db` may be running. */
int lazypage_sqlite3_select_catalog(sqlite3 *db, LazypageCatalog *catalog) {
  Schema *schema = db->aDb[0].pSchema;
  assert(db->nVdbeActive == 0);
  if (!schema->lazypageIsShared) return SQLITE_ERROR;
  lazypageSelectCatalog(schema, catalog);
  return SQLITE_OK;
}

/* After a failure, no catalog is linked. If it was linked before, only an allocation can fail. */
static int lazypageLinkSelectedCatalog(sqlite3 *db) {
  Schema *schema = db->aDb[0].pSchema;
  LazypageCatalog *previous = schema->pLazypageLinked, *catalog = schema->pLazypageSelected;
  int index, has_same_tables, code = SQLITE_OK;
  if (catalog == 0 || catalog == previous) return SQLITE_OK;
  has_same_tables =
      previous && previous->table_count == catalog->table_count &&
      memcmp(previous->tables, catalog->tables, catalog->table_count * sizeof(void *)) == 0;
  for (index = 0; index < catalog->table_count; index++) catalog->tables[index]->is_retained = 1;
  lazypageDetachCatalog(schema);
  schema->pLazypageLinked = catalog;
  catalog->schema = schema;
  lazypageSwapActions(catalog);
  for (index = 0; index < catalog->table_count; index++) {
    LazypageTable *shared = catalog->tables[index];
    Table *table = shared->table;
    shared->is_retained = 0;
    if (!shared->is_linked && code == SQLITE_OK) code = lazypageLinkTable(schema, shared);
    if (IsView(table)) {
      sqlite3DeleteColumnNames(db, table);
      sqlite3DbFree(db, table->zColAff);
      table->zColAff = 0;
    }
  }
  if (code == SQLITE_OK && !has_same_tables) code = lazypageLinkForeignKeys(schema, catalog);
  if (code == SQLITE_OK) {
    lazypageCopyCatalogState(catalog, LAZYPAGE_RESTORE_STATE);
  } else {
    lazypageUnlinkCatalog(schema);
  }
  return code;
}

void lazypage_sqlite3_free_catalog(LazypageCatalog *catalog) {
  sqlite3 db = {0};
  int index;
  if (catalog->selecting_schema) lazypageSelectCatalog(catalog->selecting_schema, 0);
  if (catalog->schema) lazypageUnlinkCatalog(catalog->schema);
  for (index = 0; index < catalog->action_count; index++) {
    fkTriggerDelete(&db, catalog->actions[index]);
  }
  sqlite3_free(catalog);
}

/*
** Creates, selects and links the catalog of the current database, which has `tables`, and loads its
** statistics. The caller frees a `*result` that is not null, also after a failure.
*/
int lazypage_sqlite3_create_catalog(sqlite3 *db, LazypageTable *const *tables, int table_count,
                                    LazypageCatalog **result) {
  LazypageCatalog *catalog;
  i64 state_length = LAZYPAGE_TABLE_STATE_LENGTH, action_count = 0;
  int index, code;
  for (index = 0; index < table_count; index++) {
    state_length += tables[index]->state_length;
    action_count += tables[index]->action_count;
  }
  *result = catalog = sqlite3MallocZero(sizeof(LazypageCatalog) + state_length * sizeof(LogEst) +
                                        (table_count + action_count) * sizeof(void *));
  if (catalog == 0) return SQLITE_NOMEM;
  catalog->table_count = table_count;
  catalog->action_count = (int)action_count;
  catalog->tables = (LazypageTable **)&catalog[1];
  catalog->actions = (Trigger **)&catalog->tables[table_count];
  catalog->state = (LogEst *)&catalog->actions[action_count];
  catalog->state_length = LAZYPAGE_TABLE_STATE_LENGTH;
  memcpy(catalog->state, db->aDb[0].pSchema->aLazypageSchemaTableState,
         LAZYPAGE_TABLE_STATE_LENGTH * sizeof(LogEst));
  for (index = 0; index < table_count; index++) {
    catalog->tables[index] = tables[index];
    memcpy(&catalog->state[catalog->state_length], tables[index]->initial_state,
           tables[index]->state_length * sizeof(LogEst));
    catalog->state_length += tables[index]->state_length;
  }
  code = lazypage_sqlite3_select_catalog(db, catalog);
  if (code == SQLITE_OK) code = lazypageLinkSelectedCatalog(db);
  if (code != SQLITE_OK) return code;
  db->init.busy = 1;
  code = sqlite3AnalysisLoad(db, 0);
  db->init.busy = 0;
  if (code == SQLITE_OK && catalog->schema == 0) code = SQLITE_ERROR;
  if (code == SQLITE_OK) lazypageCopyCatalogState(catalog, LAZYPAGE_SAVE_STATE);
  return sqlite3ApiExit(db, code);
}

/* Returns the statistics as the planner sees them, and sets `byte_count`. */
const void *lazypage_sqlite3_get_catalog_state(const LazypageCatalog *catalog, int *byte_count) {
  *byte_count = catalog->state_length * (int)sizeof(LogEst);
  return catalog->state;
}

/* Returns the root page of sqlite_stat1 in the loaded or linked schema, or 0. */
unsigned int lazypage_sqlite3_find_statistics_root(sqlite3 *db) {
  Table *table = sqlite3FindTable(db, "sqlite_stat1", "main");
  return table && IsOrdinaryTable(table) ? table->tnum : 0;
}

static int lazypageHasRoot(const Table *table, Pgno root_page) {
  const Index *index = table->pIndex;
  if (!IsOrdinaryTable(table)) return 0;
  while (index && index->tnum != root_page) index = index->pNext;
  return index || table->tnum == root_page;
}

static Table *lazypageSearchTables(Schema *schema, Pgno root_page) {
  const LazypageCatalog *catalog = schema->pLazypageSelected;
  HashElem *element = catalog ? 0 : sqliteHashFirst(&schema->tblHash);
  int index;
  for (; element; element = sqliteHashNext(element)) {
    if (lazypageHasRoot(sqliteHashData(element), root_page)) return sqliteHashData(element);
  }
  for (index = 0; catalog && index < catalog->table_count; index++) {
    if (lazypageHasRoot(catalog->tables[index]->table, root_page)) return catalog->tables[index]->table;
  }
  return root_page == SCHEMA_ROOT ? lazypageGetSchemaTable(schema) : 0;
}

static Table *lazypageFindTableByRoot(sqlite3 *db, Pgno root_page) {
  Schema *schema = db->aDb[0].pSchema;
  Table **cached = &schema->apLazypageTablesByRoot[root_page % LAZYPAGE_CACHED_ROOT_COUNT];
  if (*cached == 0 || !lazypageHasRoot(*cached, root_page)) {
    *cached = lazypageSearchTables(schema, root_page);
  }
  return *cached;
}
