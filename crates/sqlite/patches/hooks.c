/*
** The runner's hooks inside SQLite, and its access to a connection's settings.
**
** hooks.patch inserts the calls. src/sqlite/hooks.rs mirrors the structure and the constants.
*/

enum { LAZYPAGE_ROWID_NATIVE, LAZYPAGE_ROWID_CHOSEN, LAZYPAGE_ROWID_ERROR };

/* The table in which a rowid is chosen, and the result code of the latest lookup in it. */
typedef struct {
  BtCursor *cursor;
  int code;
} LazypageLookup;

/* InsertOrigin in crates/core/src/script/origins.rs. */
typedef struct {
  u32 values_index;
  u32 trigger_hash;
} LazypageOrigin;

static LazypageOrigin lazypageFindRowidOrigin(Vdbe *, const Op *);

struct LazypageHooks {
  int (*choose_rowid)(void *, Pgno root_page, const LazypageOrigin *, int is_direct,
                      LazypageLookup *, i64 *rowid);
  void (*report_rowid)(void *, Pgno root_page, i64 rowid);
  void (*report_virtual_update)(void *, const char *table, int argument_count,
                                sqlite3_value **arguments, int is_direct, int is_replace);
  /* Returns whether it has set offset_s. */
  int (*find_utc_offset)(void *, i64 unix_time_s, int *offset_s);
  int (*is_undecided_number)(void *, i64 integer);
  /* See inherited_clause.c. `resolution` is SQLITE_FAIL, SQLITE_REPLACE, or 0 for any other. */
  void (*report_overridden_conflict)(void *, const char *table, int is_update, int resolution,
                                     const i64 *virtual_rowid);
};

void lazypage_sqlite3_set_hooks(sqlite3 *db, const LazypageHooks *hooks) {
  db->pLazypageHooks = hooks;
}

/* Returns 1 if the table has a row with rowid, 0 if it has none, and -1 after an error. */
int lazypage_sqlite3_look_up_rowid(LazypageLookup *lookup, i64 rowid) {
  int comparison = -1;
  int code = sqlite3BtreeTableMoveto(lookup->cursor, rowid, 1, &comparison);
  lookup->code = lazypage_assume_rowid_unused(lookup->cursor, code, rowid, &comparison);
  return lookup->code == SQLITE_OK ? comparison == 0 : -1;
}

/* Sets is_chosen, and if so rowid. */
static int lazypageNewRowid(Vdbe *vdbe, const Op *op, BtCursor *cursor, i64 *rowid, int *is_chosen) {
  sqlite3 *db = vdbe->db;
  LazypageLookup lookup = {cursor, SQLITE_OK};
  int result = LAZYPAGE_ROWID_NATIVE;
  if (db->pLazypageHooks) {
    LazypageOrigin origin = lazypageFindRowidOrigin(vdbe, op);
    result = db->pLazypageHooks->choose_rowid(db->pPreUpdateArg, cursor->pgnoRoot, &origin,
                                              vdbe->pFrame == 0, &lookup, rowid);
  }
  *is_chosen = result == LAZYPAGE_ROWID_CHOSEN;
  return result == LAZYPAGE_ROWID_ERROR && lookup.code == SQLITE_OK ? SQLITE_ERROR : lookup.code;
}

static void lazypageReportRowid(sqlite3 *db, Pgno root_page, i64 rowid) {
  if (db->pLazypageHooks) db->pLazypageHooks->report_rowid(db->pPreUpdateArg, root_page, rowid);
}

static void lazypageReportVirtualUpdate(Vdbe *statement, VTable *instance, int argument_count,
                                        sqlite3_value **arguments, int on_conflict) {
  sqlite3 *db = statement->db;
  HashElem *element;
  /* FTS3 sends itself commands in nested statements. */
  int is_direct = statement->pFrame == 0 && db->nVdbeExec == 1;
  if (db->pLazypageHooks == 0) return;
  for (element = sqliteHashFirst(&db->aDb[0].pSchema->tblHash); element;
       element = sqliteHashNext(element)) {
    Table *table = sqliteHashData(element);
    if (IsVirtual(table) && sqlite3GetVTable(db, table) == instance) {
      db->pLazypageHooks->report_virtual_update(db->pPreUpdateArg, table->zName, argument_count,
                                                arguments, is_direct,
                                                on_conflict == OE_Replace);
      return;
    }
  }
}

/* Returns NULL for a placeholder whose number this run does not decide, and else its argument. */
static void lazypageHidePlaceholder(sqlite3_context *context, int count, sqlite3_value **values) {
  sqlite3 *db = sqlite3_context_db_handle(context);
  UNUSED_PARAMETER(count);
  if (sqlite3_value_type(values[0]) != SQLITE_INTEGER ||
      !db->pLazypageHooks->is_undecided_number(db->pPreUpdateArg, sqlite3_value_int64(values[0]))) {
    sqlite3_result_value(context, values[0]);
  }
}

