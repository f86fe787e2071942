/*
** Continues a statement after a page miss. See partial_btree.c.
**
** A constraint that cannot be checked is assumed to hold, and the server checks it. A trigger,
** foreign key action or virtual table that cannot run is skipped, and every b-tree that it could
** have written becomes unknown.
*/

static BtShared *lazypage_get_main_tree(sqlite3 *db){
  return db->aDb[0].pBt->pBt;
}

/* Unlike BtShared.partialMode, the result is also valid before the transaction's first read. */
static int lazypage_allows_partial_writes(sqlite3 *db){
  int mode = 0;
  lazypage_control_file(lazypage_get_main_tree(db), LAZYPAGE_FCNTL_GET_MODE, &mode);
  return mode & LAZYPAGE_MODE_WRITE;
}

static int lazypage_ignore_foreign_keys(Vdbe *p){
  return lazypage_get_main_tree(p->db)->hasSkippedForeignKey;
}

/* Makes the function of `pContext` fail like a page miss if `counter` is unknown. Returns whether it is. */
static int lazypage_refuse_counter(sqlite3_context *pContext, int counter){
  sqlite3 *db = sqlite3_context_db_handle(pContext);
  if( !(db->lazypageUnknownCounters & counter) ) return 0;
  lazypage_control_file(lazypage_get_main_tree(db), LAZYPAGE_FCNTL_REPORT_UNKNOWN, 0);
  sqlite3_result_error_code(pContext, SQLITE_IOERR_READ);
  return 1;
}

/* Starts a script, which sets all counters. */
void lazypage_sqlite3_clear_unknown_counters(sqlite3 *db){
  db->lazypageUnknownCounters = 0;
}

/* Tells the VFS that writes to the table `zName` have been skipped. */
static void lazypage_report_skipped_table(sqlite3 *db, const char *zName){
  db->lazypageUnknownCounters |= LAZYPAGE_COUNTER_TOTAL;
  lazypage_control_file(lazypage_get_main_tree(db), LAZYPAGE_FCNTL_SKIP_TABLE, (void*)zName);
}

static void lazypage_report_skipped_tree(sqlite3 *db, Pgno iRoot){
  const Table *pTable = lazypage_find_table(db, iRoot);
  if( pTable ) lazypage_report_skipped_table(db, pTable->zName);
}

/* Drops what a virtual table has buffered or cached. xRollback ends the table's transaction, so the
** table then joins the connection's transaction again, as in sqlite3VtabBegin(). */
static int lazypage_restart_virtual_transaction(sqlite3 *db, VTable *pInstance){
  sqlite3_vtab *pVtab = pInstance->pVtab;
  const sqlite3_module *pModule = pVtab->pModule;
  int rc, savepointCount = db->nStatement + db->nSavepoint;
  if( pModule->xBegin==0 || pModule->xRollback==0 ) return SQLITE_OK;
  rc = sqlite3VtabInSync(db) ? SQLITE_OK : sqlite3VtabBegin(db, pInstance);
  if( rc==SQLITE_OK ) rc = pModule->xRollback(pVtab);
  if( rc==SQLITE_OK ) rc = pModule->xBegin(pVtab);
  if( rc==SQLITE_OK && savepointCount>0 && pModule->iVersion>=2 && pModule->xSavepoint ){
    rc = pModule->xSavepoint(pVtab, savepointCount-1);
  }
  return rc;
}

