/*
** Checks an assumed unique key of which no scanned index has all parts. See partial_keys.c.
**
** With UNIQUE(job, tag), one loop can read `job` from one index, and another loop `tag` from a second
** one. Each such loop stores its parts in an ephemeral index, whose records are (primary key, part
** number, value). The loop that finds all parts of a row checks its key. A statement that has only
** one such loop skips that code.
**
** A part is a column, an expression of the unique index, or the condition of the unique index.
*/

/* The code generator for one loop and one unique index. `walker` is first, as in LazypageLoop. */
typedef struct LazypageKeyParts {
  Walker walker;
  LazypageLoop loop;    /* Has `isCovering` cleared, so that every column counts as loadable */
  Index *pUnique;
  int requiredCount;    /* The parts that only another loop can supply */
  int cursor;           /* The ephemeral index */
  int recordRegister;   /* The fields of its record, followed by the record */
  int primaryKeyCount;
  int columnRegister;   /* The row's columns in storage order, preceded by the rowid */
  int endLabel;
} LazypageKeyParts;

/* Returns the part number of the expression at `position`. The condition has the position nKeyCol. */
static int lazypage_get_expression_part(const Index *pUnique, int position){
  return pUnique->pTable->nCol + position;
}

static Expr *lazypage_get_generating_expression(Table *pTable, int iColumn){
  Column *pColumn = &pTable->aCol[iColumn];
  return (pColumn->colFlags & COLFLAG_GENERATED) ? sqlite3ColumnExpr(pTable, pColumn) : 0;
}

/* Aborts at a use of the column `u.n`, also by a generated column. */
static int lazypage_find_column_use(Walker *pWalker, Expr *pExpr){
  if( pExpr->op!=TK_COLUMN || pExpr->iColumn<0 ) return WRC_Continue;
  if( pExpr->iColumn==pWalker->u.n ) return WRC_Abort;
  return sqlite3WalkExpr(pWalker, lazypage_get_generating_expression(pExpr->y.pTab, pExpr->iColumn));
}

/* Returns whether the key or the condition of `pUnique` depends on the column `iColumn`. */
static int lazypage_is_key_input(Index *pUnique, int iColumn){
  Walker walker = {.xExprCallback = lazypage_find_column_use, .u.n = iColumn};
  int position;
  for(position=0; position<pUnique->nKeyCol; position++){
    int iKeyColumn = pUnique->aiColumn[position];
    Expr *pExpr = iKeyColumn==XN_EXPR ? pUnique->aColExpr->a[position].pExpr
                : iKeyColumn>=0 ? lazypage_get_generating_expression(pUnique->pTable, iKeyColumn) : 0;
    if( iKeyColumn==iColumn || sqlite3WalkExpr(&walker, pExpr) ) return 1;
  }
  return sqlite3WalkExpr(&walker, pUnique->pPartIdxWhere)!=WRC_Continue;
}

/* Returns the constant that `pCondition` requires of the column `iColumn`, or NULL. SQLite returns it
** as that column of a partial index, under the same conditions: see wherePartIdxExpr(). */
static Expr *lazypage_find_required_constant(Parse *pParse, Expr *pCondition, int iColumn){
  Expr *pColumn;
  if( pCondition==0 ) return 0;
  if( pCondition->op==TK_AND ){
    Expr *pConstant = lazypage_find_required_constant(pParse, pCondition->pLeft, iColumn);
    return pConstant ? pConstant : lazypage_find_required_constant(pParse, pCondition->pRight, iColumn);
  }
  if( pCondition->op!=TK_EQ && pCondition->op!=TK_IS ) return 0;
  pColumn = pCondition->pLeft;
  if( pColumn->op!=TK_COLUMN || pColumn->iColumn!=iColumn ) return 0;
  if( sqlite3ExprAffinity(pColumn)<SQLITE_AFF_TEXT || !sqlite3ExprIsConstant(0, pCondition->pRight) ) return 0;
  return sqlite3IsBinary(sqlite3ExprCompareCollSeq(pParse, pCondition)) ? pCondition->pRight : 0;
}

