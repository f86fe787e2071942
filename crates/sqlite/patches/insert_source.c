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
  /* Whether such a loop has no keys: it is over sorted, grouped, copied or virtual rows, or unknown. */
  int lacks_keys;
  /* Set by the caller if the statement inserts a VALUES clause. Its program grows with its row count. */
  int has_values_clause;
  /* Set by the caller for a row of that clause. */
  int skips_loops;
} LazypageInsertSource;

/* The running program, or one that waits for its trigger. */
typedef struct {
  const Op *ops;
  int op_count;
  const Mem *registers;
  VdbeCursor **cursors;
} LazypageProgram;

#define LAZYPAGE_INITIAL_HASH 0xCBF29CE484222325ULL

/* FNV-1a, over the bytes of `value`. */
static u64 lazypageAddToHash(u64 hash, u64 value, int byte_count) {
  for (; byte_count > 0; byte_count--, value >>= 8) hash = (hash ^ (value & 0xFF)) * 0x100000001B3ULL;
  return hash;
}

static void lazypageHashInteger(LazypageInsertSource *source, u64 value, int byte_count) {
  source->key_hash = lazypageAddToHash(source->key_hash, value, byte_count);
}

static void lazypageHashCursor(LazypageInsertSource *source, VdbeCursor *cursor) {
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
  } else if (lazypageHasOverflowPage(cursor->uc.pCursor)) {
    /* The end of the key is in a page that the statement may not have read. */
    source->lacks_keys = 1;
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

/* Returns the register of the coroutine whose next row `op` requests, or 0. */
static int lazypageFindLoopCoroutine(const LazypageProgram *program, const Op *op) {
  const Op *target = op->opcode == OP_Goto ? &program->ops[op->p2] : 0;
  return target && target->opcode == OP_Yield && target->p2 ? target->p1 : 0;
}

/*
** Adds the OP_Yield at which the coroutine in `state_register` is suspended, and the loops and lookups
** around it. If it `has_ended`, it has keys only if it cannot produce several rows.
*/
static void lazypageHashCoroutine(LazypageInsertSource *source, const LazypageProgram *program,
                                  int state_register, int has_ended) {
  const Mem *state = &program->registers[state_register];
  int address, start = 0, end = 0, yield_address = 0, yield_count = 0;
  for (address = 0; address < program->op_count && end == 0; address++) {
    const Op *op = &program->ops[address];
    if (op->opcode == OP_InitCoroutine && op->p1 == state_register) {
      start = op->p3;
      end = op->p2;
    }
  }
  for (address = start; address < end; address++) {
    const Op *op = &program->ops[address];
    if (op->p1 != state_register) continue;
    source->lacks_keys |= op->opcode == OP_Noop && op->p3 == LAZYPAGE_BARE_COLUMN;
    if (op->opcode != OP_Yield) continue;
    yield_count++;
    if (has_ended || ((state->flags & MEM_Int) && state->u.i == address)) {
      yield_address = address;
      lazypageHashInteger(source, (u64)yield_count, 4);
    }
  }
  source->lacks_keys |= yield_address == 0 || (has_ended && yield_count > 1);
  for (address = start; address < end && !source->lacks_keys; address++) {
    const Op *op = &program->ops[address];
    int is_jump = sqlite3OpcodeProperty[op->opcode] & OPFLG_JUMP;
    if (address <= yield_address) {
      int is_lookup = op->opcode == OP_SeekRowid || op->opcode == OP_SeekGE || op->opcode == OP_SeekLE;
      if (is_lookup && op->p2 > yield_address) lazypageHashCursor(source, program->cursors[op->p1]);
    } else if (!is_jump || op->p2 < start || op->p2 > yield_address) {
      /* A subroutine outputs the rows of a GROUP BY, a window, a merge or an OR of indexes. */
      source->lacks_keys |= op->opcode == OP_Return && op->p3 == 0;
    } else if (lazypageIsLoopEnd(op)) {
      lazypageHashCursor(source, has_ended ? 0 : program->cursors[op->p1]);
    } else if (lazypageFindLoopCoroutine(program, op)) {
      lazypageHashCoroutine(source, program, lazypageFindLoopCoroutine(program, op), has_ended);
    } else {
      /* The NULL row of a LEFT JOIN and the second pass of a LIKE repeat a loop that has a cursor. */
      source->lacks_keys |= op[-1].opcode != OP_NullRow && op->opcode != OP_DecrJumpZero;
    }
  }
}

/* Each insert scans its program, so the rows of a longer one count as having no source keys. */
#define LAZYPAGE_MAX_SCANNED_OP_COUNT 2048

/*
** Adds the current input row of the INSERT whose loop contains `insert_address`. If no INSERT counts
** the rows of that loop, returns its last instruction instead.
*/
static const Op *lazypageHashInputRow(LazypageInsertSource *source, const LazypageProgram *program,
                                      int insert_address) {
  const Op *op, *loop_end, *insert = &program->ops[insert_address];
  source->lacks_keys |= program->op_count > LAZYPAGE_MAX_SCANNED_OP_COUNT;
  if (source->lacks_keys) return 0;
  for (loop_end = insert; loop_end < &program->ops[program->op_count]; loop_end++) {
    int is_buffered = lazypageIsLoopEnd(loop_end);
    if (loop_end->p2 > insert_address) continue;
    if (!is_buffered && !lazypageFindLoopCoroutine(program, loop_end)) continue;
    for (op = &program->ops[loop_end->p2]; op < insert; op++) {
      if (op->opcode != OP_AddImm || op->p3 == 0) continue;
      if (op->p3 == LAZYPAGE_VALUES_CLAUSE) {
        lazypageHashInteger(source, (u64)program->registers[op->p1].u.i, 8);
      } else {
        lazypageHashCoroutine(source, program, op->p3, is_buffered);
      }
      return 0;
    }
    return loop_end;
  }
  return 0;
}

/* Adds the source of each change whose trigger is running: its old row, and the input of its INSERT. */
static void lazypageHashFrames(LazypageInsertSource *source, Vdbe *vdbe) {
  VdbeFrame *frame;
  for (frame = vdbe->pFrame; frame; frame = frame->pParent) {
    LazypageProgram program = {frame->aOp, frame->nOp, frame->aMem, frame->apCsr};
    Trigger *trigger = frame->token;
    if (trigger->op != TK_INSERT) {
      const Mem *old_rowid = &frame->aMem[frame->aOp[frame->pc].p1];
      /* The action of a foreign key has no table. The next frame identifies its row. */
      const Table *table = trigger->table ? tableOfTrigger(trigger) : 0;
      source->lacks_keys |= table && (IsView(table) || !HasRowid(table));
      source->lacks_keys |= !(old_rowid->flags & MEM_Int);
      if (!source->lacks_keys) lazypageHashInteger(source, (u64)old_rowid->u.i, 8);
    }
    /* `values_index` identifies a row of the statement's own VALUES clause. */
    if (frame->pParent || (vdbe->lazypageRowRegister && !source->has_values_clause)) {
      lazypageHashInputRow(source, &program, frame->pc);
    }
  }
}

/* Returns P3 of the OP_AddImm that counts the input rows of an INSERT: their coroutine, or a marker. */
static int lazypageDescribeInput(const Select *select, int state_register) {
  for (; select; select = select->pPrior) {
    if (!(select->selFlags & SF_Values) || (select->pPrior && select->op != TK_ALL)) {
      return state_register;
    }
  }
  return LAZYPAGE_VALUES_CLAUSE;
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

/* Returns the origin of the row for which `op` of `vdbe` requests a rowid. */
static LazypageOrigin lazypageFindRowidOrigin(Vdbe *vdbe, const Op *op) {
  LazypageInsertSource source = {.has_values_clause = 1};
  LazypageOrigin origin = {0, 0};
  int address;
  /* A virtual table stores a row with statements of its own. */
  if (vdbe->db->lazypageVirtualUpdate) {
    op = vdbe->db->lazypageVirtualUpdate;
    vdbe = vdbe->db->lazypageVirtualWriter;
  }
  lazypageDescribeOrigin(&source, vdbe);
  origin.values_index = (u32)(source.values_index - (source.values_index > 0));
  if (vdbe->pFrame == 0) return origin;
  for (address = 0; address < MIN(op - vdbe->aOp, LAZYPAGE_MAX_SCANNED_OP_COUNT); address++) {
    int opcode = vdbe->aOp[address].opcode;
    source.trigger_hash += opcode == OP_NewRowid || opcode == OP_VUpdate;
  }
  origin.trigger_hash = (u32)(source.trigger_hash % 0xFFFFFFFF) + 1;
  return origin;
}

/* The output fields of `source` must be zero. */
void lazypage_sqlite3_describe_insert(sqlite3 *db, LazypageInsertSource *source) {
  PreUpdate *update = db->pPreUpdate;
  /* A virtual table stores a row with statements of its own. */
  const Op *virtual_update = db->lazypageVirtualUpdate, *copy_loop;
  Vdbe *vdbe = virtual_update ? db->lazypageVirtualWriter : update->v;
  LazypageProgram program = {vdbe->aOp, vdbe->nOp, vdbe->aMem, vdbe->apCsr};
  Index *index;
  int address;
  for (index = update->pTab->pIndex; index; index = index->pNext) {
    int column = index->aiColumn[0];
    if (IsUniqueIndex(index) && index->nKeyCol == 1 && column >= 0 && column < 64) {
      source->unique_columns |= (u64)1 << column;
    }
  }
  lazypageDescribeOrigin(source, vdbe);
  if (source->skips_loops) return;
  source->key_hash = LAZYPAGE_INITIAL_HASH;
  for (address = 0; address < MIN(vdbe->nOp, LAZYPAGE_MAX_SCANNED_OP_COUNT); address++) {
    const Op *op = &vdbe->aOp[address];
    int is_insert = op->opcode == OP_Insert && op->p4type == P4_TABLE;
    if (op == virtual_update || (is_insert && vdbe->apCsr[op->p1] == update->pCsr)) {
      /* INSERT ... SELECT * can copy the records of a table. */
      copy_loop = lazypageHashInputRow(source, &program, address);
      if (copy_loop && is_insert) {
        lazypageHashCursor(source, lazypageIsLoopEnd(copy_loop) ? vdbe->apCsr[copy_loop->p1] : 0);
      }
      lazypageHashFrames(source, vdbe);
      return;
    }
    source->trigger_hash += vdbe->pFrame && (is_insert || op->opcode == OP_VUpdate);
  }
  source->lacks_keys = 1;
}