/* Makes the shadow tables of `pVtab` unknown, and drops what it has buffered. */
static int lazypage_forget_virtual_table(sqlite3 *db, sqlite3_vtab *pVtab){
  BtShared *pBt = lazypage_get_main_tree(db);
  Hash *pTables = &db->aDb[0].pSchema->tblHash;
  Table *pOwner = 0;
  HashElem *pElement;
  int rc = SQLITE_OK;
  for(pElement=sqliteHashFirst(pTables); pElement; pElement=sqliteHashNext(pElement)){
    Table *pTable = sqliteHashData(pElement);
    VTable *pInstance = IsVirtual(pTable) ? sqlite3GetVTable(db, pTable) : 0;
    if( pInstance && pInstance->pVtab==pVtab ) pOwner = pTable;
  }
  if( pOwner==0 ) return SQLITE_IOERR_READ;
  lazypage_report_skipped_table(db, pOwner->zName);
  rc = lazypage_restart_virtual_transaction(db, sqlite3GetVTable(db, pOwner));
  for(pElement=sqliteHashFirst(pTables); pElement && !rc; pElement=sqliteHashNext(pElement)){
    Table *pTable = sqliteHashData(pElement);
    Index *pIndex;
    if( !IsOrdinaryTable(pTable) || !sqlite3IsShadowTableOf(db, pOwner, pTable->zName) ) continue;
    lazypage_report_skipped_table(db, pTable->zName);
    /* A new connection reads the settings of FTS5 to compile any trigger that names the table. */
    if( sqlite3StrICmp(pTable->zName+strlen(pOwner->zName), "_config")==0 ) continue;
    rc = lazypage_forget_tree(pBt, pTable->tnum, HasRowid(pTable));
    for(pIndex=pTable->pIndex; pIndex && !rc; pIndex=pIndex->pNext){
      rc = lazypage_forget_tree(pBt, pIndex->tnum, 0);
    }
  }
  lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_WRITES);
  return rc;
}

/* Handles the result `rc` of a method that writes `pVtab`. */
static int lazypage_skip_virtual_write(sqlite3 *db, sqlite3_vtab *pVtab, int rc){
  BtShared *pBt = lazypage_get_main_tree(db);
  if( rc==SQLITE_OK || pBt->inTransaction!=TRANS_WRITE || !lazypage_has_miss(pBt) ) return rc;
  sqlite3_free(pVtab->zErrMsg);
  pVtab->zErrMsg = 0;
  return lazypage_forget_virtual_table(db, pVtab);
}

/* The programs that a traversal has entered. Triggers can be recursive. */
typedef struct LazypageVisited { const Op *aPrograms[256]; int count; } LazypageVisited;

/* Makes every b-tree that a program or its triggers can write unknown. */
static int lazypage_forget_program(sqlite3 *db, const Op *aOp, int nOp, LazypageVisited *pVisited){
  BtShared *pBt = lazypage_get_main_tree(db);
  const Op *pOp;
  int index, rc = SQLITE_OK;
  for(index=0; index<pVisited->count; index++){
    if( pVisited->aPrograms[index]==aOp ) return SQLITE_OK;
  }
  if( pVisited->count==ArraySize(pVisited->aPrograms) ) return SQLITE_IOERR_READ;
  pVisited->aPrograms[pVisited->count++] = aOp;
  for(pOp=aOp; pOp<aOp+nOp && !rc; pOp++){
    switch( pOp->opcode ){
      case OP_OpenWrite: {
        if( pOp->p5 & OPFLAG_P2ISREG ) return SQLITE_IOERR_READ;
        if( pOp->p3!=0 ) break;
        lazypage_report_skipped_tree(db, (Pgno)pOp->p2);
        rc = lazypage_forget_tree(pBt, (Pgno)pOp->p2, pOp->p4type!=P4_KEYINFO);
        lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_WRITES);
        break;
      }
      case OP_VUpdate: rc = lazypage_forget_virtual_table(db, pOp->p4.pVtab->pVtab); break;
      case OP_Program: {
        rc = lazypage_forget_program(db, pOp->p4.pProgram->aOp, pOp->p4.pProgram->nOp, pVisited);
        break;
      }
      case OP_Function: {
        /* The statement's later random values depend on how many this program would have taken. */
        if( sqlite3StrNICmp(pOp->p4.pCtx->pFunc->zName, "random", 6)==0 ){
          lazypage_control_file(pBt, LAZYPAGE_FCNTL_SKIP_RANDOM, 0);
        }
        break;
      }
      case OP_MemMax: rc = lazypage_forget_counters(pBt); break;
      case OP_FkCounter: pBt->hasSkippedForeignKey = 1; break;
      /* These change the schema or the header, which every statement reads. */
      case OP_Clear: case OP_Destroy: case OP_SetCookie: case OP_ParseSchema: case OP_Vacuum: {
        return SQLITE_IOERR_READ;
      }
    }
  }
  return rc;
}

