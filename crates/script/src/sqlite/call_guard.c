/*
** Keeps each SQL function call of a short run (budget.rs) short.
**
** SQLite cannot interrupt a call, so its cost is bounded before it starts. build.rs appends this
** file to the amalgamation, and inserts the checks before the calls.
*/

/* No built-in function takes more steps than the product in lazypage_may_call_function. */
#define MAX_CALL_STEP_COUNT ((i64)1 << 20)
/* Before a call above this cost, the progress handler runs. */
#define PROGRESS_STEP_COUNT ((i64)1 << 12)

/* One row of an FTS5 query takes a step for each word and each position of that word. */
#define MAX_QUERY_BYTES 64

/* Returns whether this thread is in a short run, and if so marks that run as abandoned. */
int lazypage_sqlite3_abandon_short_run(void);

/* Returns whether a call whose cost is unknown may start. Otherwise, sets its error. */
static int lazypage_may_call_unbounded(sqlite3_context *context) {
  if (!lazypage_sqlite3_abandon_short_run()) return 1;
  sqlite3_result_error_code(context, SQLITE_INTERRUPT);
  return 0;
}

/* Returns whether the scalar function of `context` may start. Otherwise, sets its error. */
static int lazypage_may_call_function(sqlite3_context *context) {
  sqlite3 *db = context->pOut->db;
  i64 largest_bytes = 0, total_bytes = 0, step_count;
  int index;
  /* Only the sandbox installs a progress handler. */
  if (db->xProgress == 0) return 1;
  /* A virtual table's function, such as snippet(), reads data that its arguments do not show. */
  if (context->pFunc->funcFlags & SQLITE_FUNC_EPHEM) return lazypage_may_call_unbounded(context);
  for (index = 0; index < context->argc; index++) {
    Mem *argument = context->argv[index];
    i64 byte_count = argument->flags & (MEM_Str | MEM_Blob) ? argument->n : 0;
    if (argument->flags & MEM_Zero) byte_count += argument->u.nZero;
    total_bytes += byte_count;
    if (byte_count > largest_bytes) largest_bytes = byte_count;
  }
  step_count = largest_bytes * (total_bytes - largest_bytes + context->argc);
  /* It looks each key of the patch up among those that it has already added. */
  if (context->pFunc->xSFunc == jsonPatchFunc) step_count = total_bytes * total_bytes;
  if (step_count > MAX_CALL_STEP_COUNT && !lazypage_may_call_unbounded(context)) return 0;
  if (step_count > PROGRESS_STEP_COUNT && db->xProgress(db->pProgressArg)) {
    sqlite3_result_error_code(context, SQLITE_INTERRUPT);
    return 0;
  }
  return 1;
}

/* Returns whether the FTS5 query `text` may start. NEAR is quadratic in its words. */
static int lazypage_may_start_query(const char *text) {
  int is_short = text == 0 || (strlen(text) <= MAX_QUERY_BYTES && strstr(text, "NEAR") == 0);
  return is_short || !lazypage_sqlite3_abandon_short_run();
}

/* Runs the progress handler in a loop of a virtual table. Returns whether that may continue. */
static int lazypage_may_continue(sqlite3 *db) {
  return db->xProgress == 0 || !db->xProgress(db->pProgressArg);
}
