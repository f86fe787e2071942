/*
** Keeps a statement from showing two rows with one unique key. journal/decisions/assumed-keys.md has the options.
**
** A partial write assumes that a key in a missing page is unused. Another row with that key can still
** be reached through another b-tree. So the write records its assumption, and a later statement that
** selects such a row fails as on a missing page.
**
** The assumptions are the rows of a b-tree outside the schema, so they are rolled back and stored like
** any change. Each row maps one 64-bit hash to another:
**
**   The root page of an index or table with assumptions -> nothing
**   A key of a unique index                             -> the primary key of its row
**   An assumed primary key or rowid                     -> nothing
**   That primary key, for one index                     -> the entry of its row in that index
*/

/* The offset of the b-tree's root page number in the header's unused bytes. The tag follows it. */
#define LAZYPAGE_ASSUMPTION_ROOT_OFFSET 72
#define LAZYPAGE_ASSUMPTION_TAG 0x4c5a4b31

/* P3 of an OP_Noop whose P4 is an index. */
#define LAZYPAGE_KEY_GUARD   0x4c60  /* Jumps to P2 unless the b-tree at root page P1 has assumptions */
#define LAZYPAGE_KEY_CHECK   0x4c61  /* Checks the key of the index entry in the registers from P1 */
#define LAZYPAGE_ENTRY_CHECK 0x4c62  /* Checks the primary key of that entry */
#define LAZYPAGE_OPEN_GUARD  0x4c63  /* Jumps to P2 if the cursor P1 is open */

static Pgno lazypage_get_assumption_root(BtShared *pBt){
  const u8 *aFields = &pBt->pPage1->aData[LAZYPAGE_ASSUMPTION_ROOT_OFFSET];
  return get4byte(&aFields[4])==LAZYPAGE_ASSUMPTION_TAG ? get4byte(aFields) : 0;
}

/* Sets whether statements check the assumptions. A running statement keeps its code. */
void lazypage_sqlite3_set_key_checks(sqlite3 *db, int isEnabled){
  if( db->lazypageChecksKeys!=isEnabled ) sqlite3ExpirePreparedStatements(db, 1);
  db->lazypageChecksKeys = (u8)isEnabled;
}

/* Sets *pIsFound, and if so *pValue. */
static int lazypage_find_assumption(Btree *pTree, u64 key, int *pIsFound, u64 *pValue){
  Pgno iRoot = lazypage_get_assumption_root(pTree->pBt);
  BtCursor cursor;
  int rc, comparison = -1;
  *pIsFound = 0;
  if( iRoot==0 ) return SQLITE_OK;
  sqlite3BtreeCursorZero(&cursor);
  rc = sqlite3BtreeCursor(pTree, iRoot, 0, 0, &cursor);
  if( rc==SQLITE_OK ) rc = sqlite3BtreeTableMoveto(&cursor, (i64)key, 0, &comparison);
  *pIsFound = rc==SQLITE_OK && comparison==0 && sqlite3BtreePayloadSize(&cursor)==sizeof(*pValue);
  if( *pIsFound ) rc = sqlite3BtreePayload(&cursor, 0, sizeof(*pValue), pValue);
  sqlite3BtreeCloseCursor(&cursor);
  return rc;
}

static int lazypage_store_assumption(Btree *pTree, u64 key, u64 value){
  MemPage *pFirstPage = pTree->pBt->pPage1;
  Pgno iRoot = lazypage_get_assumption_root(pTree->pBt);
  BtreePayload row = {.nKey = (i64)key, .pData = &value, .nData = sizeof(value)};
  BtCursor cursor;
  int rc;
  if( iRoot==0 ){
    rc = sqlite3BtreeCreateTable(pTree, &iRoot, BTREE_INTKEY);
    if( rc==SQLITE_OK ) rc = sqlite3PagerWrite(pFirstPage->pDbPage);
    if( rc ) return rc;
    put4byte(&pFirstPage->aData[LAZYPAGE_ASSUMPTION_ROOT_OFFSET], iRoot);
    put4byte(&pFirstPage->aData[LAZYPAGE_ASSUMPTION_ROOT_OFFSET+4], LAZYPAGE_ASSUMPTION_TAG);
    lazypage_accept_miss(pTree->pBt, LAZYPAGE_OMITTED_PAGES);
    lazypage_sqlite3_set_key_checks(pTree->db, 1);
  }
  sqlite3BtreeCursorZero(&cursor);
  rc = sqlite3BtreeCursor(pTree, iRoot, BTREE_WRCSR, 0, &cursor);
  if( rc==SQLITE_OK ) rc = sqlite3BtreeInsert(&cursor, &row, 0, 0);
  sqlite3BtreeCloseCursor(&cursor);
  return rc;
}