/* Leaves the running trigger or foreign key action. Returns the next address, or -1. */
static int lazypage_skip_frame(Vdbe *p){
  while( p->pFrame ){
    VdbeFrame *pFrame = p->pFrame;
    LazypageVisited visited;
    const Op *aOp = p->aOp;
    int nOp = p->nOp, address, canSkipRow = 0;
    /* RAISE(IGNORE) decides what the calling program does, so that must be skipped too. */
    for(address=0; address<nOp; address++){
      canSkipRow |= aOp[address].opcode==OP_Halt && aOp[address].p2==OE_Ignore;
    }
    p->pFrame = pFrame->pParent;
    p->nFrame--;
    address = sqlite3VdbeFrameRestore(pFrame);
    if( canSkipRow ) continue;
    visited.count = 0;
    if( lazypage_forget_program(p->db, aOp, nOp, &visited) ) break;
    lazypage_accept_miss(lazypage_get_main_tree(p->db), LAZYPAGE_OMITTED_CHECKS);
    return address+1;
  }
  return -1;
}

/* Returns whether the b-tree `iRoot` is a unique index of `columnCount` columns. */
static int lazypage_is_unique_key(sqlite3 *db, Pgno iRoot, int columnCount){
  const Index *pIndex = lazypage_find_index(db, iRoot);
  return pIndex && IsUniqueIndex(pIndex) && pIndex->nKeyCol==columnCount;
}

static UnpackedRecord lazypage_create_key(VdbeCursor *pC, Mem *aValues, int valueCount){
  UnpackedRecord key = {0};
  key.pKeyInfo = pC->pKeyInfo;
  key.aMem = aValues;
  key.nField = (u16)valueCount;
  return key;
}

/* Completes a lookup of one key, which has met an unknown page although its result is known.
** Returns the next address, or -1. */
static int lazypage_complete_lookup(Vdbe *p, Op *pOp, int rc){
  VdbeCursor *pC = p->apCsr[pOp->p1];
  BtCursor *pCur = pC->uc.pCursor;
  UnpackedRecord key;
  int index, comparison = 1;
  if( pOp->opcode==OP_NotExists || pOp->opcode==OP_SeekRowid ){
    if( pCur->pBt->missingPage!=LAZYPAGE_EMPTY_PAGE || !pOp->p2 ) return -1;
    return lazypage_ignore_unknown_page(pCur, rc) ? pOp->p2 : -1;
  }
  if( !sqlite3BtreeCursorHasHint(pCur, BTREE_SEEK_EQ) || pC->isTable ) return -1;
  if( !lazypage_is_unique_key(p->db, pCur->pgnoRoot, pOp->p4.i) ) return -1;
  key = lazypage_create_key(pC, &p->aMem[pOp->p3], pOp->p4.i);
  for(index=0; index<key.nField; index++){
    if( key.aMem[index].flags & MEM_Null ) return -1;
  }
  if( !lazypage_ignore_unknown_page(pCur, rc) ) return -1;
  if( sqlite3BtreeIndexMoveto(pCur, &key, &comparison) || comparison ) return -1;
  /* As after any equality seek, the range check that follows is skipped. */
  return (int)(pOp - p->aOp) + 2;
}

