/*
** B-tree writes on a device that lacks some pages. journal/decisions/partial-writes.md has the reasoning.
**
** A write that needs a missing page replaces the pointer to that page by LAZYPAGE_UNKNOWN_PAGE. A
** cursor that follows such a pointer fails exactly as on a missing page. The result is only read
** on the device: it may leak pages, and its leaves may differ in depth.
**
** Invariant: every key range that a cursor can read has exactly the entries that it would have if
** the write had run with all pages.
*/

/* The file controls and their values. They match crates/vfs/src/partial.rs. */
#define LAZYPAGE_FCNTL_GET_MODE       0x4c5a00
#define LAZYPAGE_FCNTL_REPORT_UNKNOWN 0x4c5a01
#define LAZYPAGE_FCNTL_HAS_MISS       0x4c5a02
#define LAZYPAGE_FCNTL_ACCEPT_MISS    0x4c5a03
#define LAZYPAGE_FCNTL_OBSERVE_ROW    0x4c5a04
#define LAZYPAGE_FCNTL_SKIP_TABLE     0x4c5a05
#define LAZYPAGE_FCNTL_SKIP_RANDOM    0x4c5a06
#define LAZYPAGE_OMITTED_NOTHING 0
#define LAZYPAGE_OMITTED_PAGES   1
#define LAZYPAGE_OMITTED_CHECKS  2
#define LAZYPAGE_OMITTED_WRITES  3

/* Keeps the cost of a write from growing with its table. See partial_unique.c. */
#define LAZYPAGE_MAX_SEARCHED_PAGE_COUNT 4096
/* A resident page counts as this many missing ones, which have no rows to compare. */
#define LAZYPAGE_RESIDENT_PAGE_WEIGHT 16

static int lazypage_control_file(BtShared *pBt, int op, void *pArgument){
  return sqlite3OsFileControl(sqlite3PagerFile(pBt->pPager), op, pArgument);
}

/* Returns the index of the main database whose b-tree is at `root_page`, or NULL. */
static Index *lazypage_find_index(sqlite3 *db, Pgno root_page) {
  Table *table = lazypageFindTableByRoot(db, root_page);
  Index *index = table ? table->pIndex : 0;
  while (index && index->tnum != root_page) index = index->pNext;
  return index;
}

/* Likewise for a table. */
static Table *lazypage_find_table(sqlite3 *db, Pgno root_page) {
  Table *table = lazypageFindTableByRoot(db, root_page);
  return table && table->tnum == root_page ? table : 0;
}

static void lazypage_load_mode(BtShared *pBt){
  int mode = 0;
  lazypage_control_file(pBt, LAZYPAGE_FCNTL_GET_MODE, &mode);
  pBt->partialMode = (u8)mode;
  pBt->hasSkippedForeignKey = pBt->lacksCounters = 0;
  pBt->searchPageBudget = LAZYPAGE_MAX_SEARCHED_PAGE_COUNT;
}

/* Returns whether partial writes are enabled, and the VFS's pending error is a missing page. */
static int lazypage_has_miss(BtShared *pBt){
  return (pBt->partialMode & LAZYPAGE_MODE_WRITE)
      && lazypage_control_file(pBt, LAZYPAGE_FCNTL_HAS_MISS, 0)==SQLITE_OK;
}

static int lazypage_is_miss(BtShared *pBt, int rc){
  return rc==SQLITE_IOERR_READ && lazypage_has_miss(pBt);
}

/* Clears the VFS's pending miss, and tells it what the transaction has left out instead. */
static void lazypage_accept_miss(BtShared *pBt, int omission){
  lazypage_control_file(pBt, LAZYPAGE_FCNTL_ACCEPT_MISS, &omission);
}

/* Returns the error for `pgno`, which is past the end of the file. */
static int lazypage_report_unknown_page(BtShared *pBt, Pgno pgno){
  if( pgno<LAZYPAGE_EMPTY_PAGE
   || lazypage_control_file(pBt, LAZYPAGE_FCNTL_REPORT_UNKNOWN, 0)!=SQLITE_OK
  ){
    return SQLITE_CORRUPT_PGNO(pgno);
  }
  pBt->missingPage = pgno;
  return SQLITE_IOERR_READ;
}

static void lazypage_reset_cursor(BtCursor *pCur){
  btreeReleaseAllCursorPages(pCur);
  sqlite3BtreeClearCursor(pCur);
  pCur->info.nSize = 0;
  pCur->curFlags &= ~(BTCF_AtLast|BTCF_ValidNKey|BTCF_ValidOvfl);
  pCur->pBt->missingPage = 0;
}

