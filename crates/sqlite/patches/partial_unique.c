/*
** Searches the resident rows of a table for a unique key whose index page is missing.
*/

#define LAZYPAGE_MODE_LOCAL 4  /* A bit of BtShared.partialMode: a read fetches no page */

typedef struct LazypageKeySearch {
  sqlite3 *db;
  Index *pIndex;
  KeyInfo *pKeyInfo;
  Mem *aKey;
  const Mem *pOwnRowid;  /* The row that an UPDATE changes, or NULL */
} LazypageKeySearch;

/* Returns whether field `iField` of the record is in its first `size` bytes, and equals `pValue`. */
static int lazypage_is_field_equal(
  sqlite3 *db, const u8 *aRecord, u32 size, int iField, const Mem *pValue, const CollSeq *pColl
){
  u32 headerSize, type = 0, position = getVarint32(aRecord, headerSize);
  u64 end = headerSize;
  Mem field;
  /* A unique index permits any number of NULLs. */
  if( headerSize>size || (pValue->flags & MEM_Null) ) return 0;
  for(; iField>=0 && position<headerSize; iField--){
    position += getVarint32(&aRecord[position], type);
    end += sqlite3VdbeSerialTypeLen(type);
  }
  if( iField>=0 || end>size ) return 0;
  sqlite3VdbeMemInit(&field, db, MEM_Null);
  field.enc = ENC(db);
  sqlite3VdbeSerialGet(&aRecord[end-sqlite3VdbeSerialTypeLen(type)], type, &field);
  return sqlite3MemCompare(&field, pValue, pColl)==0;
}

static int lazypage_has_key(const LazypageKeySearch *pSearch, const CellInfo *pRow){
  Index *pIndex = pSearch->pIndex;
  int index, isEqual = !pSearch->pOwnRowid || sqlite3VdbeIntValue(pSearch->pOwnRowid)!=pRow->nKey;
  for(index=0; index<pIndex->nKeyCol && isEqual; index++){
    int iField = sqlite3TableColumnToStorage(pIndex->pTable, pIndex->aiColumn[index]);
    isEqual = iField>=0 && lazypage_is_field_equal(
      pSearch->db, pRow->pPayload, pRow->nLocal, iField, &pSearch->aKey[index],
      pSearch->pKeyInfo->aColl[index]
    );
  }
  return isEqual;
}

/* Returns whether a resident row below the table page `pgno` has the key. */
static int lazypage_search_page(const LazypageKeySearch *pSearch, Pgno pgno, int depth){
  BtShared *pBt = pSearch->db->aDb[0].pBt->pBt;
  MemPage *pPage;
  int index, isFound = 0;
  if( pBt->searchPageBudget<=0 || depth>=BTCURSOR_MAX_DEPTH ) return 0;
  pBt->searchPageBudget--;
  if( lazypage_probe_page(pBt, pgno)<=0 || getAndInitPage(pBt, pgno, &pPage, 0) ) return 0;
  pBt->searchPageBudget -= LAZYPAGE_RESIDENT_PAGE_WEIGHT-1;
  for(index=0; pPage->intKey && index<pPage->nCell+!pPage->leaf && !isFound; index++){
    if( pPage->leaf ){
      CellInfo row;
      btreeParseCell(pPage, index, &row);
      isFound = row.pPayload+row.nLocal<=pPage->aDataEnd && lazypage_has_key(pSearch, &row);
    }else{
      isFound = lazypage_search_page(pSearch, get4byte(lazypage_find_child(pPage, index)), depth+1);
    }
  }
  releasePage(pPage);
  return isFound;
}

/* Returns whether a resident row has the key that the OP_NoConflict `pOp` could not look up. */
static int lazypage_find_resident_duplicate(Vdbe *p, const Op *pOp, const Mem *pOwnRowid){
  VdbeCursor *pC = p->apCsr[pOp->p1];
  Index *pIndex = lazypage_find_index(p->db, pC->pgnoRoot);
  LazypageKeySearch search = {p->db, pIndex, pC->pKeyInfo, &p->aMem[pOp->p3], pOwnRowid};
  return pIndex && HasRowid(pIndex->pTable) && !pIndex->pPartIdxWhere
      && lazypage_search_page(&search, pIndex->pTable->tnum, 0);
}

/* Returns the address of the constraint's error if another resident row has that key, and otherwise -1.
** In an UPDATE, sqlite3GenerateConstraintChecks() first compares the entry's rowid with the old one. */
static int lazypage_check_resident_rows(Vdbe *p, const Op *pOp){
  int isUpdate = pOp[1].opcode==OP_IdxRowid && pOp[2].opcode==OP_Eq;
  const Op *pHalt = pOp + (isUpdate ? 3 : 1);
  const Mem *pOwnRowid = isUpdate ? &p->aMem[pOp[2].p3] : 0;
  if( lazypageIsConflictReport(pHalt) ) pHalt++;
  if( pHalt->opcode!=OP_Halt || !lazypage_find_resident_duplicate(p, pOp, pOwnRowid) ) return -1;
  return (int)(pHalt - p->aOp);
}