/* Hashes values. Those that are equal under a built-in collation have equal hashes. A write that is
** replayed can use no other collation. */
typedef struct LazypageKeyHasher { u64 hash; int hasNull; } LazypageKeyHasher;

static void lazypage_hash_value(LazypageKeyHasher *pHasher, const Mem *pValue, const char *zCollation){
  int type = sqlite3_value_type((Mem*)pValue), index, byteCount;
  u64 bits = 0;
  if( type==SQLITE_NULL ){
    pHasher->hasNull = 1;
  }else if( pValue->flags & (MEM_Int|MEM_IntReal) ){
    type = SQLITE_INTEGER;
    bits = (u64)pValue->u.i;
  }else if( type==SQLITE_FLOAT ){
    bits = (u64)sqlite3RealToI64(pValue->u.r);
    if( sqlite3IntFloatCompare((i64)bits, pValue->u.r)==0 ) type = SQLITE_INTEGER;
    else memcpy(&bits, &pValue->u.r, sizeof(bits));
  }else{
    int isText = type==SQLITE_TEXT;
    int ignoresCase = isText && sqlite3StrICmp(zCollation, "NOCASE")==0;
    int ignoresSpaces = isText && sqlite3StrICmp(zCollation, "RTRIM")==0;
    const u8 *aBytes;
    Mem copy;
    sqlite3VdbeMemInit(&copy, pValue->db, MEM_Null);
    sqlite3VdbeMemShallowCopy(&copy, pValue, MEM_Ephem);
    aBytes = isText ? sqlite3_value_text(&copy) : sqlite3_value_blob(&copy);
    byteCount = aBytes ? copy.n : 0;
    while( ignoresSpaces && byteCount>0 && aBytes[byteCount-1]==' ' ) byteCount--;
    /* NOCASE compares the lengths, and the bytes before the first NUL. */
    for(index=0; index<byteCount && (aBytes[index] || !ignoresCase); index++){
      u8 byte = ignoresCase ? sqlite3UpperToLower[aBytes[index]] : aBytes[index];
      pHasher->hash = lazypageAddToHash(pHasher->hash, byte, 1);
    }
    bits = (u64)byteCount;
    sqlite3VdbeMemRelease(&copy);
  }
  pHasher->hash = lazypageAddToHash(lazypageAddToHash(pHasher->hash, bits, 8), (u64)type, 1);
}

/* Hashes the first `count` values of an entry of `pIndex`. */
static LazypageKeyHasher lazypage_hash_entry(const Index *pIndex, const Mem *aValues, int count){
  LazypageKeyHasher hasher = {LAZYPAGE_INITIAL_HASH, 0};
  int index;
  for(index=0; index<count; index++) lazypage_hash_value(&hasher, &aValues[index], pIndex->azColl[index]);
  return hasher;
}

static u64 lazypage_hash_rowid(const Mem *pRowid){
  LazypageKeyHasher hasher = {LAZYPAGE_INITIAL_HASH, 0};
  lazypage_hash_value(&hasher, pRowid, sqlite3StrBINARY);
  return hasher.hash;
}

/* Hashes the rowid or the primary key in an entry of `pIndex`. */
static u64 lazypage_hash_primary_key(Index *pIndex, const Mem *aValues){
  LazypageKeyHasher hasher = {LAZYPAGE_INITIAL_HASH, 0};
  const Index *pPrimary;
  int index;
  if( HasRowid(pIndex->pTable) ) return lazypage_hash_rowid(&aValues[pIndex->nColumn-1]);
  pPrimary = sqlite3PrimaryKeyIndex(pIndex->pTable);
  for(index=0; index<pPrimary->nKeyCol; index++){
    const Mem *pValue = &aValues[sqlite3TableColumnToIndex(pIndex, pPrimary->aiColumn[index])];
    lazypage_hash_value(&hasher, pValue, pPrimary->azColl[index]);
  }
  return hasher.hash;
}