/* If `rc` was caused by an unknown page, prepares `pCur` for a new seek and returns true. */
static int lazypage_ignore_unknown_page(BtCursor *pCur, int rc){
  if( rc!=SQLITE_IOERR_READ || pCur->pBt->missingPage<LAZYPAGE_EMPTY_PAGE ) return 0;
  lazypage_accept_miss(pCur->pBt, LAZYPAGE_OMITTED_NOTHING);
  lazypage_reset_cursor(pCur);
  return 1;
}

/* Returns the first byte of a page, or -1 if it is missing. Another error is left to the caller's
** own read. */
static int lazypage_probe_page(BtShared *pBt, Pgno pgno){
  DbPage *pPage;
  int rc, firstByte;
  if( pgno>=LAZYPAGE_EMPTY_PAGE ) return -1;
  rc = sqlite3PagerGet(pBt->pPager, pgno, &pPage, 0);
  if( lazypage_is_miss(pBt, rc) ){
    lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_NOTHING);
    return -1;
  }
  if( rc ) return 0;
  firstByte = *(u8*)sqlite3PagerGetData(pPage);
  sqlite3PagerUnref(pPage);
  return firstByte;
}

/* Returns true if `pgno`, which is about to be freed, is missing. */
static int lazypage_leak_missing_page(BtShared *pBt, Pgno pgno){
  if( !(pBt->partialMode & LAZYPAGE_MODE_WRITE) || lazypage_probe_page(pBt, pgno)>=0 ) return 0;
  lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_PAGES);
  return 1;
}

static int lazypage_detach_missing_freelist(BtShared *pBt){
  u8 *aHeader = pBt->pPage1->aData;
  Pgno iTrunk = get4byte(&aHeader[32]);
  int rc = SQLITE_OK;
  if( iTrunk && lazypage_leak_missing_page(pBt, iTrunk) ){
    rc = sqlite3PagerWrite(pBt->pPage1->pDbPage);
    if( rc==SQLITE_OK ) memset(&aHeader[32], 0, 8);
  }
  return rc;
}

/* A miss in the middle of a relocation could not be handled, so none may start. */
static int lazypage_disable_auto_vacuum(BtShared *pBt){
  int rc;
  if( !(pBt->partialMode & LAZYPAGE_MODE_WRITE) || !pBt->autoVacuum ) return SQLITE_OK;
  rc = sqlite3PagerWrite(pBt->pPage1->pDbPage);
  if( rc ) return rc;
  put4byte(&pBt->pPage1->aData[36 + 4*BTREE_LARGEST_ROOT_PAGE], 0);
  put4byte(&pBt->pPage1->aData[36 + 4*BTREE_INCR_VACUUM], 0);
  pBt->autoVacuum = pBt->incrVacuum = 0;
  lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_PAGES);
  return SQLITE_OK;
}

/* Returns the pointer to child `index` of a page that has at most one overflow cell. */
static u8 *lazypage_find_child(MemPage *pPage, int index){
  if( pPage->nOverflow && index==pPage->aiOvfl[0] ) return pPage->apOvfl[0];
  if( pPage->nOverflow && index>pPage->aiOvfl[0] ) index--;
  return index<pPage->nCell ? findCell(pPage, index) : &pPage->aData[pPage->hdrOffset+8];
}

/* Replaces the page of the cursor's path at `depth`, which is not the root, in its parent. */
static int lazypage_replace_page(BtCursor *pCur, int depth, Pgno pgno){
  MemPage *pParent = depth>pCur->iPage ? pCur->pPage : pCur->apPage[depth-1];
  int rc = sqlite3PagerWrite(pParent->pDbPage);
  if( rc==SQLITE_OK && pParent->nFree<0 ) rc = btreeComputeFreeSpace(pParent);
  if( rc==SQLITE_OK ) put4byte(lazypage_find_child(pParent, pCur->aiIdx[depth-1]), pgno);
  return rc;
}

