/*
** Stubs for the functions and collations that only a device's application has. A prefetch runs a
** statement with them to find its pages, and discards its rows and changes.
**
** A stub's result is wrong, so no filter and no LIMIT depends on it: the statement reads a superset of
** the device's pages. The exception is a key that a stub computes or compares.
**
** Invariant: no statement that was compiled with a stub runs once the stubs are disallowed.
*/

/* Returns the first argument, which is the best guess for a function that normalizes a key. */
static void lazypage_run_scalar_stub(sqlite3_context *pContext, int argumentCount, sqlite3_value **aArguments){
  if( argumentCount>0 ) sqlite3_result_value(pContext, aArguments[0]);
  else sqlite3_result_int(pContext, 0);
}

static void lazypage_step_aggregate_stub(sqlite3_context *pContext, int argumentCount, sqlite3_value **aArguments){}

static void lazypage_finish_aggregate_stub(sqlite3_context *pContext){
  sqlite3_result_int(pContext, 0);
}

static FuncDef lazypage_scalar_stub = {
  .nArg = -1, .funcFlags = SQLITE_UTF8, .zName = "lazypage_stub", .xSFunc = lazypage_run_scalar_stub
};
static FuncDef lazypage_aggregate_stub = {
  .nArg = -1, .funcFlags = SQLITE_UTF8, .zName = "lazypage_stub",
  .xSFunc = lazypage_step_aggregate_stub, .xInverse = lazypage_step_aggregate_stub,
  .xFinalize = lazypage_finish_aggregate_stub, .xValue = lazypage_finish_aggregate_stub
};

/* Returns the stub for an unknown function of the statement that is being compiled, or NULL. */
static FuncDef *lazypage_find_stub(sqlite3 *db){
  if( !db->lazypageAllowsStubs || db->init.busy || db->pParse==0 ) return 0;
  db->lazypageHasUsedStub = 1;
  return &lazypage_scalar_stub;
}

/* Replaces a stub if the syntax of `pCall` needs an aggregate. Any other unknown aggregate counts as a
** scalar function, which reads the same rows. */
static FuncDef *lazypage_choose_stub_kind(FuncDef *pDef, const Expr *pCall){
  int isAggregate = pCall->op==TK_AGG_FUNCTION || pCall->pLeft || ExprHasProperty(pCall, EP_WinFunc);
  return pDef==&lazypage_scalar_stub && isAggregate ? &lazypage_aggregate_stub : pDef;
}

static int lazypage_compare_with_stub(void *pUnused, int leftSize, const void *pLeft, int rightSize, const void *pRight){
  int comparison = leftSize && rightSize ? memcmp(pLeft, pRight, MIN(leftSize, rightSize)) : 0;
  return comparison ? comparison : leftSize-rightSize;
}

static void lazypage_define_stub_collation(sqlite3 *db, u8 encoding, const char *zName){
  CollSeq *pCollation;
  if( !db->lazypageAllowsStubs || lazypage_is_builtin_collation(zName) ) return;
  pCollation = sqlite3FindCollSeq(db, encoding, zName, 1);
  if( pCollation==0 || pCollation->xCmp ) return;
  pCollation->xCmp = lazypage_compare_with_stub;
  db->lazypageHasUsedStub = 1;
}

/* Sets whether unknown functions and collations get stubs. No statement may be running. */
void lazypage_sqlite3_allow_stubs(sqlite3 *db, int isAllowed){
  HashElem *pElement;
  db->lazypageAllowsStubs = (u8)isAllowed;
  if( isAllowed || !db->lazypageHasUsedStub ) return;
  db->lazypageHasUsedStub = 0;
  sqlite3ExpirePreparedStatements(db, 0);
  for(pElement=sqliteHashFirst(&db->aCollSeq); pElement; pElement=sqliteHashNext(pElement)){
    CollSeq *aByEncoding = sqliteHashData(pElement);
    int index;
    for(index=0; index<3; index++){
      if( aByEncoding[index].xCmp==lazypage_compare_with_stub ) aByEncoding[index].xCmp = 0;
    }
  }
}

static int lazypage_depends_on_stub(Parse*, SrcList*, Expr*);

/* Returns whether the column `pColumn` of a subquery in `pSources` depends on a stub. */
static int lazypage_is_stub_column(Parse *pParse, SrcList *pSources, const Expr *pColumn){
  int index;
  for(index=0; index<pSources->nSrc; index++){
    const SrcItem *pItem = &pSources->a[index];
    Select *pSelect = pItem->fg.isSubquery && pItem->iCursor==pColumn->iTable ? pItem->u4.pSubq->pSelect : 0;
    for(; pSelect && pColumn->iColumn<pSelect->pEList->nExpr; pSelect=pSelect->pPrior){
      if( lazypage_depends_on_stub(pParse, pSelect->pSrc, pSelect->pEList->a[pColumn->iColumn].pExpr) ) return 1;
    }
  }
  return 0;
}