/*
** Follows the code of a CHECK constraint, and so runs if that has failed. Evaluates `check` again
** with NULL for each placeholder of the row at `row_register`, and jumps to `success_label` unless
** it is false. So the row is refused only if its other values alone violate the constraint.
*/
static void lazypageCodeCheckWithoutPlaceholders(Parse *parse, Table *table, Expr *check,
                                                 int row_register, int success_label) {
  static const FuncDef function = {.nArg = 1,
                                   .funcFlags = SQLITE_UTF8,
                                   .xSFunc = lazypageHidePlaceholder,
                                   .zName = "lazypage_hide_placeholder"};
  sqlite3 *db = parse->db;
  int index, copy_register = parse->nMem + 1;
  Expr *copy;
  if (db->pLazypageHooks == 0 || !sqlite3FindTable(db, "lazypage_sequential_table", "main")) return;
  parse->nMem += table->nCol + 1;
  /* The rowid precedes the columns. */
  for (index = HasRowid(table) ? 0 : 1; index <= table->nCol; index++) {
    sqlite3VdbeAddFunctionCall(parse, 0, row_register + index, copy_register + index, 1, &function,
                               0);
  }
  parse->iSelfTab = -(copy_register + 1);
  copy = sqlite3ExprDup(db, check, 0);
  if (!db->mallocFailed) sqlite3ExprIfTrue(parse, copy, success_label, SQLITE_JUMPIFNULL);
  sqlite3ExprDelete(db, copy);
  parse->iSelfTab = -(row_register + 1);
}

/* Returns whether a full-text table has the option `name`, whatever its value. */
static int lazypageHasOption(Table *table, const char *name) {
  int index, length = sqlite3Strlen30(name);
  /* The first three arguments are the names of the module, the database and the table. */
  for (index = 3; index < table->u.vtab.nArg; index++) {
    const char *argument = table->u.vtab.azArg[index];
    if (argument == 0 || sqlite3StrNICmp(argument, name, length) != 0) continue;
    for (argument += length; sqlite3Isspace(*argument);) argument++;
    if (*argument == '=') return 1;
  }
  return 0;
}

/* Returns whether `table` has no shadow table with `suffix`, although its module can have one. */
static int lazypageIsExternal(Table *table, const char *suffix) {
  return sqlite3StrICmp(suffix, "content") == 0 && lazypageHasOption(table, "content") &&
         !lazypageHasOption(table, "contentless_unindexed");
}

/*
** Passes visit_row the bytes of a row that are on its leaf page, and the size of the whole row.
** Does not call it if there is no such row. Also reads all pages of a row of up to max_size bytes.
** Unlike a statement's, a failed read leaves the transaction open.
*/
int lazypage_sqlite3_visit_row(sqlite3 *db, Pgno root_page, i64 rowid, u32 max_size, void *context,
                               void (*visit_row)(void *, const u8 *, u32 local_size, u32 size)) {
  BtCursor cursor;
  int comparison = -1, code;
  u32 local_size;
  sqlite3BtreeCursorZero(&cursor);
  code = sqlite3BtreeCursor(db->aDb[0].pBt, root_page, 0, 0, &cursor);
  if (code == SQLITE_OK) code = sqlite3BtreeTableMoveto(&cursor, rowid, 0, &comparison);
  if (code == SQLITE_OK && comparison == 0) {
    u32 size = sqlite3BtreePayloadSize(&cursor);
    const u8 *bytes = sqlite3BtreePayloadFetch(&cursor, &local_size);
    u32 offset, step = cursor.pBt->usableSize - 4;
    u8 byte;
    visit_row(context, bytes, local_size, size);
    for (offset = local_size; offset < size && size <= max_size && !code; offset += step) {
      code = sqlite3BtreePayload(&cursor, offset, 1, &byte);
    }
  }
  sqlite3BtreeCloseCursor(&cursor);
  return code;
}

#define LAZYPAGE_UNIX_EPOCH_MS ((i64)21086676 * 10000000)

/* Returns whether it has set offset_s to this machine's offset from UTC at unix_time_s. */
int lazypage_sqlite3_find_system_offset(i64 unix_time_s, int *offset_s) {
  time_t time = (time_t)unix_time_s;
  struct tm fields;
  DateTime local;
  if (osLocaltime(&time, &fields)) return 0;
  memset(&local, 0, sizeof(local));
  local.Y = fields.tm_year + 1900;
  local.M = fields.tm_mon + 1;
  local.D = fields.tm_mday;
  local.h = fields.tm_hour;
  local.m = fields.tm_min;
  local.s = fields.tm_sec;
  local.validYMD = local.validHMS = 1;
  computeJD(&local);
  *offset_s = (int)((local.iJD - LAZYPAGE_UNIX_EPOCH_MS) / 1000 - unix_time_s);
  return 1;
}