/* Narrows the *pExtraCount + 1 siblings from *pFirst to the readable ones next to `index`. */
static void lazypage_narrow_siblings(MemPage *pParent, int index, int *pFirst, int *pExtraCount){
  BtShared *pBt = pParent->pBt;
  int first = index, last = index, pageType;
  if( !(pBt->partialMode & LAZYPAGE_MODE_WRITE) ) return;
#define PROBE_CHILD(INDEX) lazypage_probe_page(pBt, get4byte(lazypage_find_child(pParent, INDEX)))
  pageType = PROBE_CHILD(index);
  while( first>*pFirst && PROBE_CHILD(first-1)==pageType ) first--;
  while( last<*pFirst+*pExtraCount && PROBE_CHILD(last+1)==pageType ) last++;
#undef PROBE_CHILD
  *pFirst = first;
  *pExtraCount = last-first;
}

/* Returns true if the cursor's page, which is not the root, is underfull and must not be balanced.
** Such a page is unlinked if it is empty. */
static int lazypage_skip_underflow(BtCursor *pCur, int *pRc){
  MemPage *pPage = pCur->pPage, *pParent = pCur->apPage[pCur->iPage-1];
  int index = pCur->aiIdx[pCur->iPage-1];
  int first = MAX(index-1, 0), extraCount = MIN(index+1, pParent->nCell)-first, depth;
  if( !(pCur->pBt->partialMode & LAZYPAGE_MODE_WRITE) || pPage->nOverflow ) return 0;
  /* A balance below an overflow cell would need the sibling after that cell. */
  for(depth=0; depth<pCur->iPage && !pCur->apPage[depth]->nOverflow; depth++){}
  if( depth==pCur->iPage ){
    lazypage_narrow_siblings(pParent, index, &first, &extraCount);
    if( extraCount>0 ) return 0;
  }
  if( pPage->nCell==0 ){
    Pgno leafSubstitute = pPage->intKey ? LAZYPAGE_EMPTY_PAGE : LAZYPAGE_UNKNOWN_PAGE;
    Pgno pgno = pPage->leaf ? leafSubstitute : get4byte(lazypage_find_child(pPage, 0));
    *pRc = lazypage_replace_page(pCur, pCur->iPage, pgno);
    lazypage_accept_miss(pCur->pBt, LAZYPAGE_OMITTED_PAGES);
  }
  return 1;
}

/* Makes a whole b-tree unknown, without reading it. Its open cursors fail from now on. */
static int lazypage_forget_tree(BtShared *pBt, Pgno iRoot, int isTable){
  u8 aHeader[12] = {0};
  MemPage *pRoot;
  BtCursor *pCur;
  int rc;
  if( iRoot<=1 ) return SQLITE_IOERR_READ;
  for(pCur=pBt->pCursor; pCur; pCur=pCur->pNext){
    if( pCur->pgnoRoot!=iRoot ) continue;
    lazypage_reset_cursor(pCur);
    pCur->eState = CURSOR_FAULT;
    pCur->skipNext = SQLITE_IOERR_READ;
  }
  /* A rollback restores this header, so it must describe an unknown b-tree too. */
  aHeader[0] = isTable ? PTF_INTKEY|PTF_LEAFDATA : PTF_ZERODATA;
  put2byte(&aHeader[5], pBt->usableSize);
  put4byte(&aHeader[8], LAZYPAGE_UNKNOWN_PAGE);
  if( lazypage_probe_page(pBt, iRoot)<0 ) pBt->pPager->aSubstitute = aHeader;
  lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_PAGES);
  rc = btreeGetPage(pBt, iRoot, &pRoot, 0);
  pBt->pPager->aSubstitute = 0;
  if( rc ) return rc;
  rc = sqlite3PagerWrite(pRoot->pDbPage);
  if( rc==SQLITE_OK ){
    zeroPage(pRoot, aHeader[0]);
    put4byte(&pRoot->aData[8], LAZYPAGE_UNKNOWN_PAGE);
  }
  releasePage(pRoot);
  return rc;
}

static Pgno lazypage_get_counter_root(BtShared *pBt){
  const Table *pTable = ((Schema*)pBt->pSchema)->pSeqTab;
  return pTable ? pTable->tnum : 0;
}

/* Makes sqlite_sequence unknown. */
static int lazypage_forget_counters(BtShared *pBt){
  return lazypage_forget_tree(pBt, lazypage_get_counter_root(pBt), 1);
}

/* Makes the cursor's page, with everything below it, unknown. */
static int lazypage_forget_page(BtCursor *pCur){
  if( pCur->iPage>0 ) return lazypage_replace_page(pCur, pCur->iPage, LAZYPAGE_UNKNOWN_PAGE);
  return lazypage_forget_tree(pCur->pBt, pCur->pgnoRoot, pCur->pKeyInfo==0);
}

