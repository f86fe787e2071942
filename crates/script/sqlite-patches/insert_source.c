/*
** Describes the insert that the preupdate hook is reporting. src/effects.rs mirrors the structure.
*/

typedef struct {
  /* Covers the key of the current row of each loop that has produced the new row. */
  u64 key_hash;
  /* By declared position: the columns of the table that have a unique index of their own. */
  u64 unique_columns;
  /* Whether a loop has produced the row. */
  int is_from_loop;
  /* Whether such a loop is over sorted, grouped, copied or virtual rows, which have no keys. */
  int lacks_keys;
  /* Set by the caller for a row of a VALUES clause, whose program grows with its row count. */
  int skips_loops;
} LazypageInsertSource;

/* FNV-1a, over the bytes of `value`. */
static void lazypageHashInteger(LazypageInsertSource *source, u64 value, int byte_count) {
  for (; byte_count > 0; byte_count--, value >>= 8) {
    source->key_hash = (source->key_hash ^ (value & 0xFF)) * 0x100000001B3ULL;
  }
}

static void lazypageHashCursor(LazypageInsertSource *source, VdbeCursor *cursor) {
  source->is_from_loop = 1;
  if (cursor == 0 || cursor->eCurType != CURTYPE_BTREE || cursor->isEphemeral) {
    source->lacks_keys = 1;
  } else if (cursor->nullRow) {
    lazypageHashInteger(source, 0, 1);
  } else if (!sqlite3BtreeCursorIsValidNN(cursor->uc.pCursor)) {
    source->lacks_keys = 1;
  } else if (cursor->isTable) {
    lazypageHashInteger(source, (u64)sqlite3BtreeIntegerKey(cursor->uc.pCursor), 8);
  } else {
    u32 index, byte_count;
    const u8 *bytes = sqlite3BtreePayloadFetch(cursor->uc.pCursor, &byte_count);
    for (index = 0; index < byte_count; index++) lazypageHashInteger(source, bytes[index], 1);
  }
}

/* Adds the loops of the running program whose body contains `address`. */
static void lazypageHashLoops(LazypageInsertSource *source, Vdbe *vdbe, int address) {
  const Op *op = &vdbe->aOp[address + 1];
  /* A subroutine outputs the rows of a GROUP BY, a window or a merge. */
  if (op[-1].opcode == OP_Yield && op[op->opcode == OP_DecrJumpZero].opcode == OP_Return) {
    source->is_from_loop = source->lacks_keys = 1;
  }
  for (; op < vdbe->aOp + vdbe->nOp; op++) {
    int is_loop_end = op->opcode == OP_Next || op->opcode == OP_Prev ||
                      op->opcode == OP_SorterNext || op->opcode == OP_VNext;
    if (is_loop_end && op->p2 <= address) lazypageHashCursor(source, vdbe->apCsr[op->p1]);
  }
}

/* Adds the loops around the OP_Yield at which a coroutine is suspended, or around all of them. */
static void lazypageHashCoroutine(LazypageInsertSource *source, Vdbe *vdbe, const Op *start,
                                  int has_ended) {
  const Mem *state = &vdbe->aMem[start->p1];
  int address;
  for (address = start->p3; address < start->p2; address++) {
    const Op *op = &vdbe->aOp[address];
    if (op->opcode == OP_Yield && op->p1 == start->p1 &&
        (has_ended || ((state->flags & MEM_Int) && state->u.i == address))) {
      lazypageHashLoops(source, vdbe, address);
    }
  }
}

/* The output fields of `source` must be zero. */
void lazypage_sqlite3_describe_insert(sqlite3 *db, LazypageInsertSource *source) {
  PreUpdate *update = db->pPreUpdate;
  Vdbe *vdbe = update->v;
  Index *index;
  int address, is_buffered;
  for (index = update->pTab->pIndex; index; index = index->pNext) {
    int column = index->aiColumn[0];
    if (IsUniqueIndex(index) && index->nKeyCol == 1 && column >= 0 && column < 64) {
      source->unique_columns |= (u64)1 << column;
    }
  }
  if (source->skips_loops) return;
  source->key_hash = 0xCBF29CE484222325ULL;
  for (address = 0; address < vdbe->nOp; address++) {
    const Op *op = &vdbe->aOp[address];
    if (op->opcode == OP_Insert && vdbe->apCsr[op->p1] == update->pCsr) {
      lazypageHashLoops(source, vdbe, address);
    }
  }
  /* The SELECT has filled a temporary table and ended, so only its own loops count. */
  is_buffered = source->lacks_keys;
  if (is_buffered) source->is_from_loop = 0;
  for (address = 0; address < vdbe->nOp; address++) {
    if (vdbe->aOp[address].opcode == OP_InitCoroutine) {
      lazypageHashCoroutine(source, vdbe, &vdbe->aOp[address], is_buffered);
    }
  }
}
