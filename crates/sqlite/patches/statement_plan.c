/*
** The state of a compiled statement that src/sqlite/statement.rs needs.
*/

/*
** Returns the parameters for which SQLite compiles the statement again when their value changes to
** or from the integers 0 and 1. Bit 0 is the first parameter, and bit 31 covers all from the 32nd on.
*/
unsigned int lazypage_sqlite3_get_small_integer_mask(sqlite3_stmt *statement) {
  return ((Vdbe *)statement)->smimask;
}

typedef void (*lazypage_name_visitor)(void *context, const char *name, int is_collation);

static void lazypage_visit_op_names(Op *op, int count, lazypage_name_visitor visit, void *context) {
  for (; count > 0; op++, count--) {
    int i;
    if (op->p4type == P4_FUNCCTX) visit(context, op->p4.pCtx->pFunc->zName, 0);
    if (op->p4type == P4_FUNCDEF) visit(context, op->p4.pFunc->zName, 0);
    if (op->p4type == P4_COLLSEQ && op->p4.pColl) visit(context, op->p4.pColl->zName, 1);
    for (i = 0; op->p4type == P4_KEYINFO && i < op->p4.pKeyInfo->nKeyField; i++) {
      if (op->p4.pKeyInfo->aColl[i]) visit(context, op->p4.pKeyInfo->aColl[i]->zName, 1);
    }
  }
}

/*
** Visits each function and collation in the plan of a statement and of its triggers. The authorizer
** reports no collation, and no function of an index, a constraint or a generated column.
*/
void lazypage_sqlite3_visit_names(sqlite3_stmt *statement, lazypage_name_visitor visit, void *context) {
  Vdbe *vdbe = (Vdbe *)statement;
  SubProgram *program;
  if (vdbe == 0) return;
  lazypage_visit_op_names(vdbe->aOp, vdbe->nOp, visit, context);
  for (program = vdbe->pProgram; program; program = program->pNext) {
    lazypage_visit_op_names(program->aOp, program->nOp, visit, context);
  }
}

typedef struct {
  void (*visit)(void *context, const char *table, const char *column);
  void *context;
  const Table *table;
} LazypageColumnVisitor;

static void lazypage_visit_column(const LazypageColumnVisitor *visitor, int column) {
  if (column < 0) return;
  visitor->visit(visitor->context, visitor->table->zName, visitor->table->aCol[column].zCnName);
}

static int lazypage_visit_expression_column(Walker *walker, Expr *expression) {
  if (expression->op == TK_COLUMN) lazypage_visit_column((void *)walker->u.aiCol, expression->iColumn);
  return WRC_Continue;
}

/* Returns whether one of the `count` instructions at `op` starts a scan of `cursor`. */
static int lazypage_is_cursor_scanned(const Op *op, int count, int cursor) {
  for (; count > 0; op++, count--) {
    switch (op->opcode) {
      case OP_Rewind: case OP_Last: case OP_SeekLT: case OP_SeekLE: case OP_SeekGE: case OP_SeekGT:
        if (op->p1 == cursor) return 1;
    }
  }
  return 0;
}

static void lazypage_visit_op_indexes(sqlite3 *db, const Op *ops, int count, LazypageColumnVisitor *visitor) {
  Walker walker = {.xExprCallback = lazypage_visit_expression_column, .u.aiCol = (void *)visitor};
  const Op *op;
  for (op = ops; op < ops + count; op++) {
    int i, is_open = op->opcode == OP_OpenRead || op->opcode == OP_OpenWrite || op->opcode == OP_ReopenIdx;
    Index *index = is_open && op->p3 == 0 ? lazypage_find_index(db, (Pgno)op->p2) : 0;
    if (index == 0 || !lazypage_is_cursor_scanned(ops, count, op->p1)) continue;
    visitor->table = index->pTable;
    for (i = 0; i < index->nKeyCol; i++) lazypage_visit_column(visitor, index->aiColumn[i]);
    sqlite3WalkExprList(&walker, index->aColExpr);
  }
}

/*
** Visits the columns of each index that a statement or its triggers scan. They decide the order of
** the rows, and the authorizer reports only those that the SQL names.
*/
void lazypage_sqlite3_visit_ordering_columns(sqlite3_stmt *statement,
                                             void (*visit)(void *, const char *, const char *),
                                             void *context) {
  Vdbe *vdbe = (Vdbe *)statement;
  LazypageColumnVisitor visitor = {visit, context, 0};
  SubProgram *program;
  if (vdbe == 0) return;
  lazypage_visit_op_indexes(vdbe->db, vdbe->aOp, vdbe->nOp, &visitor);
  for (program = vdbe->pProgram; program; program = program->pNext) {
    lazypage_visit_op_indexes(vdbe->db, program->aOp, program->nOp, &visitor);
  }
}

/* Returns whether the error of the statement, which is not yet reset, kept its earlier changes. */
int lazypage_sqlite3_keeps_failed_changes(sqlite3_stmt *statement) {
  return ((Vdbe *)statement)->errorAction == OE_Fail;
}

/* Returns whether SQLite has a function with the lowercase `name`. */
int lazypage_sqlite3_is_builtin_function(const char *name) {
  if (sqlite3_initialize() != SQLITE_OK) return 1;
  return sqlite3FunctionSearch(SQLITE_FUNC_HASH((u8)name[0], sqlite3Strlen30(name)), name) != 0;
}