/*
** Seeks a key: `pKey` if it is set, and otherwise that of `pPayload`.
**
** If the key is in a missing page, sets *pIsMissing and makes the pointer to that page unknown.
** The pointer is then child aiIdx[iPage] of the cursor's page, which is writable.
*/
static int lazypage_seek_missing_key(
  BtCursor *pCur, UnpackedRecord *pKey, const BtreePayload *pPayload, int *pIsMissing
){
  BtShared *pBt = pCur->pBt;
  int comparison, rc = saveAllCursors(pBt, pCur->pgnoRoot, pCur);
  *pIsMissing = 0;
  while( rc==SQLITE_OK ){
    lazypage_reset_cursor(pCur);
    rc = pKey ? sqlite3BtreeIndexMoveto(pCur, pKey, &comparison)
              : btreeMoveto(pCur, pPayload->pKey, pPayload->nKey, 0, &comparison);
    if( !lazypage_is_miss(pBt, rc) ) break;
    lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_PAGES);
    if( pCur->iPage>=0 && pBt->missingPage ){
      *pIsMissing = 1;
      return lazypage_replace_page(pCur, pCur->iPage+1, LAZYPAGE_UNKNOWN_PAGE);
    }
    /* The root is missing, or the overflow page of a key that the seek must compare. */
    rc = lazypage_forget_page(pCur);
  }
  return rc;
}

/* Inserts a table's divider `key` as cell `index`. `aCell` must outlive the next balance. */
static int lazypage_insert_divider(MemPage *pPage, int index, i64 key, Pgno iChild, u8 *aCell){
  return insertCell(pPage, index, aCell, 4+sqlite3PutVarint(&aCell[4], (u64)key), 0, iChild);
}

/* Gives a row a leaf for exactly its rowid, inside the unknown child `index` of `pParent`. */
static int lazypage_graft_row(
  MemPage *pParent, int index, const BtreePayload *pRow, int isRangeEmpty, u8 aCells[2][13]
){
  BtShared *pBt = pParent->pBt;
  MemPage *pLeaf;
  CellInfo divider;
  Pgno iLeaf;
  int size, isFirstKey = isRangeEmpty || pRow->nKey==SMALLEST_INT64, isLastKey = isRangeEmpty;
  int rc = allocateBtreePage(pBt, &pLeaf, &iLeaf, 0, BTALLOC_ANY);
  if( rc ) return rc;
  zeroPage(pLeaf, PTF_INTKEY|PTF_LEAFDATA|PTF_LEAF);
  rc = fillInCell(pLeaf, pBt->pTmpSpace, pRow, &size);
  if( rc==SQLITE_OK ) rc = insertCellFast(pLeaf, 0, pBt->pTmpSpace, size);
  releasePage(pLeaf);
  if( rc ) return rc;
  if( index>0 && !isFirstKey ){
    btreeParseCell(pParent, index-1, &divider);
    isFirstKey = divider.nKey==pRow->nKey-1;
  }
  if( index<pParent->nCell && !isLastKey ){
    btreeParseCell(pParent, index, &divider);
    isLastKey = divider.nKey==pRow->nKey;
  }
  if( isLastKey ) put4byte(lazypage_find_child(pParent, index), iLeaf);
  if( !isFirstKey ){
    rc = lazypage_insert_divider(pParent, index++, pRow->nKey-1, LAZYPAGE_UNKNOWN_PAGE, aCells[0]);
  }
  if( rc==SQLITE_OK && !isLastKey ){
    rc = lazypage_insert_divider(pParent, index, pRow->nKey, iLeaf, aCells[1]);
  }
  return rc;
}

/* Completes an insert that failed with `rc`. An index entry becomes a divider between two unknown
** children, where a lookup of exactly its key finds it. */
static int lazypage_graft_entry(BtCursor *pCur, int rc, const BtreePayload *pEntry, int flags){
  BtShared *pBt = pCur->pBt;
  BtreePayload entry = *pEntry;
  u8 aCells[2][13];
  int isMissing, index, size, seekRc;
  if( (flags & (OPFLAG_PREFORMAT|OPFLAG_SAVEPOSITION)) || !lazypage_is_miss(pBt, rc) ) return rc;
  if( pCur->pgnoRoot==lazypage_get_counter_root(pBt) ) return rc;
  seekRc = lazypage_seek_missing_key(pCur, 0, &entry, &isMissing);
  if( seekRc || !isMissing ) return seekRc ? seekRc : rc;
  index = pCur->aiIdx[pCur->iPage];
  if( pCur->pKeyInfo ){
    rc = fillInCell(pCur->pPage, pBt->pTmpSpace, &entry, &size);
    if( rc==SQLITE_OK ){
      rc = insertCell(pCur->pPage, index, pBt->pTmpSpace, size, 0, LAZYPAGE_UNKNOWN_PAGE);
    }
  }else{
    int isRangeEmpty = pBt->missingPage==LAZYPAGE_EMPTY_PAGE;
    rc = lazypage_graft_row(pCur->pPage, index, &entry, isRangeEmpty, aCells);
  }
  if( rc==SQLITE_OK && pCur->pPage->nOverflow ) rc = balance(pCur);
  pCur->pPage->nOverflow = 0;
  lazypage_reset_cursor(pCur);
  return rc;
}