/* Returns whether the scanned entry has part `number`. If so, loads it into `target`, unless that is 0. */
static int lazypage_code_scanned_part(LazypageKeyParts *pParts, int number, int target){
  Parse *pParse = pParts->walker.pParse;
  Index *pUnique = pParts->pUnique, *pScanned = pParts->loop.pScanned;
  int position, keyPosition = number - lazypage_get_expression_part(pUnique, 0);
  if( keyPosition==pUnique->nKeyCol ){
    if( sqlite3ExprCompare(0, pUnique->pPartIdxWhere, pScanned->pPartIdxWhere, -1) ) return 0;
    if( target ) sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, 1, target);
    return 1;
  }
  position = keyPosition>=0 ? lazypage_find_scanned_column(&pParts->loop, pUnique, keyPosition)
                            : sqlite3TableColumnToIndex(pScanned, number);
  if( position>=0 ){
    if( target ) sqlite3VdbeAddOp3(pParse->pVdbe, OP_Column, pParts->loop.indexCursor, position, target);
    return 1;
  }
  if( keyPosition<0 ){
    Expr *pConstant = lazypage_find_required_constant(pParse, pScanned->pPartIdxWhere, number);
    if( pConstant && target ){
      sqlite3ExprCodeCopy(pParse, pConstant, target);
      sqlite3VdbeAddOp4(pParse->pVdbe, OP_Affinity, target, 1, 0, &pUnique->pTable->aCol[number].affinity, 1);
    }
    return pConstant!=0;
  }
  return 0;
}

/* Returns whether the scanned entry has part `number`, and other loops may need it. */
static int lazypage_is_stored_part(LazypageKeyParts *pParts, int number){
  Index *pUnique = pParts->pUnique;
  Table *pTable = pUnique->pTable;
  int keyPosition = number - lazypage_get_expression_part(pUnique, 0);
  if( !lazypage_code_scanned_part(pParts, number, 0) ) return 0;
  if( keyPosition==pUnique->nKeyCol ) return pUnique->pPartIdxWhere!=0;
  if( keyPosition>=0 ) return pUnique->aiColumn[keyPosition]==XN_EXPR;
  /* Every entry has the primary key of a WITHOUT ROWID table. */
  if( !HasRowid(pTable) && (pTable->aCol[number].colFlags & COLFLAG_PRIMKEY) ) return 0;
  return lazypage_is_key_input(pUnique, number);
}

static void lazypage_code_part_insertion(LazypageKeyParts *pParts, int number){
  Vdbe *v = pParts->walker.pParse->pVdbe;
  int numberRegister = pParts->recordRegister + pParts->primaryKeyCount;
  sqlite3VdbeAddOp2(v, OP_Integer, number, numberRegister);
  lazypage_code_scanned_part(pParts, number, numberRegister+1);
  sqlite3VdbeAddOp3(v, OP_MakeRecord, pParts->recordRegister, pParts->primaryKeyCount+2, numberRegister+2);
  sqlite3VdbeAddOp2(v, OP_IdxInsert, pParts->cursor, numberRegister+2);
}