/* Completes a constraint check or the deletion of an index entry. Returns the next address, or -1.
*/
static int lazypage_complete_operation(Vdbe *p, Op *pOp){
  BtShared *pBt = lazypage_get_main_tree(p->db);
  int address = (int)(pOp - p->aOp), index;
  int isProbe = pOp->p5>=LAZYPAGE_PROBE_UNIQUE && pOp->p5<=LAZYPAGE_PROBE_OLD_PARENT
    && (pOp->opcode==OP_NotExists || pOp->opcode==OP_NoConflict || pOp->opcode==OP_Found);
  /* A virtual table implements OR IGNORE by ignoring the failure of its own INSERT. */
  if( isProbe && p->db->nVdbeExec>1 && p->db->vtabOnConflict==OE_Ignore ) return -1;
  if( isProbe || pOp->opcode==OP_IdxDelete ){
    VdbeCursor *pC = p->apCsr[pOp->p1];
    if( isProbe ){
      if( pOp->p5==LAZYPAGE_PROBE_OLD_PARENT ) pBt->hasSkippedForeignKey = 1;
      lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_CHECKS);
    }else{
      UnpackedRecord key = lazypage_create_key(pC, &p->aMem[pOp->p2], pOp->p5);
      int isMissing;
      if( lazypage_seek_missing_key(pC->uc.pCursor, &key, 0, &isMissing) || !isMissing ) return -1;
    }
    lazypage_reset_cursor(pC->uc.pCursor);
    pC->seekResult = 0;
    pC->deferredMoveto = 0;
    pC->cacheStatus = CACHE_STALE;
    if( isProbe && pOp->opcode==OP_NoConflict && (pBt->partialMode & LAZYPAGE_MODE_LOCAL) ){
      int errorAddress = lazypage_check_resident_rows(p, pOp);
      if( errorAddress>=0 ) return errorAddress;
    }
    if( isProbe && pOp->p5==LAZYPAGE_PROBE_UNIQUE
     && lazypage_assume_row_unused(pC->uc.pCursor, &p->aMem[pOp->p3])
    ){
      return -1;
    }
    if( isProbe && (pOp->p5==LAZYPAGE_PROBE_UNIQUE || pOp->opcode==OP_Found) ) return pOp->p2;
    return address+1;
  }
  for(index=address; index>=0; index--){
    const Op *pMarker = &p->aOp[index];
    if( pMarker->opcode!=OP_Noop || pMarker->p2<=address ) continue;
    if( pMarker->p3==LAZYPAGE_COUNTER_ACCESS ){
      pBt->lacksCounters = 1;
      return lazypage_forget_counters(pBt) ? -1 : pMarker->p2;
    }
    if( pMarker->p3==LAZYPAGE_CHILD_SCAN ){
      pBt->hasSkippedForeignKey = 1;
      lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_CHECKS);
      return pMarker->p2;
    }
  }
  return -1;
}

/* Handles the error *pRc of `pOp`. Returns the address at which to continue, or -1. */
static int lazypage_recover_from_miss(Vdbe *p, Op *pOp, int *pRc){
  BtShared *pBt = lazypage_get_main_tree(p->db);
  int address = -1, isVirtual;
  /* After an interrupt at the start of a trigger, `pOp` is the address before its program. */
  if( *pRc==SQLITE_INTERRUPT ) return -1;
  isVirtual = pOp->opcode==OP_VUpdate || pOp->opcode==OP_VFilter || pOp->opcode==OP_VNext;
  if( *pRc!=SQLITE_IOERR_READ && !(isVirtual && lazypage_has_miss(pBt)) ) return -1;
  switch( pOp->opcode ){
    case OP_NotExists: case OP_SeekRowid: case OP_SeekGE: case OP_SeekLE: {
      address = lazypage_complete_lookup(p, pOp, *pRc);
      break;
    }
    case OP_Rewind: case OP_Next: {
      if( p->db->lazypageSkipsMissingPages ) address = lazypage_skip_missing_pages(p, pOp);
      break;
    }
    case OP_Column: case OP_IdxRowid: address = lazypage_abandon_key_check(p, pOp);
  }
  /* A cursor on a forgotten b-tree fails without a read, and a failed recovery clears the miss. */
  if( address<0 ) lazypage_control_file(pBt, LAZYPAGE_FCNTL_REPORT_UNKNOWN, 0);
  if( address<0 && pBt->inTransaction==TRANS_WRITE && lazypage_has_miss(pBt) ){
    address = lazypage_complete_operation(p, pOp);
    if( address<0 ) address = lazypage_skip_frame(p);
    if( address<0 ) lazypage_control_file(pBt, LAZYPAGE_FCNTL_REPORT_UNKNOWN, 0);
    if( address<0 && p->db->nVdbeActive>1 ){
      /* An I/O error would roll the transaction back, before the virtual table that runs this
      ** statement can be skipped. */
      *pRc = SQLITE_ERROR;
      p->errorAction = OE_Fail;
    }
  }
  if( address>=0 ){
    *pRc = SQLITE_OK;
    sqlite3DbFree(p->db, p->zErrMsg);
    p->zErrMsg = 0;
  }
  return address;
}

