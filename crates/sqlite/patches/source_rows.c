/*
** Makes a query report the rowids of the rows from which it computes its result. src/source_rows.rs
** receives them.
**
** The loop of each SELECT reports a row of each of its tables once the WHERE clause has accepted it.
** The code is that of a selected rowid, so it is valid in every query plan. A later step, such as HAVING
** or an outer SELECT, can still discard the row. So the reports are a superset of the returned rows.
** To keep it exact for ORDER BY with LIMIT, the rowids pass through the sorter where that is possible.
**
** The program is the same with and without a visitor. Without one, it skips the reports that read no
** page, so a server reads the same pages as a device.
*/

/* Sets the visitor, which may be null. Returns the previous context. */
void *lazypage_sqlite3_set_source_row_visitor(sqlite3 *db, void (*visit)(void*, const char*, int, i64),
                                              void *context){
  void *previous = db->pLazypageSourceRowContext;
  db->xLazypageVisitSourceRow = visit;
  db->pLazypageSourceRowContext = context;
  return previous;
}

static int lazypage_mark_filter(Walker *pWalker, Select *pSelect){
  int index;
  for(; pSelect && !(pSelect->selFlags & SF_LazypageFilter); pSelect=pSelect->pPrior){
    pSelect->selFlags |= SF_LazypageFilter;
    sqlite3WalkSelectExpr(pWalker, pSelect);
    for(index=0; index<pSelect->pSrc->nSrc; index++){
      const SrcItem *pItem = &pSelect->pSrc->a[index];
      /* A common table expression is computed at its first use, and the result may have another. */
      int isShared = pItem->fg.isCte && pItem->u2.pCteUse->nUse>1;
      if( pItem->fg.isSubquery && !isShared ) lazypage_mark_filter(pWalker, pItem->u4.pSubq->pSelect);
    }
  }
  return WRC_Prune;
}

/* Marks the subqueries in the WHERE clause of `pSelect`, which has the ON clauses by now. They
** contribute no value to the result, so they report no rows. */
static void lazypage_mark_filters(Parse *pParse, Select *pSelect){
  Walker walker = {.xExprCallback = sqlite3ExprWalkNoop, .xSelectCallback = lazypage_mark_filter};
  if( pParse->lazypageIsQuery ) sqlite3WalkExpr(&walker, pSelect->pWhere);
}

/* Returns how many rowids lazypage_code_source_rows() can append to the result columns of `pSelect`. */
static int lazypage_count_spare_sorter_columns(const Parse *pParse, const Select *pSelect,
                                               const SelectDest *pDest){
  int isPossible = pParse->lazypageIsQuery && pDest->eDest==SRT_Output && pSelect->pLimit
    && !(pSelect->selFlags & (SF_Distinct|SF_Aggregate)) && pSelect->pGroupBy==0;
  return isPossible ? pSelect->pSrc->nSrc : 0;
}

/* Returns whether `pItem` is a table of the main database whose rows have no identity but their rowids. */
static int lazypage_is_source_table(sqlite3 *db, const SrcItem *pItem){
  const Table *pTable = pItem->pSTab;
  if( pItem->fg.isSubquery || pTable->pSchema!=db->aDb[0].pSchema ) return 0;
  if( pTable->tabFlags & (TF_Ephemeral|TF_Eponymous|TF_Shadow) ) return 0;
  return IsVirtual(pTable) ? HasRowid(pTable) : lazypageIsKeyedByRowid(pTable);
}

/* Returns the index of the result column that is the rowid of `pItem`, or -1. */
static int lazypage_find_rowid_column(const Select *pSelect, const SrcItem *pItem){
  int index;
  for(index=0; index<pSelect->pEList->nExpr; index++){
    const Expr *pExpr = pSelect->pEList->a[index].pExpr;
    if( pExpr->op==TK_COLUMN && pExpr->iTable==pItem->iCursor && pExpr->iColumn<0 ) return index;
  }
  return -1;
}