/* Loads part `number` into `target`: from the scanned entry, from the ephemeral index, or by computing
** `pExpr`, which may be NULL. The code jumps to `endLabel` if the part is unknown. */
static void lazypage_code_part(LazypageKeyParts *pParts, int number, Expr *pExpr, int target){
  Parse *pParse = pParts->walker.pParse;
  Vdbe *v = pParse->pVdbe;
  int missingLabel, jumpAddress;
  if( lazypage_code_scanned_part(pParts, number, target) ) return;
  if( sqlite3WalkExpr(&pParts->loop.walker, pExpr) ) pExpr = 0;
  missingLabel = pExpr ? sqlite3VdbeMakeLabel(pParse) : pParts->endLabel;
  sqlite3VdbeAddOp2(v, OP_Integer, number, pParts->recordRegister + pParts->primaryKeyCount);
  sqlite3VdbeAddOp4Int(
    v, OP_NotFound, pParts->cursor, missingLabel, pParts->recordRegister, pParts->primaryKeyCount+1
  );
  sqlite3VdbeAddOp3(v, OP_Column, pParts->cursor, pParts->primaryKeyCount+1, target);
  if( pExpr==0 ){
    pParts->requiredCount++;
    return;
  }
  jumpAddress = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeResolveLabel(v, missingLabel);
  sqlite3WalkExpr(&pParts->walker, pExpr);
  sqlite3ExprCodeCopy(pParse, pExpr, target);
  sqlite3VdbeJumpHere(v, jumpAddress);
}

/* Loads the column `iColumn`, and returns its register. */
static int lazypage_code_column_part(LazypageKeyParts *pParts, int iColumn){
  Table *pTable = pParts->pUnique->pTable;
  Vdbe *v = pParts->walker.pParse->pVdbe;
  int target;
  if( iColumn<0 || iColumn==pTable->iPKey ) return pParts->columnRegister-1;
  target = pParts->columnRegister + sqlite3TableColumnToStorage(pTable, iColumn);
  lazypage_code_part(pParts, iColumn, lazypage_get_generating_expression(pTable, iColumn), target);
  sqlite3VdbeAddOp4(v, OP_Affinity, target, 1, 0, &pTable->aCol[iColumn].affinity, 1);
  return target;
}

static int lazypage_code_used_column(Walker *pWalker, Expr *pExpr){
  if( pExpr->op==TK_COLUMN ) lazypage_code_column_part((LazypageKeyParts*)pWalker, pExpr->iColumn);
  return WRC_Continue;
}

/* Generates the check of the row's entry in the unique index. */
static void lazypage_code_assembled_key_check(LazypageKeyParts *pParts){
  Parse *pParse = pParts->walker.pParse;
  Vdbe *v = pParse->pVdbe;
  Index *pUnique = pParts->pUnique;
  int position, entryRegister = pParse->nMem+1;
  pParse->nMem += pUnique->nColumn;
  if( pUnique->pPartIdxWhere ){
    int number = lazypage_get_expression_part(pUnique, pUnique->nKeyCol);
    lazypage_code_part(pParts, number, pUnique->pPartIdxWhere, entryRegister);
    sqlite3VdbeAddOp3(v, OP_IfNot, entryRegister, pParts->endLabel, 1);
  }
  for(position=0; position<pUnique->nColumn; position++){
    int iColumn = pUnique->aiColumn[position], target = entryRegister+position;
    if( iColumn==XN_EXPR ){
      int number = lazypage_get_expression_part(pUnique, position);
      lazypage_code_part(pParts, number, pUnique->aColExpr->a[position].pExpr, target);
    }else{
      sqlite3VdbeAddOp2(v, OP_Copy, lazypage_code_column_part(pParts, iColumn), target);
    }
  }
  sqlite3VdbeAddOp4(v, OP_Noop, entryRegister, 0, LAZYPAGE_KEY_CHECK, (char*)pUnique, P4_INDEX);
}

/* Enables the code of the earlier loops that store parts of `pUnique`. Returns their cursor, or -1. */
static int lazypage_enable_earlier_loops(Vdbe *v, const Index *pUnique){
  int address, cursor = -1;
  for(address=0; address<v->nOp; address++){
    const Op *pOp = &v->aOp[address];
    if( pOp->p4type==P4_INDEX && pOp->p4.pIdx==pUnique && pOp->p3==LAZYPAGE_OPEN_GUARD ){
      sqlite3VdbeChangeToNoop(v, address-2);
      cursor = pOp->p1;
    }
  }
  return cursor;
}