/* Returns the key of the assumption about `hash` that the instruction `kind` reads for the b-tree `iRoot`. */
static u64 lazypage_locate_assumption(int kind, Pgno iRoot, u64 hash){
  return lazypageAddToHash(hash ^ LAZYPAGE_INITIAL_HASH, (u64)iRoot<<32 | (u32)kind, 8);
}

/* Records that the cursor's b-tree has assumptions. */
static int lazypage_enable_guard(BtCursor *pCur){
  u64 key = lazypage_locate_assumption(LAZYPAGE_KEY_GUARD, pCur->pgnoRoot, 0);
  return lazypage_store_assumption(pCur->pBtree, key, 0);
}

/* Returns whether `pIndex` has a b-tree apart from that of its table. */
static int lazypage_is_secondary_index(const Index *pIndex){
  return pIndex->tnum!=pIndex->pTable->tnum;
}

/* If the cursor is on a table, records that no row is assumed to have the rowid or primary key `aKey`. */
static int lazypage_assume_row_unused(BtCursor *pCur, Mem *aKey){
  Table *pTable = lazypage_find_table(pCur->pBtree->db, pCur->pgnoRoot);
  Index *pPrimary = pTable && !HasRowid(pTable) ? sqlite3PrimaryKeyIndex(pTable) : 0;
  u64 key;
  int rc;
  /* Only a secondary index can lead to the other row. */
  if( pTable==0 || pTable->pIndex==0 || (pPrimary && pTable->pIndex->pNext==0) ) return SQLITE_OK;
  key = pPrimary ? lazypage_hash_entry(pPrimary, aKey, pPrimary->nKeyCol).hash : lazypage_hash_rowid(aKey);
  key = lazypage_locate_assumption(LAZYPAGE_ENTRY_CHECK, pTable->tnum, key);
  rc = lazypage_store_assumption(pCur->pBtree, key, 0);
  return rc ? rc : lazypage_enable_guard(pCur);
}

/* What the instruction LAZYPAGE_KEY_CHECK or LAZYPAGE_ENTRY_CHECK requires of one index entry. */
typedef struct LazypageClaim { int isRelevant; u64 key, value; } LazypageClaim;

static int lazypage_describe_claim(Btree *pTree, int kind, Index *pIndex, const Mem *aValues, LazypageClaim *pClaim){
  u64 unused, rowHash = lazypage_hash_primary_key(pIndex, aValues);
  if( kind==LAZYPAGE_KEY_CHECK ){
    LazypageKeyHasher hasher = lazypage_hash_entry(pIndex, aValues, pIndex->nKeyCol);
    /* A unique index permits any number of NULLs. */
    pClaim->isRelevant = !hasher.hasNull;
    pClaim->key = lazypage_locate_assumption(kind, pIndex->tnum, hasher.hash);
    pClaim->value = rowHash;
    return SQLITE_OK;
  }
  pClaim->key = lazypage_locate_assumption(kind, pIndex->tnum, rowHash);
  pClaim->value = lazypage_hash_entry(pIndex, aValues, pIndex->nColumn).hash;
  rowHash = lazypage_locate_assumption(kind, pIndex->pTable->tnum, rowHash);
  return lazypage_find_assumption(pTree, rowHash, &pClaim->isRelevant, &unused);
}

static int lazypage_store_claim(Btree *pTree, int kind, Index *pIndex, const Mem *aValues){
  LazypageClaim claim;
  int rc = lazypage_describe_claim(pTree, kind, pIndex, aValues, &claim);
  return rc || !claim.isRelevant ? rc : lazypage_store_assumption(pTree, claim.key, claim.value);
}

