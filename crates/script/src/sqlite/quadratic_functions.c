/*
** Bounds the built-in SQL functions whose cost is the product of the lengths of two arguments.
**
** One call of such a function can run for hours, and SQLite checks for interruption only between
** instructions. On a connection with a progress handler, which only the sandbox installs, a call
** whose worst case exceeds about a second is refused.
**
** build.rs appends this file to the amalgamation, whose internal definitions it uses.
*/

#define MAX_STEP_COUNT ((i64)1 << 28)
/* After a call above this cost, the progress handler runs at once. */
#define PROGRESS_STEP_COUNT ((i64)1 << 20)

/* Returns whether the call may proceed. One step compares bytes_per_step bytes. */
static int check_cost(sqlite3_context *context, int argument_count, sqlite3_value **arguments,
                      i64 bytes_per_step) {
  sqlite3 *db = sqlite3_context_db_handle(context);
  i64 step_count;
  if (db->xProgress == 0 || argument_count < 2) return 1;
  /* The length of a number is 0, which avoids converting it to text. */
  step_count = (arguments[0]->flags & (MEM_Str | MEM_Blob) ? sqlite3_value_bytes(arguments[0]) : 0);
  step_count *= (arguments[1]->flags & (MEM_Str | MEM_Blob) ? sqlite3_value_bytes(arguments[1]) : 0);
  step_count /= bytes_per_step;
  if (step_count > MAX_STEP_COUNT) {
    sqlite3_result_error(context, "the arguments of a string function exceed max_cpu_time", -1);
    sqlite3_result_error_code(context, SQLITE_TOOBIG);
    return 0;
  }
  if (step_count > PROGRESS_STEP_COUNT && db->xProgress(db->pProgressArg)) {
    sqlite3_result_error_code(context, SQLITE_INTERRUPT);
    return 0;
  }
  return 1;
}

#define FOR_EACH_FUNCTION(APPLY) \
  APPLY(instrFunc, 64)           \
  APPLY(replaceFunc, 64)         \
  APPLY(jsonPatchFunc, 64)       \
  APPLY(likeFunc, 2)             \
  APPLY(trimFunc, 1)             \
  APPLY(unhexFunc, 1)

#define DEFINE_WRAPPER(function, bytes_per_step)                                            \
  static void function##Bounded(sqlite3_context *context, int count, sqlite3_value **values) { \
    if (check_cost(context, count, values, bytes_per_step)) function(context, count, values); \
  }
FOR_EACH_FUNCTION(DEFINE_WRAPPER)

#define INSTALL_WRAPPER(function, bytes_per_step) \
  if (overload->xSFunc == function) overload->xSFunc = function##Bounded;

/* Called once, after sqlite3_initialize and before any connection opens. */
void lazypage_sqlite3_bound_quadratic_functions(void) {
  int bucket;
  FuncDef *definition, *overload;
  for (bucket = 0; bucket < SQLITE_FUNC_HASH_SZ; bucket++) {
    for (definition = sqlite3BuiltinFunctions.a[bucket]; definition; definition = definition->u.pHash) {
      for (overload = definition; overload; overload = overload->pNext) {
        FOR_EACH_FUNCTION(INSTALL_WRAPPER)
      }
    }
  }
}
