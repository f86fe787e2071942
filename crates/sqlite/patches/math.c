
/* Calls the portable math functions of lazypage-vfs. */

/* FCNTL_USES_PLATFORM_MATH of lazypage-vfs. */
#define LAZYPAGE_FCNTL_USES_PLATFORM_MATH 0x4C5A82

/* Defined in src/sqlite/math.rs. */
int lazypage_sqlite3_compute_math(const char*, int, double, double, double*);

double lazypage_compute_ln(double x){
  lazypage_sqlite3_compute_math("ln", 1, x, 0.0, &x);
  return x;
}

/* Returns 0 if SQLite's own code is to compute the result of the function of `context`. */
static int lazypage_run_portable_math(
  sqlite3_context *context,
  int argument_count,
  sqlite3_value **arguments
){
  double values[2] = {0.0, 0.0}, result;
  int index;
#ifndef __wasm__
  /* On wasm32 the portable library is closer than the C library to the one that has built an index. */
  sqlite3 *db = sqlite3_context_db_handle(context);
  sqlite3_file *file = sqlite3PagerFile(sqlite3BtreePager(db->aDb[0].pBt));
  MemPage *first_page = db->aDb[0].pBt->pBt->pPage1;
  int uses_platform_math = 0;
  int code = sqlite3OsFileControl(file, LAZYPAGE_FCNTL_USES_PLATFORM_MATH, &uses_platform_math);
  if( code!=SQLITE_OK && code!=SQLITE_NOTFOUND ){
    sqlite3_result_error_code(context, code);
    return 1;
  }
  /* REINDEX may have set the portable marker in this transaction. */
  if( uses_platform_math && !(first_page && get4byte(&first_page->aData[72])==1) ) return 0;
#endif
  for(index=0; index<argument_count; index++){
    int type = sqlite3_value_numeric_type(arguments[index]);
    if( type!=SQLITE_INTEGER && type!=SQLITE_FLOAT ) return 1;
    values[index] = sqlite3_value_double(arguments[index]);
  }
  if( !lazypage_sqlite3_compute_math(
    context->pFunc->zName, argument_count, values[0], values[1], &result
  ) ){
    return 0;
  }
  sqlite3_result_double(context, result);
  return 1;
}