/* Aborts at a value that depends on a stub. `u.pSrcList` is the FROM clause of the expression. */
static int lazypage_find_stub_use(Walker *pWalker, Expr *pExpr){
  sqlite3 *db = pWalker->pParse->db;
  int isStub = 0;
  if( pExpr->op==TK_FUNCTION || pExpr->op==TK_AGG_FUNCTION ){
    int argumentCount = pExpr->x.pList ? pExpr->x.pList->nExpr : 0;
    isStub = sqlite3FindFunction(db, pExpr->u.zToken, argumentCount, ENC(db), 0)==&lazypage_scalar_stub;
  }else if( pExpr->op==TK_COLLATE ){
    isStub = !lazypage_is_builtin_collation(pExpr->u.zToken);
  }else if( pExpr->op==TK_COLUMN && pExpr->iColumn>=0 && ExprUseYTab(pExpr) && pExpr->y.pTab ){
    Table *pTable = pExpr->y.pTab;
    /* The Table of a subquery that became a window's input has no columns. */
    isStub = (pExpr->iColumn<pTable->nCol && !lazypage_is_builtin_collation(sqlite3ColumnColl(&pTable->aCol[pExpr->iColumn])))
      || (db->lazypageHasUsedStub && lazypage_is_stub_column(pWalker->pParse, pWalker->u.pSrcList, pExpr));
  }
  return isStub ? WRC_Abort : WRC_Continue;
}

static int lazypage_depends_on_stub(Parse *pParse, SrcList *pSources, Expr *pExpr){
  Walker walker = {
    .pParse = pParse, .xExprCallback = lazypage_find_stub_use, .xSelectCallback = sqlite3SelectWalkNoop,
    .u.pSrcList = pSources
  };
  return sqlite3WalkExpr(&walker, pExpr)!=WRC_Continue;
}

/* Generates a jump to `skipAddress` unless `pFilter` is true. A filter that depends on a stub is only
** evaluated, since it can read pages. */
static void lazypage_code_filter(Parse *pParse, SrcList *pSources, Expr *pFilter, int skipAddress){
  int isIgnored = pParse->db->lazypageAllowsStubs && lazypage_depends_on_stub(pParse, pSources, pFilter);
  int nextLabel = isIgnored ? sqlite3VdbeMakeLabel(pParse) : 0;
  sqlite3ExprIfFalse(pParse, pFilter, isIgnored ? nextLabel : skipAddress, SQLITE_JUMPIFNULL);
  if( isIgnored ){
    /* The change of the code must not outlive the stubs. */
    pParse->db->lazypageHasUsedStub = 1;
    sqlite3VdbeResolveLabel(pParse->pVdbe, nextLabel);
  }
}

/* Returns whether `pSelect`, or a subquery in its FROM clause, has a filter that depends on a stub. */
static int lazypage_has_stub_filter(Parse *pParse, Select *pSelect){
  for(; pSelect; pSelect=pSelect->pPrior){
    SrcList *pSources = pSelect->pSrc;
    int index;
    if( lazypage_depends_on_stub(pParse, pSources, pSelect->pWhere) ) return 1;
    if( lazypage_depends_on_stub(pParse, pSources, pSelect->pHaving) ) return 1;
    for(index=0; index<pSources->nSrc; index++){
      const SrcItem *pItem = &pSources->a[index];
      if( pItem->fg.isSubquery && lazypage_has_stub_filter(pParse, pItem->u4.pSubq->pSelect) ) return 1;
    }
  }
  return 0;
}

/* Lifts the LIMIT of `pSelect` if it would count rows that the device may filter out. So it does for an
** unordered scalar subquery whose result may be an aggregate. The plan stays that of the device. */
static void lazypage_lift_limit(Parse *pParse, Select *pSelect, const SelectDest *pDest){
  int mayBeAggregate;
  if( !pParse->db->lazypageAllowsStubs || pSelect->iLimit==0 ) return;
  mayBeAggregate = pDest->eDest==SRT_Mem && pSelect->pOrderBy==0
    && lazypage_depends_on_stub(pParse, pSelect->pSrc, pSelect->pEList->a[0].pExpr);
  if( !mayBeAggregate && !lazypage_has_stub_filter(pParse, pSelect) ) return;
  pParse->db->lazypageHasUsedStub = 1;
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, -1, pSelect->iLimit);
  if( pSelect->iOffset ) sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, -1, pSelect->iOffset+1);
}
