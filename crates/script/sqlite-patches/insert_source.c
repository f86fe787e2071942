/*
** Describes the insert that the preupdate hook is reporting. src/effects.rs mirrors the structure.
*/

typedef struct {
  /* Covers the key of the current row of each loop that has produced the new row. */
  u64 key_hash;
  /* Covers the names of the running triggers, and which insert of the innermost one this is. */
  u64 trigger_hash;
  /* The one-based index of the current row of the statement's VALUES clause if it has several, or 0. */
  u64 values_index;
  /* By declared position: the columns of the table that have a unique index of their own. */
  u64 unique_columns;
  /* Whether a loop has produced the row. */
  int is_from_loop;
  /* Whether such a loop is over sorted, grouped, copied or virtual rows, which have no keys. */
  int lacks_keys;
  /* Set by the caller if the statement inserts a VALUES clause. Its program grows with its row count. */
  int has_values_clause;
  /* Set by the caller for a row of that clause. */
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
  } else if (cursor->isTable && cursor->uc.pCursor->eState == CURSOR_REQUIRESEEK) {
    lazypageHashInteger(source, (u64)cursor->uc.pCursor->nKey, 8);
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

static int lazypageIsLoopEnd(const Op *op) {
  return op->opcode == OP_Next || op->opcode == OP_Prev || op->opcode == OP_SorterNext ||
         op->opcode == OP_VNext;
}

/*
** Adds the loops and lookups around the OP_Yield at which the coroutine `start` is suspended. If it
** `has_ended`, adds those around any of them: its loops then have no current row, and `program`
** need not be the running one.
*/
static void lazypageHashCoroutine(LazypageInsertSource *source, Vdbe *vdbe, const Op *program,
                                  const Op *start, int has_ended) {
  const Mem *state = has_ended ? 0 : &vdbe->aMem[start->p1];
  int address, yield_address = 0;
  for (address = start->p3; address < start->p2; address++) {
    const Op *op = &program[address];
    int is_keyless_loop = 0;
    if (op->opcode == OP_Yield && op->p1 == start->p1 &&
        (has_ended || ((state->flags & MEM_Int) && state->u.i == address))) {
      yield_address = address;
      /* A subroutine outputs the rows of a GROUP BY, a window, a merge or an OR of indexes. */
      is_keyless_loop = op[1 + (op[1].opcode == OP_DecrJumpZero)].opcode == OP_Return;
    } else if (lazypageIsLoopEnd(op) && op->p2 <= yield_address) {
      lazypageHashCursor(source, has_ended ? 0 : vdbe->apCsr[op->p1]);
    } else if (op->opcode == OP_Goto && op->p2 <= yield_address) {
      /* A recursive query takes its next row from a queue. */
      is_keyless_loop = program[op->p2].opcode == OP_Rewind;
    }
    if (is_keyless_loop) lazypageHashCursor(source, 0);
  }
  for (address = start->p3; address < yield_address; address++) {
    const Op *op = &program[address];
    int is_lookup = op->opcode == OP_SeekRowid || op->opcode == OP_SeekGE || op->opcode == OP_SeekLE;
    if (is_lookup && op->p2 > yield_address) {
      lazypageHashCursor(source, program == vdbe->aOp ? vdbe->apCsr[op->p1] : 0);
    }
  }
}

/* Each insert scans its program, so the rows of a longer one count as having no source keys. */
#define LAZYPAGE_MAX_SCANNED_OP_COUNT 2048

/* Adds the source of each change whose trigger is running: its old row, or the loops of its SELECT. */
static void lazypageHashFrames(LazypageInsertSource *source, Vdbe *vdbe) {
  VdbeFrame *frame;
  int address;
  for (frame = vdbe->pFrame; frame; frame = frame->pParent) {
    if (((Trigger *)frame->token)->op != TK_INSERT) {
      const Mem *old_rowid = &frame->aMem[frame->aOp[frame->pc].p1];
      source->is_from_loop = 1;
      source->lacks_keys |= !(old_rowid->flags & MEM_Int);
      if (!source->lacks_keys) lazypageHashInteger(source, (u64)old_rowid->u.i, 8);
    } else if (frame->pParent == 0 && source->has_values_clause) {
      /* `values_index` identifies the row. */
    } else if (frame->nOp > LAZYPAGE_MAX_SCANNED_OP_COUNT) {
      lazypageHashCursor(source, 0);
    } else {
      /* An INSERT with a trigger buffers the rows of its SELECT. */
      for (address = 0; address < frame->pc && !source->lacks_keys; address++) {
        const Op *op = &frame->aOp[address];
        if (op->opcode == OP_InitCoroutine) lazypageHashCoroutine(source, vdbe, frame->aOp, op, 1);
      }
    }
  }
}

/* Sets `trigger_hash` and `values_index`. */
static void lazypageDescribeOrigin(LazypageInsertSource *source, Vdbe *vdbe) {
  const Mem *registers = vdbe->aMem;
  VdbeFrame *frame;
  for (frame = vdbe->pFrame; frame; frame = frame->pParent) {
    /* The action of a foreign key has no name. */
    const char *name = ((Trigger *)frame->token)->zName;
    while (name && *name) lazypageHashInteger(source, (u8)*name++, 1);
    lazypageHashInteger(source, 0xFF, 1);
    registers = frame->aMem;
  }
  source->trigger_hash = source->key_hash;
  if (source->has_values_clause && vdbe->lazypageRowRegister) {
    source->values_index = (u64)registers[vdbe->lazypageRowRegister].u.i;
  }
}

/* The output fields of `source` must be zero. */
void lazypage_sqlite3_describe_insert(sqlite3 *db, LazypageInsertSource *source) {
  PreUpdate *update = db->pPreUpdate;
  Vdbe *vdbe = update->v;
  Index *index;
  int address, insert_address = 0, is_buffered;
  for (index = update->pTab->pIndex; index; index = index->pNext) {
    int column = index->aiColumn[0];
    if (IsUniqueIndex(index) && index->nKeyCol == 1 && column >= 0 && column < 64) {
      source->unique_columns |= (u64)1 << column;
    }
  }
  lazypageDescribeOrigin(source, vdbe);
  if (source->skips_loops) return;
  if (vdbe->nOp > LAZYPAGE_MAX_SCANNED_OP_COUNT) {
    lazypageHashCursor(source, 0);
    return;
  }
  source->key_hash = 0xCBF29CE484222325ULL;
  for (address = 0; address < vdbe->nOp; address++) {
    const Op *op = &vdbe->aOp[address];
    if (op->opcode == OP_Insert && vdbe->apCsr[op->p1] == update->pCsr) {
      insert_address = address;
    } else if (op->opcode == OP_Insert) {
      source->trigger_hash += vdbe->pFrame && !insert_address && op->p4type == P4_TABLE;
    } else if (lazypageIsLoopEnd(op) && op->p2 <= insert_address) {
      lazypageHashCursor(source, vdbe->apCsr[op->p1]);
    }
  }
  /* The SELECT has filled a temporary table and ended, so only its own loops count. */
  is_buffered = source->lacks_keys;
  if (is_buffered) source->is_from_loop = source->lacks_keys = 0;
  for (address = 0; address < vdbe->nOp; address++) {
    const Op *op = &vdbe->aOp[address];
    if (op->opcode == OP_InitCoroutine && address < insert_address) {
      lazypageHashCoroutine(source, vdbe, vdbe->aOp, op, is_buffered);
    }
  }
  lazypageHashFrames(source, vdbe);
}
