/*
** Finds the rows on which the read cursors of an INSERT stand. src/current_rows.rs calls it.
*/

/* Returns the table of the main database that has the b-tree `root_page`, or 0. See shared_schema.c. */
static Table *lazypageFindTableByRoot(sqlite3 *db, Pgno root_page);

/* Likewise, if it has rowids. */
static const Table *lazypageFindRowidTable(sqlite3 *db, Pgno root_page) {
  const Table *table = lazypageFindTableByRoot(db, root_page);
  return table && HasRowid(table) ? table : 0;
}

/* Returns whether `table` is the application's, and has no primary key other than its rowid. */
static int lazypageIsKeyedByRowid(const Table *table) {
  return table && IsOrdinaryTable(table) && HasRowid(table) &&
         sqlite3PrimaryKeyIndex((Table *)table) == 0 && sqlite3StrNICmp(table->zName, "sqlite_", 7);
}

/* Returns the name of the table that has the b-tree `root_page`, if its rowid is its only key. */
const char *lazypage_sqlite3_find_table_name(sqlite3 *db, unsigned int root_page) {
  const Table *table = lazypageFindRowidTable(db, root_page);
  return lazypageIsKeyedByRowid(table) ? table->zName : 0;
}

/* Returns the declared name of `table_name` if `column_name` is its rowid and only key, or else 0. */
const char *lazypage_sqlite3_find_table_with_rowid(sqlite3 *db, const char *table_name,
                                                   const char *column_name) {
  Table *table = sqlite3FindTable(db, table_name, "main");
  int column;
  if (!lazypageIsKeyedByRowid(table)) return 0;
  column = sqlite3ColumnIndex(table, column_name);
  return (column < 0 ? sqlite3IsRowid(column_name) : column == table->iPKey) ? table->zName : 0;
}

/* Parses the cell of the valid `cursor`, which a seek does not do, and sqlite3BtreePayloadFetch() requires. */
static int lazypageHasOverflowPage(BtCursor *cursor) {
  getCellInfo(cursor);
  return cursor->info.nLocal < cursor->info.nPayload;
}

/* Sets `rowid` and returns 1 if `cursor` stands on a row. It reads no page. */
static int lazypageReadCursorRowid(sqlite3 *db, VdbeCursor *cursor, i64 *rowid) {
  BtCursor *btree_cursor = cursor->uc.pCursor;
  if (cursor->nullRow) return 0;
  if (cursor->deferredMoveto) {
    *rowid = cursor->movetoTarget;
    return 1;
  }
  if (!sqlite3BtreeCursorIsValidNN(btree_cursor)) return 0;
  if (cursor->isTable) {
    *rowid = sqlite3BtreeIntegerKey(btree_cursor);
    /* A failed lookup ends on a neighbor. */
    return cursor->seekResult == 0;
  }
  return !lazypageHasOverflowPage(btree_cursor) && lazypageFindRowidTable(db, cursor->pgnoRoot) &&
         sqlite3VdbeIdxRowid(db, btree_cursor, rowid) == SQLITE_OK;
}

/* Returns the cursor `index` of `vdbe` if it only reads a b-tree of the main database, or else 0. */
static VdbeCursor *lazypageFindReadCursor(Vdbe *vdbe, int index) {
  VdbeCursor *cursor = vdbe->apCsr[index];
  if (cursor == 0 || cursor->eCurType != CURTYPE_BTREE || cursor->isEphemeral) return 0;
  return cursor->iDb != 0 || (cursor->uc.pCursor->curFlags & BTCF_WriteFlag) ? 0 : cursor;
}

/* Removes each cursor from the mask that does not stand on the rowid of the row that is being buffered. */
static void lazypageCheckBufferedRow(Vdbe *vdbe, const Op *op) {
  Mem *mask = &vdbe->aMem[vdbe->lazypageCursorMaskRegister];
  const Mem *value = &vdbe->aMem[op->p1];
  u64 matches = 0;
  int index;
  for (index = 0; op->p1 && (value->flags & MEM_Int) && mask->u.i && index < MIN(vdbe->nCursor, 64); index++) {
    VdbeCursor *cursor = lazypageFindReadCursor(vdbe, index);
    i64 rowid;
    if (cursor && lazypageReadCursorRowid(vdbe->db, cursor, &rowid) && rowid == value->u.i) {
      matches |= (u64)1 << index;
    }
  }
  mask->u.i &= (i64)matches;
}

typedef void (*lazypage_cursor_visitor)(void *context, unsigned int root_page, sqlite3_int64 rowid);

/*
** Visits the rows on which the read cursors stood when the SELECT produced the inserted row. The preupdate
** hook must be reporting the statement's own insert.
*/
void lazypage_sqlite3_visit_current_rows(sqlite3 *db, lazypage_cursor_visitor visit, void *context) {
  Vdbe *vdbe = db->pPreUpdate->v;
  int index, mask_register = vdbe->pFrame ? 0 : vdbe->lazypageCursorMaskRegister;
  for (index = 0; index < vdbe->nCursor; index++) {
    VdbeCursor *cursor = lazypageFindReadCursor(vdbe, index);
    i64 rowid = db->pPreUpdate->iKey2;
    if (cursor == 0) continue;
    if (mask_register ? index < 64 && ((u64)vdbe->aMem[mask_register].u.i >> index & 1)
                      : lazypageReadCursorRowid(db, cursor, &rowid)) {
      visit(context, cursor->pgnoRoot, rowid);
    }
  }
}
