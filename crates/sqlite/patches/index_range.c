/*
** lazypage_read_index(name, max_count, has_low, has_high, low_key..., high_key...)
**
** Returns the first max_count records between two keys of the index or WITHOUT ROWID table `name`,
** as one blob. Both bounds are inclusive, and follow the order of the b-tree. A key of an index has
** all columns of its records, and a key of a table has the primary key. The result is NULL if no
** such b-tree has keys of that length.
**
** The read checks of the SQLite extension call it. Queued writes store the digests of its results,
** so those must never change. Unlike a SELECT, it reads no page beyond a bound that is a stored key.
*/

#define LAZYPAGE_FIRST_KEY_ARGUMENT 4

/* Returns a search key with copies of `values`, or 0 if memory is exhausted. */
static UnpackedRecord *lazypage_create_bound(KeyInfo *pKeyInfo, int count, sqlite3_value **values){
  u64 headerBytes = ROUND8P(sizeof(UnpackedRecord));
  UnpackedRecord *pKey = sqlite3DbMallocZero(pKeyInfo->db, headerBytes + sizeof(Mem)*count);
  int i;
  if( pKey==0 ) return 0;
  pKey->pKeyInfo = pKeyInfo;
  pKey->aMem = (Mem*)((char*)pKey + headerBytes);
  pKey->nField = (u16)count;
  for(i=0; i<count; i++){
    Mem *pValue = &pKey->aMem[i];
    sqlite3VdbeMemInit(pValue, pKeyInfo->db, MEM_Null);
    /* A failure sets mallocFailed, which the caller checks. */
    if( sqlite3VdbeMemCopy(pValue, values[i]) || ExpandBlob(pValue) ) continue;
    sqlite3VdbeChangeEncoding(pValue, pKeyInfo->enc);
  }
  return pKey;
}

static void lazypage_free_bound(sqlite3 *db, UnpackedRecord *pKey){
  int i;
  for(i=0; pKey && i<pKey->nField; i++) sqlite3VdbeMemRelease(&pKey->aMem[i]);
  sqlite3DbFree(db, pKey);
}

/* Appends at most `maxCount` records from `pLow` to `pHigh`. A bound of 0 is the end of the b-tree. */
static int lazypage_append_records(
  sqlite3_str *pOutput, BtCursor *pCur, UnpackedRecord *pLow, UnpackedRecord *pHigh, i64 maxCount
){
  sqlite3 *db = pCur->pKeyInfo->db;
  Mem record;
  int order = 0;
  int rc = pLow ? sqlite3BtreeIndexMoveto(pCur, pLow, &order) : sqlite3BtreeFirst(pCur, &order);
  if( rc || sqlite3BtreeEof(pCur) ) return rc;
  if( order<0 ) rc = sqlite3BtreeNext(pCur, 0);
  sqlite3VdbeMemInit(&record, db, MEM_Null);
  for(; rc==SQLITE_OK && maxCount>0; maxCount--){
    rc = sqlite3VdbeMemFromBtree(pCur, 0, sqlite3BtreePayloadSize(pCur), &record);
    if( rc ) break;
    order = pHigh ? sqlite3VdbeRecordCompare(record.n, record.z, pHigh) : -1;
    if( order<=0 ) sqlite3_str_append(pOutput, record.z, record.n);
    rc = pHigh && pHigh->errCode ? pHigh->errCode : sqlite3_str_errcode(pOutput);
    if( rc || order>=0 || maxCount==1 ) break;
    rc = AtomicLoad(&db->u1.isInterrupted) ? SQLITE_INTERRUPT : sqlite3BtreeNext(pCur, 0);
  }
  sqlite3VdbeMemRelease(&record);
  return rc==SQLITE_DONE ? SQLITE_OK : rc;
}

/* Returns the b-tree `name` if its keys have `keyLength` columns. */
static Index *lazypage_find_named_index(sqlite3 *db, const char *name, int keyLength){
  Table *pTable = sqlite3FindTable(db, name, "main");
  Index *pIndex = sqlite3FindIndex(db, name, "main");
  if( pTable && IsOrdinaryTable(pTable) && !HasRowid(pTable) ){
    pIndex = sqlite3PrimaryKeyIndex(pTable);
    return pIndex->nKeyCol==keyLength ? pIndex : 0;
  }
  return pIndex && pIndex->nColumn==keyLength ? pIndex : 0;
}

static void lazypage_read_index(sqlite3_context *context, int argc, sqlite3_value **argv){
  sqlite3 *db = sqlite3_context_db_handle(context);
  Btree *pBtree = db->aDb[0].pBt;
  int keyLength = (argc - LAZYPAGE_FIRST_KEY_ARGUMENT)/2;
  const char *name = keyLength>0 && argc%2==0 ? (const char*)sqlite3_value_text(argv[0]) : 0;
  UnpackedRecord *apBound[2] = {0, 0};
  sqlite3_str output;
  KeyInfo *pKeyInfo;
  BtCursor *pCur;
  Index *pIndex;
  Parse parse;
  int i, rc;

  if( name==0 || sqlite3BtreeTxnState(pBtree)==SQLITE_TXN_NONE ){
    sqlite3_result_error(context,
        "lazypage_read_index() needs a name, two keys, and a statement that reads a table", -1);
    return;
  }
  pIndex = lazypage_find_named_index(db, name, keyLength);
  if( pIndex==0 ) return;
  sqlite3ParseObjectInit(&parse, db);
  pKeyInfo = sqlite3KeyInfoOfIndex(&parse, pIndex);
  if( pKeyInfo==0 ) sqlite3_result_error(context, parse.zErrMsg ? parse.zErrMsg : "out of memory", -1);
  sqlite3DbFree(db, parse.zErrMsg);
  sqlite3ParseObjectReset(&parse);
  if( pKeyInfo==0 ) return;

  for(i=0; i<2; i++){
    sqlite3_value **values = argv + LAZYPAGE_FIRST_KEY_ARGUMENT + i*keyLength;
    if( sqlite3_value_int(argv[2+i]) ) apBound[i] = lazypage_create_bound(pKeyInfo, keyLength, values);
  }
  sqlite3StrAccumInit(&output, db, 0, 0, db->aLimit[SQLITE_LIMIT_LENGTH]);
  pCur = sqlite3DbMallocZero(db, sqlite3BtreeCursorSize());
  rc = db->mallocFailed ? SQLITE_NOMEM : sqlite3BtreeCursor(pBtree, pIndex->tnum, 0, pKeyInfo, pCur);
  if( rc==SQLITE_OK ){
    rc = lazypage_append_records(&output, pCur, apBound[0], apBound[1], sqlite3_value_int64(argv[1]));
    sqlite3BtreeCloseCursor(pCur);
  }
  if( rc==SQLITE_OK ){
    sqlite3_result_blob(context, output.nChar ? output.zText : "", output.nChar, SQLITE_TRANSIENT);
  }else{
    sqlite3_result_error_code(context, rc);
  }
  sqlite3_str_reset(&output);
  sqlite3DbFree(db, pCur);
  for(i=0; i<2; i++) lazypage_free_bound(db, apBound[i]);
  sqlite3KeyInfoUnref(pKeyInfo);
}
