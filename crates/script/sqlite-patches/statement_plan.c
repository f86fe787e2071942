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

/* Returns whether the error of the statement, which is not yet reset, kept its earlier changes. */
int lazypage_sqlite3_keeps_failed_changes(sqlite3_stmt *statement) {
  return ((Vdbe *)statement)->errorAction == OE_Fail;
}