/* Loads the rowid or the primary key of the scanned entry. */
static void lazypage_code_primary_key(LazypageKeyParts *pParts, const Index *pPrimary){
  Vdbe *v = pParts->walker.pParse->pVdbe;
  int position;
  if( pPrimary==0 ){
    sqlite3VdbeAddOp2(v, OP_IdxRowid, pParts->loop.indexCursor, pParts->recordRegister);
    sqlite3VdbeAddOp2(v, OP_Copy, pParts->recordRegister, pParts->columnRegister-1);
    return;
  }
  for(position=0; position<pPrimary->nKeyCol; position++){
    lazypage_code_scanned_part(pParts, pPrimary->aiColumn[position], pParts->recordRegister+position);
  }
}

/* Generates the code for `pUnique` in a loop that scans another secondary index. */
static void lazypage_code_key_parts(const LazypageLoop *pLoop, Index *pUnique){
  Parse *pParse = pLoop->walker.pParse;
  Vdbe *v = pParse->pVdbe;
  Table *pTable = pUnique->pTable;
  const Index *pPrimary = HasRowid(pTable) ? 0 : sqlite3PrimaryKeyIndex(pTable);
  LazypageKeyParts parts = {{.pParse = pParse, .xExprCallback = lazypage_code_used_column}, *pLoop, pUnique};
  int number, skipAddress, earlierCursor, partCount = lazypage_get_expression_part(pUnique, pUnique->nKeyCol)+1;
  KeyInfo *pKeyInfo;
  parts.loop.isCovering = 1;
  /* lazypage_code_key_check() suffices if the scanned entry has every part. */
  if( lazypage_can_load_entry(&parts.loop, pUnique)
   && (lazypage_code_scanned_part(&parts, partCount-1, 0)
    || sqlite3WalkExpr(&parts.loop.walker, pUnique->pPartIdxWhere)==WRC_Continue)
  ){
    return;
  }
  for(number=0; number<partCount && !lazypage_is_stored_part(&parts, number); number++){}
  if( number==partCount ) return;
  earlierCursor = lazypage_enable_earlier_loops(v, pUnique);
  parts.loop.isCovering = 0;
  parts.cursor = earlierCursor>=0 ? earlierCursor : pParse->nTab++;
  parts.primaryKeyCount = pPrimary ? pPrimary->nKeyCol : 1;
  parts.recordRegister = pParse->nMem+1;
  parts.columnRegister = parts.recordRegister + parts.primaryKeyCount + 4;
  pParse->nMem = parts.columnRegister + pTable->nCol - 1;
  parts.endLabel = sqlite3VdbeMakeLabel(pParse);
  pKeyInfo = sqlite3KeyInfoAlloc(pParse->db, parts.primaryKeyCount+2, 0);

  skipAddress = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeAddOp4(v, OP_Noop, (int)pUnique->tnum, 0, LAZYPAGE_KEY_GUARD, (char*)pUnique, P4_INDEX);
  sqlite3VdbeAddOp4(v, OP_Noop, parts.cursor, skipAddress+4, LAZYPAGE_OPEN_GUARD, (char*)pUnique, P4_INDEX);
  sqlite3VdbeAddOp4(v, OP_OpenEphemeral, parts.cursor, parts.primaryKeyCount+2, 0, (char*)pKeyInfo, P4_KEYINFO);
  lazypage_code_primary_key(&parts, pPrimary);
  for(number=0; number<partCount; number++){
    if( lazypage_is_stored_part(&parts, number) ) lazypage_code_part_insertion(&parts, number);
  }
  pParse->iSelfTab = -parts.columnRegister;
  lazypage_code_assembled_key_check(&parts);
  pParse->iSelfTab = 0;
  sqlite3VdbeResolveLabel(v, parts.endLabel);
  sqlite3VdbeJumpHere(v, skipAddress+1);
  sqlite3VdbeJumpHere(v, skipAddress);
  if( earlierCursor>=0 || parts.requiredCount==0 ) sqlite3VdbeChangeToNoop(v, skipAddress);
}