/* Follows the insertion of an index entry. If it `isGrafted`, the page of its key is missing. */
static int lazypage_record_index_entry(BtCursor *pCur, const BtreePayload *pEntry, int isGrafted){
  sqlite3 *db = pCur->pBtree->db;
  UnpackedRecord *pRecord;
  Index *pIndex;
  int rc;
  if( !isGrafted && lazypage_get_assumption_root(pCur->pBt)==0 ) return SQLITE_OK;
  pIndex = lazypage_find_index(db, pCur->pgnoRoot);
  if( pIndex==0 || !lazypage_is_secondary_index(pIndex) ) return SQLITE_OK;
  pRecord = sqlite3VdbeAllocUnpackedRecord(pCur->pKeyInfo);
  if( pRecord==0 ) return SQLITE_NOMEM_BKPT;
  sqlite3VdbeRecordUnpack((int)pEntry->nKey, pEntry->pKey, pRecord);
  rc = pRecord->nField<pIndex->nColumn ? SQLITE_CORRUPT_BKPT
     : lazypage_store_claim(pCur->pBtree, LAZYPAGE_ENTRY_CHECK, pIndex, pRecord->aMem);
  if( rc==SQLITE_OK && isGrafted && IsUniqueIndex(pIndex) ){
    rc = lazypage_store_claim(pCur->pBtree, LAZYPAGE_KEY_CHECK, pIndex, pRecord->aMem);
    if( rc==SQLITE_OK ) rc = lazypage_enable_guard(pCur);
  }
  sqlite3DbFreeNN(db, pRecord);
  return rc;
}

static int lazypage_run_key_instruction(Vdbe *p, const Op *pOp, int *pSkipsCheck){
  Btree *pTree = p->db->aDb[0].pBt;
  LazypageClaim claim;
  u64 value;
  int rc, isFound = 0;
  if( pOp->p3==LAZYPAGE_OPEN_GUARD ){
    *pSkipsCheck = p->apCsr[pOp->p1]!=0;
    return SQLITE_OK;
  }
  if( pOp->p3==LAZYPAGE_KEY_GUARD ){
    u64 key = lazypage_locate_assumption(LAZYPAGE_KEY_GUARD, (Pgno)pOp->p1, 0);
    rc = lazypage_find_assumption(pTree, key, &isFound, &value);
    *pSkipsCheck = !isFound;
    return rc;
  }
  rc = lazypage_describe_claim(pTree, pOp->p3, pOp->p4.pIdx, &p->aMem[pOp->p1], &claim);
  if( rc || !claim.isRelevant ) return rc;
  rc = lazypage_find_assumption(pTree, claim.key, &isFound, &value);
  /* A row with an assumed primary key has recorded all its entries. */
  if( rc || (isFound ? value==claim.value : pOp->p3==LAZYPAGE_KEY_CHECK) ) return rc;
  return lazypage_report_unknown_page(pTree->pBt, LAZYPAGE_UNKNOWN_PAGE);
}

/* If `pOp` has missed a page for a check, returns the address after that check, and otherwise -1. The
** statement cannot show a key that it cannot read. */
static int lazypage_abandon_key_check(Vdbe *p, const Op *pOp){
  BtShared *pBt = p->db->aDb[0].pBt->pBt;
  int address = (int)(pOp - p->aOp);
  while( pOp>p->aOp && (pOp->p4type!=P4_INDEX || pOp->p3!=LAZYPAGE_KEY_GUARD) ) pOp--;
  if( pOp==p->aOp || pOp->p2<=address ) return -1;
  if( lazypage_control_file(pBt, LAZYPAGE_FCNTL_HAS_MISS, 0)!=SQLITE_OK ) return -1;
  lazypage_accept_miss(pBt, LAZYPAGE_OMITTED_NOTHING);
  return pOp->p2;
}

/* Continues the scan of the OP_Rewind or OP_Next `pOp` after a missing page. Returns the next address,
** or -1. */
static int lazypage_skip_missing_pages(Vdbe *p, const Op *pOp){
  VdbeCursor *pC = p->apCsr[pOp->p1];
  BtCursor *pCur = pC->uc.pCursor;
  int rc = SQLITE_IOERR_READ;
  while( rc==SQLITE_IOERR_READ && lazypage_control_file(pCur->pBt, LAZYPAGE_FCNTL_HAS_MISS, 0)==SQLITE_OK ){
    lazypage_accept_miss(pCur->pBt, LAZYPAGE_OMITTED_NOTHING);
    rc = SQLITE_DONE;
    if( pCur->iPage<0 ) break;
    pCur->ix = pCur->aiIdx[pCur->iPage];
    while( pCur->ix>=pCur->pPage->nCell && pCur->iPage>0 ) moveToParent(pCur);
    if( pCur->ix>=pCur->pPage->nCell ) break;
    pCur->eState = CURSOR_VALID;
    rc = SQLITE_OK;
    /* The divider that follows the missing child is an entry, except in a table with rowids. */
    if( pCur->pPage->intKey ){
      pCur->ix++;
      rc = moveToChild(pCur, get4byte(lazypage_find_child(pCur->pPage, pCur->ix)));
      if( rc==SQLITE_OK ) rc = moveToLeftmost(pCur);
    }
  }
  if( rc!=SQLITE_OK && rc!=SQLITE_DONE ) return -1;
  pC->nullRow = rc==SQLITE_DONE;
  pC->deferredMoveto = 0;
  pC->cacheStatus = CACHE_STALE;
  return pC->nullRow==(pOp->opcode==OP_Rewind) ? pOp->p2 : (int)(pOp - p->aOp)+1;
}