/* Appends the rowid of `pItem` to the result columns. Returns 0, and keeps them, if memory is exhausted. */
static int lazypage_append_rowid_column(Parse *pParse, Select *pSelect, const SrcItem *pItem){
  sqlite3 *db = pParse->db;
  ExprList *pList = pSelect->pEList;
  Expr *pRowid;
  /* sqlite3ExprListAppend() would free the list if it could not grow. */
  if( pList->nExpr==pList->nAlloc ){
    pList = sqlite3DbRealloc(db, pList, SZ_EXPRLIST(pList->nAlloc+1));
    if( pList==0 ) return 0;
    pList->nAlloc++;
    pSelect->pEList = pList;
  }
  pRowid = sqlite3ExprAlloc(db, TK_COLUMN, 0, 0);
  if( pRowid==0 ) return 0;
  pRowid->y.pTab = pItem->pSTab;
  pRowid->iTable = pItem->iCursor;
  pRowid->iColumn = -1;
  sqlite3ExprListAppend(pParse, pList, pRowid);
  return 1;
}

static void lazypage_code_report(Vdbe *v, const SrcItem *pItem, int rowidRegister){
  sqlite3VdbeAddOp1(v, OP_Noop, rowidRegister);
  sqlite3VdbeAppendP4(v, pItem->pSTab, P4_TABLE);
}

/* Reports all rowids of the table of `pSelect`, which OP_Count has counted into `countRegister`. */
static void lazypage_code_counted_rows(Parse *pParse, const Select *pSelect, int countRegister){
  const SrcItem *pItem = &pSelect->pSrc->a[0];
  if( !pParse->lazypageIsQuery || (pSelect->selFlags & SF_LazypageFilter) ) return;
  if( !lazypage_is_source_table(pParse->db, pItem) ) return;
  lazypage_code_report(pParse->pVdbe, pItem, countRegister);
  sqlite3VdbeChangeP2(pParse->pVdbe, sqlite3VdbeCurrentAddr(pParse->pVdbe)-1, LAZYPAGE_SOURCE_IS_COUNT);
}

/* Starts the body of the loop `pWInfo` of `pSelect`. `pSort` is 0 if that loop feeds an aggregate. */
static void lazypage_code_source_rows(WhereInfo *pWInfo, Select *pSelect, SortCtx *pSort,
                                      const SelectDest *pDest){
  Parse *pParse = pWInfo->pParse;
  Vdbe *v = pParse->pVdbe;
  int isSorted = pSort && pSort->pOrderBy;
  int canUseSorter = isSorted && pSelect->iLimit
    && (pDest->eDest==SRT_Output || pDest->eDest==SRT_Coroutine);
  int level, offsetCheck = 0;
  if( !pParse->lazypageIsQuery || (pSelect->selFlags & SF_LazypageFilter) ) return;
  if( pSort && !isSorted && pSelect->iOffset ){
    offsetCheck = sqlite3VdbeAddOp1(v, OP_IfPos, pSelect->iOffset);
  }
  /* A table that the planner has omitted has no level. */
  for(level=0; level<pWInfo->nLevel; level++){
    int itemIndex = pWInfo->a[level].iFrom;
    const SrcItem *pItem = &pWInfo->pTabList->a[itemIndex];
    if( !lazypage_is_source_table(pParse->db, pItem) ) continue;
    if( canUseSorter && lazypage_find_rowid_column(pSelect, pItem)>=0 ){
      pSort->lazypageSortedItems |= MASKBIT(itemIndex);
    }else if( canUseSorter && lazypage_count_spare_sorter_columns(pParse, pSelect, pDest)
           && lazypage_append_rowid_column(pParse, pSelect, pItem) ){
      pSort->lazypageSortedItems |= MASKBIT(itemIndex);
      pSort->lazypageHiddenCount++;
    }else{
      int rowidRegister = ++pParse->nMem;
      sqlite3VdbeAddOp2(v, OP_Rowid, pItem->iCursor, rowidRegister);
      lazypage_code_report(v, pItem, rowidRegister);
    }
  }
  if( offsetCheck ) sqlite3VdbeJumpHere(v, offsetCheck);
}

/* Reports the rowids among the result columns, which start at `firstRegister`. */
static void lazypage_code_sorted_source_rows(Parse *pParse, const Select *pSelect, const SortCtx *pSort,
                                             int firstRegister){
  int index;
  for(index=0; index<MIN(pSelect->pSrc->nSrc, BMS); index++){
    const SrcItem *pItem = &pSelect->pSrc->a[index];
    if( !(pSort->lazypageSortedItems & MASKBIT(index)) ) continue;
    lazypage_code_report(pParse->pVdbe, pItem, firstRegister + lazypage_find_rowid_column(pSelect, pItem));
  }
}
