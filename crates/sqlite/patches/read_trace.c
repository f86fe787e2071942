/*
** Reports which parts of b-tree pages determine the result of a read. src/read_trace.rs mirrors the
** constants, and crates/sqlite-format/src/fingerprints.rs defines rows and gaps.
*/

/* Sets the visitor of the main database, which may be null. Returns the previous context. */
void *lazypage_sqlite3_set_read_visitor(sqlite3 *db, void (*visit)(void*, int, Pgno, u32),
                                        void *context){
  BtShared *pBt = db->aDb[0].pBt->pBt;
  void *previous = pBt->pReadContext;
  pBt->xVisitRead = visit;
  pBt->pReadContext = context;
  return previous;
}

/* Reports a read that uses no cursor position. */
static void lazypage_trace_read(BtShared *pBt, int kind){
  if( pBt->xVisitRead ) pBt->xVisitRead(pBt->pReadContext, kind, 0, 0);
}

/* Reports the path to the cell of `pCur`. The gaps beside the cell prove that no key was skipped,
** which is irrelevant if a lookup has found its rowid. */
static void lazypage_trace_position(BtCursor *pCur, int isRowidMatch){
  BtShared *pBt = pCur->pBt;
  Pgno pgno = pCur->pPage->pgno;
  int level;
  for(level=0; level<pCur->iPage; level++){
    pBt->xVisitRead(pBt->pReadContext, LAZYPAGE_READ_GAP, pCur->apPage[level]->pgno, pCur->aiIdx[level]);
  }
  if( pCur->pPage->intKeyLeaf ) pBt->xVisitRead(pBt->pReadContext, LAZYPAGE_READ_ROW, pgno, pCur->ix);
  if( !isRowidMatch ){
    pBt->xVisitRead(pBt->pReadContext, LAZYPAGE_READ_GAP, pgno, pCur->ix);
    pBt->xVisitRead(pBt->pReadContext, LAZYPAGE_READ_GAP, pgno, pCur->ix+1u);
  }
}