/* Sets whether a scan visits only the resident rows. */
void lazypage_sqlite3_skip_missing_pages(sqlite3 *db, int isEnabled){
  db->lazypageSkipsMissingPages = (u8)isEnabled;
}

/* Returns whether the b-tree `iRoot` may have assumptions. A read transaction must be open. */
int lazypage_sqlite3_has_assumptions(sqlite3 *db, Pgno iRoot){
  u64 value, key = lazypage_locate_assumption(LAZYPAGE_KEY_GUARD, iRoot, 0);
  int isFound;
  return lazypage_find_assumption(db->aDb[0].pBt, key, &isFound, &value)!=SQLITE_OK || isFound;
}

/* One loop of a WHERE clause. `walker` is first, so that its callback can reach the other fields. */
typedef struct LazypageLoop {
  Walker walker;
  Table *pTable;
  int tableCursor;
  Index *pScanned;  /* The index that it scans, or NULL */
  int indexCursor;
  int isCovering;   /* Whether it can read only that index */
} LazypageLoop;

static int lazypage_is_builtin_collation(const char *zName){
  return zName==0 || sqlite3StrICmp(zName, "BINARY")==0 || sqlite3StrICmp(zName, "NOCASE")==0
      || sqlite3StrICmp(zName, "RTRIM")==0;
}

static int lazypage_can_load_column(LazypageLoop *pLoop, int iColumn){
  Column *pColumn = iColumn>=0 ? &pLoop->pTable->aCol[iColumn] : 0;
  if( pColumn==0 || iColumn==pLoop->pTable->iPKey ) return 1;
  if( pColumn->colFlags & COLFLAG_VIRTUAL ){
    return sqlite3WalkExpr(&pLoop->walker, sqlite3ColumnExpr(pLoop->pTable, pColumn))==WRC_Continue;
  }
  return !pLoop->isCovering || sqlite3TableColumnToIndex(pLoop->pScanned, iColumn)>=0;
}

/* Aborts at a part of an expression that the loop cannot compute. */
static int lazypage_check_computable(Walker *pWalker, Expr *pExpr){
  LazypageLoop *pLoop = (LazypageLoop*)pWalker;
  sqlite3 *db = pWalker->pParse->db;
  int isComputable = 1;
  if( pExpr->op==TK_COLUMN && pExpr->iColumn>=0 ){
    isComputable = lazypage_can_load_column(pLoop, pExpr->iColumn)
      && lazypage_is_builtin_collation(sqlite3ColumnColl(&pLoop->pTable->aCol[pExpr->iColumn]));
  }else if( pExpr->op==TK_COLLATE ){
    isComputable = lazypage_is_builtin_collation(pExpr->u.zToken);
  }else if( pExpr->op==TK_FUNCTION ){
    int argumentCount = pExpr->x.pList ? pExpr->x.pList->nExpr : 0;
    isComputable = sqlite3FindFunction(db, pExpr->u.zToken, argumentCount, ENC(db), 0)!=0;
  }
  return isComputable ? WRC_Continue : WRC_Abort;
}

/* Returns the position of column `position` of `pIndex` in the scanned index, or -1. */
static int lazypage_find_scanned_column(const LazypageLoop *pLoop, const Index *pIndex, int position){
  const Index *pScanned = pLoop->pScanned;
  int index, iColumn = pIndex->aiColumn[position];
  for(index=0; pScanned && index<pScanned->nColumn; index++){
    if( pScanned->aiColumn[index]==iColumn && (iColumn!=XN_EXPR || sqlite3ExprCompareSkip(
      pScanned->aColExpr->a[index].pExpr, pIndex->aColExpr->a[position].pExpr, -1
    )==0) ){
      return index;
    }
  }
  return -1;
}

