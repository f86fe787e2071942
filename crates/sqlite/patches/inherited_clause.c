/*
** SQLite applies a statement's conflict clause to all steps of its triggers. So a token could choose
** how a trigger resolves a conflict in a table that the token may not change.
**
** The *schema clause* of a step is the clause that it has if the outermost statement has none. Where
** the effective resolution differs from the schema's, the path that handles the conflict has an OP_Noop:
** P1 is the resolution, P3 is LAZYPAGE_CONFLICT, P4 is the table's name, and P5 is 1 for an update.
** ABORT and ROLLBACK undo the whole statement, so they are not reported.
*/

#define LAZYPAGE_CONFLICT (-3)

static int lazypageIsConflictReport(const Op *op) {
  return op->opcode == OP_Noop && op->p3 == LAZYPAGE_CONFLICT && op->p4type == P4_DYNAMIC;
}

static int lazypageKeepsChanges(int resolution) {
  return resolution == OE_Fail || resolution == OE_Ignore || resolution == OE_Replace;
}

/* Returns the schema clause of a trigger that `parse` calls with the clause `clause`. */
static int lazypageFindSchemaClause(const Parse *parse, int clause) {
  if (!lazypageKeepsChanges(clause)) return clause;
  if (sqlite3IsToplevel(parse)) return OE_Default;
  /* Otherwise `clause` is the REPLACE of a constraint, and the trigger is a delete trigger. */
  return clause == parse->eOrconf ? parse->lazypageStepClause : clause;
}

/* Returns whether `resolution` overrides a constraint whose ON CONFLICT clause is `declared`. */
static int lazypageIsOverridden(const Parse *parse, int declared, int resolution) {
  if (sqlite3IsToplevel(parse) || !lazypageKeepsChanges(resolution)) return 0;
  return resolution != (parse->lazypageStepClause == OE_Default ? declared : parse->lazypageStepClause);
}

static void lazypageCodeConflictReport(Parse *parse, const Table *table, int declared,
                                       int resolution, int is_update) {
  if (!lazypageIsOverridden(parse, declared, resolution)) return;
  sqlite3VdbeAddOp4(parse->pVdbe, OP_Noop, resolution, 0, LAZYPAGE_CONFLICT, table->zName, P4_TRANSIENT);
  sqlite3VdbeChangeP5(parse->pVdbe, (u16)is_update);
}

/* The same for the NOT NULL constraint of `column`, whose value is in `value_register`. */
static void lazypageCodeNullReport(Parse *parse, const Table *table, const Column *column,
                                   int value_register, int resolution, int is_update) {
  int address;
  if (!lazypageIsOverridden(parse, column->notNull, resolution)) return;
  address = sqlite3VdbeAddOp1(parse->pVdbe, OP_NotNull, value_register);
  lazypageCodeConflictReport(parse, table, column->notNull, resolution, is_update);
  /* REPLACE stores the column's default, and deletes no row. */
  if (resolution == OE_Replace) sqlite3VdbeChangeP1(parse->pVdbe, address + 1, OE_SetDflt);
  sqlite3VdbeJumpHere(parse->pVdbe, address);
}

/* `virtual_rowid` is set if `report` follows an OP_VUpdate that has replaced a row. */
static void lazypageReportConflict(sqlite3 *db, const Op *report, const i64 *virtual_rowid) {
  int resolution = report->p1 == OE_Fail ? SQLITE_FAIL : report->p1 == OE_Replace ? SQLITE_REPLACE : 0;
  if (db->pLazypageHooks == 0) return;
  db->pLazypageHooks->report_overridden_conflict(db->pPreUpdateArg, report->p4.z, report->p5,
                                                 resolution, virtual_rowid);
}

static void lazypageRecordReplacedRow(sqlite3 *db, i64 rowid) {
  db->lazypageHasReplacedRow = 1;
  db->lazypageReplacedRowid = rowid;
}

/* `code` is the result of the xUpdate that `update` has called. */
static void lazypageReportVirtualConflict(sqlite3 *db, const Op *update, int code) {
  const Op *report = update + 1;
  int has_replaced_row = db->lazypageHasReplacedRow;
  db->lazypageHasReplacedRow = 0;
  if (!lazypageIsConflictReport(report)) return;
  if (report->p1 == OE_Replace) {
    if (has_replaced_row && code == SQLITE_OK) {
      lazypageReportConflict(db, report, &db->lazypageReplacedRowid);
    }
  } else if ((code & 0xff) == SQLITE_CONSTRAINT && update->p4.pVtab->bConstraint) {
    lazypageReportConflict(db, report, 0);
  }
}