/* If rows are observed, reports the row of `pC`, whose record the statement may never read. If the
** instruction after `pOp` is a range check of that index entry, it does so instead. */
static void lazypage_observe_visit(VdbeCursor *pC, const Op *pOp){
  BtCursor *pCur = pC->uc.pCursor;
  if( pC->eCurType!=CURTYPE_BTREE || pCur->eState!=CURSOR_VALID ) return;
  if( !(pCur->pBt->partialMode & LAZYPAGE_MODE_OBSERVE) ) return;
  switch( pOp[1].opcode ){
    case OP_IdxLE: case OP_IdxGT: case OP_IdxLT: case OP_IdxGE: return;
    default: lazypage_observe_row(pCur, 0);
  }
}

/* If rows are observed, reads the last leaf of each b-tree that `p` can read. After an insert, the
** statement looks for the new rowid there, for example in the index of a child table. */
static int lazypage_touch_right_edges(Vdbe *p){
  BtShared *pBt = lazypage_get_main_tree(p->db);
  const Op *pOp;
  if( !(pBt->partialMode & LAZYPAGE_MODE_OBSERVE) || pBt->inTransaction==TRANS_NONE ) return SQLITE_OK;
  for(pOp=p->aOp; pOp<p->aOp+p->nOp; pOp++){
    int isRead = (pOp->opcode==OP_OpenRead || pOp->opcode==OP_ReopenIdx) && pOp->p3==0;
    Pgno pgno = isRead ? (Pgno)pOp->p2 : 0;
    int depth;
    for(depth=0; pgno>1 && depth<BTCURSOR_MAX_DEPTH; depth++){
      MemPage *pPage;
      int rc = getAndInitPage(pBt, pgno, &pPage, 0);
      if( rc ) return rc;
      pgno = pPage->leaf ? 0 : get4byte(lazypage_find_child(pPage, pPage->nCell));
      releasePage(pPage);
    }
  }
  return SQLITE_OK;
}

/* Makes every b-tree unknown that the statement `zSql` can write. A transaction must be open. */
int lazypage_forget_written_trees(sqlite3 *db, const char *zSql, int byteCount){
  sqlite3_stmt *pStatement = 0;
  int rc = sqlite3_prepare_v2(db, zSql, byteCount, &pStatement, 0);
  if( pStatement && !sqlite3_stmt_readonly(pStatement) ){
    LazypageVisited visited;
    visited.count = 0;
    rc = sqlite3BtreeBeginTrans(db->aDb[0].pBt, 1, 0);
    if( rc==SQLITE_OK ){
      rc = lazypage_forget_program(db, ((Vdbe*)pStatement)->aOp, ((Vdbe*)pStatement)->nOp, &visited);
    }
  }
  sqlite3_finalize(pStatement);
  return rc;
}