/* Completes the deletion of an interior index cell, whose predecessor could not be read. The two
** children next to the cell become one unknown child. */
static int lazypage_delete_divider(BtCursor *pCur, int rc, int depth, int index, int isSaved){
  MemPage *pPage;
  if( !lazypage_is_miss(pCur->pBt, rc) ) return rc;
  while( pCur->iPage>depth ) moveToParent(pCur);
  pPage = pCur->pPage;
  if( pPage->nCell==1 && depth==0 && isSaved ) return rc;
  rc = saveAllCursors(pCur->pBt, pCur->pgnoRoot, pCur);
  if( rc ) return rc;
  lazypage_accept_miss(pCur->pBt, LAZYPAGE_OMITTED_PAGES);
  if( pPage->nCell==1 ){
    rc = lazypage_forget_page(pCur);
  }else if( (rc = sqlite3PagerWrite(pPage->pDbPage))==SQLITE_OK ){
    dropCell(pPage, index, pPage->xCellSize(pPage, findCell(pPage, index)), &rc);
    if( rc==SQLITE_OK ) put4byte(lazypage_find_child(pPage, index), LAZYPAGE_UNKNOWN_PAGE);
  }
  if( isSaved ){
    btreeReleaseAllCursorPages(pCur);
    pCur->eState = CURSOR_REQUIRESEEK;
  }else{
    lazypage_reset_cursor(pCur);
  }
  return rc;
}

/* Completes the lookup of an allocated rowid that failed with `rc`. The server repeats it. */
static int lazypage_assume_rowid_unused(BtCursor *pCur, int rc, i64 rowid, int *pComparison){
  Mem key = {.flags = MEM_Int, .u.i = rowid};
  if( !lazypage_is_miss(pCur->pBt, rc) ) return rc;
  lazypage_accept_miss(pCur->pBt, LAZYPAGE_OMITTED_NOTHING);
  lazypage_reset_cursor(pCur);
  *pComparison = -1;
  return lazypage_assume_row_unused(pCur, &key);
}

/* Tells the VFS the root page and the key of the cursor's entry, and whether its record is read. */
static void lazypage_observe_row(BtCursor *pCur, int isRead){
  struct { i64 rowid; const void *pRecord; u32 recordSize; u32 iRoot; int isRead; } row = {0};
  getCellInfo(pCur);
  row.iRoot = pCur->pgnoRoot;
  row.isRead = isRead;
  if( pCur->pKeyInfo ){
    row.pRecord = sqlite3BtreePayloadFetch(pCur, &row.recordSize);
  }else{
    row.rowid = sqlite3BtreeIntegerKey(pCur);
  }
  lazypage_control_file(pCur->pBt, LAZYPAGE_FCNTL_OBSERVE_ROW, &row);
}

#define LAZYPAGE_MAX_OBSERVED_ROW_COUNT 4096  /* MAX_OBSERVED_ROW_COUNT of the VFS */

/* If rows are observed, reports the first ones of a b-tree whose pages OP_Count has read. */
static int lazypage_observe_counted_rows(BtCursor *pCur){
  int isEmpty, rowCount, rc;
  if( !(pCur->pBt->partialMode & LAZYPAGE_MODE_OBSERVE) ) return SQLITE_OK;
  rc = sqlite3BtreeFirst(pCur, &isEmpty);
  for(rowCount=0; rc==SQLITE_OK && !isEmpty && rowCount<LAZYPAGE_MAX_OBSERVED_ROW_COUNT; rowCount++){
    lazypage_observe_row(pCur, 0);
    rc = sqlite3BtreeNext(pCur, 0);
  }
  return rc==SQLITE_DONE ? SQLITE_OK : rc;
}
