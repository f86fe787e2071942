/*
** Lets src/sqlite/statement.rs keep one compiled copy of a statement for each of its plans.
*/

/*
** Returns the parameters for which SQLite compiles the statement again when their value changes to
** or from the integers 0 and 1. Bit 0 is the first parameter, and bit 31 covers all from the 32nd on.
*/
unsigned int lazypage_sqlite3_get_small_integer_mask(sqlite3_stmt *statement) {
  return ((Vdbe *)statement)->smimask;
}
