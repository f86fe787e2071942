/*
** A speculative run finds the pages that a statement reads, without waiting for the missing ones.
** journal/decisions/speculative-runs.md has the options.
**
** A lookup that misses a page finds no row, and a column in a missing page is NULL. A write only
** seeks its key. The caller discards the rows.
**
** Invariant: a speculative run changes no b-tree of the database, and no state of a virtual table.
** So the statements that a virtual table or a hook runs fail at a miss as usual.
*/

void lazypage_sqlite3_set_speculative(sqlite3 *db, int isSpeculative){
  db->lazypageIsSpeculative = (u8)isSpeculative;
}

/* Returns whether `rc` is the VFS's error for a missing page, and if so clears that error. */
static int lazypage_take_miss(BtShared *pBt, int rc){
  if( rc!=SQLITE_IOERR_READ || lazypage_control_file(pBt, LAZYPAGE_FCNTL_HAS_MISS, 0) ) return 0;
  lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_NOTHING);
  return 1;
}

/* Returns whether the write `pOp` is skipped. For an index, it then seeks the entry and sets *pRc.
** An earlier instruction has already sought the row of a table. */
static int lazypage_skip_speculative_write(Vdbe *p, const Op *pOp, int *pRc){
  VdbeCursor *pC = p->apCsr[pOp->p1];
  Mem *pKey;
  int comparison;
  if( p->db->nVdbeExec>1 || pC->uc.pCursor->pBt!=lazypage_get_main_tree(p->db) ) return 0;
  if( pOp->opcode==OP_IdxDelete ){
    UnpackedRecord key = lazypage_create_key(pC, &p->aMem[pOp->p2], pOp->p5);
    *pRc = sqlite3BtreeIndexMoveto(pC->uc.pCursor, &key, &comparison);
  }else if( pOp->opcode==OP_IdxInsert && !(pOp->p5 & (OPFLAG_PREFORMAT|OPFLAG_SAVEPOSITION)) ){
    pKey = &p->aMem[pOp->p2];
    *pRc = ExpandBlob(pKey);
    if( *pRc==SQLITE_OK ) *pRc = btreeMoveto(pC->uc.pCursor, pKey->z, pKey->n, 0, &comparison);
  }
  pC->cacheStatus = CACHE_STALE;
  return 1;
}

/* Handles the error `rc` of `pOp`. Returns the address at which to continue, or -1. */
static int lazypage_continue_speculatively(Vdbe *p, const Op *pOp, int rc){
  VdbeCursor *pC;
  int address = (int)(pOp - p->aOp) + 1;
  if( p->db->nVdbeExec>1 || rc!=SQLITE_IOERR_READ ) return -1;
  switch( pOp->opcode ){
    case OP_Rewind: case OP_Next: {
      /* After the miss of an overflow page, the cursor is not on an interior page. */
      BtCursor *pCur = p->apCsr[pOp->p1]->uc.pCursor;
      return pCur->iPage>=0 && pCur->pPage->leaf ? -1 : lazypage_skip_missing_pages(p, pOp);
    }
    case OP_SeekGE: case OP_SeekGT: case OP_SeekLE: case OP_SeekLT: case OP_SeekRowid:
    case OP_NotExists: case OP_NotFound: case OP_NoConflict: case OP_IfNoHope: case OP_Last: {
      if( pOp->p2==0 ) return -1;
      /* A missing parent row would end the statement. */
      if( pOp->p5!=LAZYPAGE_PROBE_PARENT ) address = pOp->p2;
      break;
    }
    case OP_Column: sqlite3VdbeMemSetNull(&p->aMem[pOp->p3]); break;
    case OP_NewRowid: case OP_Count: sqlite3VdbeMemSetInt64(&p->aMem[pOp->p2], 1); break;
    case OP_Found: if( pOp->p5==LAZYPAGE_PROBE_PARENT ) address = pOp->p2; break;
    case OP_Prev: case OP_FinishSeek: case OP_IdxInsert: case OP_IdxDelete: break;
    default: return -1;
  }
  if( !lazypage_take_miss(lazypage_get_main_tree(p->db), rc) ) return -1;
  pC = p->apCsr[pOp->p1];
  pC->cacheStatus = CACHE_STALE;
  if( pOp->opcode==OP_Column || pOp->opcode==OP_FinishSeek ){
    /* The cursor keeps its row, or its deferred seek, for the other columns. */
    if( pC->deferredMoveto ) lazypage_reset_cursor(pC->uc.pCursor);
  }else{
    lazypage_reset_cursor(pC->uc.pCursor);
    pC->nullRow = 1;
    pC->deferredMoveto = 0;
    pC->seekResult = 0;
  }
  return address;
}