/* Like osLocaltime, which returns 0 on success, in the script's time zone. */
static int lazypageLocaltime(sqlite3_context *context, i64 unix_time_s, struct tm *fields) {
  sqlite3 *db = sqlite3_context_db_handle(context);
  DateTime local;
  int offset_s;
  if (db->pLazypageHooks == 0 ||
      !db->pLazypageHooks->find_utc_offset(db->pPreUpdateArg, unix_time_s, &offset_s)) {
    return 1;
  }
  memset(&local, 0, sizeof(local));
  local.iJD = LAZYPAGE_UNIX_EPOCH_MS + (unix_time_s + offset_s) * 1000;
  local.validJD = 1;
  computeYMD_HMS(&local);
  fields->tm_year = local.Y - 1900;
  fields->tm_mon = local.M - 1;
  fields->tm_mday = local.D;
  fields->tm_hour = local.h;
  fields->tm_min = local.m;
  fields->tm_sec = (int)local.s;
  return 0;
}

/*
** Like sqlite3RegisterLikeFunctions, whose definitions are not deterministic and so make a schema
** with LIKE unreadable. After a failed allocation, that also changes the definitions of the process.
*/
static int lazypageRegisterLike(sqlite3 *db, int is_case_sensitive) {
  const struct compareInfo *info = is_case_sensitive ? &likeInfoAlt : &likeInfoNorm;
  int count, flags = SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS;
  for (count = 2; count <= 3; count++) {
    int code = sqlite3_create_function(db, "like", count, flags, (void *)info, likeFunc, 0, 0);
    if (code != SQLITE_OK) return code;
    sqlite3FindFunction(db, "like", count, SQLITE_UTF8, 0)->funcFlags |=
        SQLITE_FUNC_LIKE | (is_case_sensitive ? SQLITE_FUNC_CASE : 0);
  }
  return SQLITE_OK;
}

/* Sets the value of each Setting (crates/core/src/script/settings.rs), in that order. */
int lazypage_sqlite3_apply_settings(sqlite3 *db, const u8 *values, int changes_like) {
  enum { CASE_SENSITIVE_LIKE = 3, WRITABLE_SCHEMA = 7 };
  static const u64 flags[] = {SQLITE_ForeignKeys,  SQLITE_EnableTrigger,
                              SQLITE_RecTriggers,  0,
                              SQLITE_LegacyAlter,  SQLITE_IgnoreChecks,
                              SQLITE_ReverseOrder, SQLITE_WriteSchema | SQLITE_NoSchemaError};
  int index;
  for (index = 0; index < ArraySize(flags); index++) {
    db->flags = values[index] ? db->flags | flags[index] : db->flags & ~flags[index];
  }
  db->flags |= SQLITE_Defensive;
  if (values[WRITABLE_SCHEMA]) db->flags &= ~(u64)SQLITE_Defensive;
  sqlite3ExpirePreparedStatements(db, 0);
  return changes_like ? lazypageRegisterLike(db, values[CASE_SENSITIVE_LIKE]) : SQLITE_OK;
}

/* Forgets the values that PRAGMA auto_vacuum and page_size have left for the next VACUUM. */
void lazypage_sqlite3_reset_vacuum_options(sqlite3 *db) {
  db->nextAutovac = -1;
  db->nextPagesize = 0;
}

void lazypage_sqlite3_set_change_counts(sqlite3 *db, i64 changes, i64 total_changes) {
  db->nChange = changes;
  db->nTotalChange = total_changes;
}

/* Returns whether a virtual table compiles a statement of its own, during that of another. */
int lazypage_sqlite3_is_nested_compilation(sqlite3 *db) {
  return db->pParse && sqlite3ParseToplevel(db->pParse)->pOuterParse;
}

/* Makes each FTS5 table load its options again. Two snapshots can have equal cookies for them. */
void lazypage_sqlite3_expire_full_text_options(sqlite3 *db) {
  HashElem *element = sqliteHashFirst(&db->aDb[0].pSchema->tblHash);
  for (; element; element = sqliteHashNext(element)) {
    Table *table = sqliteHashData(element);
    VTable *connected = IsVirtual(table) ? sqlite3GetVTable(db, table) : 0;
    if (connected && connected->pVtab->pModule->xRollback == fts5RollbackMethod) {
      fts5RollbackMethod(connected->pVtab);
    }
  }
}

void lazypage_sqlite3_set_cookie_offset(sqlite3 *db, u32 offset) {
  db->lazypageCookieOffset = offset;
}

/*
** Passes visit_value what a column holds in the rows that precede it, unless its default is no
** constant. `position` counts all declared columns.
*/
int lazypage_sqlite3_visit_default(sqlite3 *db, const char *table_name, int position, void *context,
                                   void (*visit_value)(void *, sqlite3_value *)) {
  Table *table = sqlite3FindTable(db, table_name, "main");
  sqlite3_value *value = 0;
  int code;
  if (table == 0 || !IsOrdinaryTable(table) || position >= table->nCol) return SQLITE_OK;
  code = sqlite3ValueFromExpr(db, sqlite3ColumnExpr(table, &table->aCol[position]), ENC(db),
                              table->aCol[position].affinity, &value);
  if (value) visit_value(context, value);
  sqlite3ValueFree(value);
  return sqlite3ApiExit(db, code);
}