static int lazypage_can_load_entry(LazypageLoop *pLoop, const Index *pIndex){
  int index;
  for(index=0; index<pIndex->nColumn; index++){
    int iColumn = pIndex->aiColumn[index];
    if( lazypage_find_scanned_column(pLoop, pIndex, index)>=0 ) continue;
    if( iColumn==XN_EXPR && sqlite3WalkExpr(&pLoop->walker, pIndex->aColExpr->a[index].pExpr) ) return 0;
    if( !lazypage_can_load_column(pLoop, iColumn) ) return 0;
  }
  return 1;
}

/* Generates the instruction `kind` for the entry that the loop's row has in `pIndex`. */
static void lazypage_code_key_check(LazypageLoop *pLoop, Index *pIndex, int kind){
  Parse *pParse = pLoop->walker.pParse;
  Vdbe *v = pParse->pVdbe;
  Expr *pCondition = pIndex->pPartIdxWhere;
  Expr *pKnownCondition = pLoop->pScanned ? pLoop->pScanned->pPartIdxWhere : 0;
  Pgno iRoot = kind==LAZYPAGE_KEY_CHECK ? pIndex->tnum : pLoop->pTable->tnum;
  int index, guardAddress, endLabel, firstRegister = pParse->nMem+1;
  if( sqlite3ExprCompare(0, pCondition, pKnownCondition, -1)==0 ) pCondition = 0;
  if( !lazypage_can_load_entry(pLoop, pIndex) || sqlite3WalkExpr(&pLoop->walker, pCondition) ) return;
  pParse->nMem += pIndex->nColumn;
  endLabel = sqlite3VdbeMakeLabel(pParse);
  guardAddress = sqlite3VdbeAddOp4(v, OP_Noop, (int)iRoot, 0, LAZYPAGE_KEY_GUARD, (char*)pIndex, P4_INDEX);
  if( pCondition ){
    pParse->iSelfTab = pLoop->tableCursor+1;
    sqlite3ExprIfFalseDup(pParse, pCondition, endLabel, SQLITE_JUMPIFNULL);
    pParse->iSelfTab = 0;
  }
  for(index=0; index<pIndex->nColumn; index++){
    int position = lazypage_find_scanned_column(pLoop, pIndex, index);
    if( position>=0 ){
      sqlite3VdbeAddOp3(v, OP_Column, pLoop->indexCursor, position, firstRegister+index);
      /* The primary key of a WITHOUT ROWID table lacks the columns that were added after a row. */
      if( !lazypage_is_secondary_index(pLoop->pScanned) ){
        sqlite3ColumnDefault(v, pLoop->pTable, pIndex->aiColumn[index], firstRegister+index);
      }
    }else{
      sqlite3ExprCodeLoadIndexColumn(pParse, pIndex, pLoop->tableCursor, index, firstRegister+index);
    }
  }
  sqlite3VdbeAddOp4(v, OP_Noop, firstRegister, 0, kind, (char*)pIndex, P4_INDEX);
  sqlite3VdbeResolveLabel(v, endLabel);
  sqlite3VdbeJumpHere(v, guardAddress);
}

static void lazypage_code_key_parts(const LazypageLoop*, Index*);

/* Generates the checks for the current row of a loop. The arguments are the fields of LazypageLoop. */
static void lazypage_code_key_checks(
  Parse *pParse, Table *pTable, int tableCursor, Index *pScanned, int indexCursor, int isCovering
){
  LazypageLoop loop = {
    {.pParse = pParse, .xExprCallback = lazypage_check_computable},
    pTable, tableCursor, pScanned, indexCursor, isCovering
  };
  Index *pIndex;
  if( !IsOrdinaryTable(pTable) || pTable->pSchema!=pParse->db->aDb[0].pSchema ) return;
  for(pIndex=pTable->pIndex; pIndex; pIndex=pIndex->pNext){
    if( !lazypage_is_secondary_index(pIndex) ) continue;
    if( pIndex==pScanned ){
      lazypage_code_key_check(&loop, pIndex, LAZYPAGE_ENTRY_CHECK);
    }else if( IsUniqueIndex(pIndex) ){
      lazypage_code_key_check(&loop, pIndex, LAZYPAGE_KEY_CHECK);
      if( pScanned && lazypage_is_secondary_index(pScanned) ) lazypage_code_key_parts(&loop, pIndex);
    }
  }
}
