"""Input: a C program writes a row through the extension. It writes a second row (control) in main, (a) in an
atexit handler, as the destructor of a static C++ object does, or (b) in the destructor of a pthread key.
Expected: the second write commits or returns an error, as with any other VFS (C31).
bb9feb3: Rust has already destroyed its thread-local values. The panic that follows is caught, but the error
path panics again outside catch_unwind, and the process aborts without the row.
A Rust `Connection` in a `thread_local!` aborts likewise if its thread ends within a transaction.
Requires cc and the header and library of SQLite.
"""

import subprocess

from support import EXTENSION, Cluster, check_result, describe_exit, exit_with_status

SOURCE = r"""
#include <pthread.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>
static sqlite3 *database;
static void insert_row(void) { sqlite3_exec(database, "INSERT INTO log VALUES (1)", 0, 0, 0); }
static void destroy_key(void *value) { insert_row(); }
static void *run_thread(void *argument) {
  pthread_key_t key;
  pthread_key_create(&key, destroy_key);
  pthread_setspecific(key, database);
  insert_row();
  return 0;
}
int main(int count, char **arguments) {
  sqlite3 *loader;
  pthread_t thread;
  sqlite3_open(":memory:", &loader);
  sqlite3_enable_load_extension(loader, 1);
  sqlite3_load_extension(loader, arguments[1], 0, 0);
  if (sqlite3_open_v2(arguments[2], &database, SQLITE_OPEN_READWRITE | SQLITE_OPEN_URI, 0)) return 1;
  insert_row();
  if (!strcmp(arguments[3], "atexit")) return atexit(insert_row);
  if (!strcmp(arguments[3], "pthread key"))
    return pthread_create(&thread, 0, run_thread, 0) || pthread_join(thread, 0);
  insert_row();
  return 0;
}
"""
cluster = Cluster()
program = cluster.create_path()
subprocess.run(
    ["cc", "-xc", "-", "-o", program, "-lsqlite3", "-pthread"], input=SOURCE, text=True, check=True
)
for name in ("control: main", "atexit", "pthread key"):
    volume = cluster.create_volume("CREATE TABLE log(value)")
    uri = f"file:{volume}?vfs=lazypage&replica={cluster.create_path()}"
    result = subprocess.run([program, EXTENSION, uri, name], capture_output=True, text=True)
    [(row_count,)] = cluster.read_committed_rows(volume, "SELECT count(*) FROM log")
    is_correct = result.returncode == 0 and (row_count == 2 or not name.startswith("control"))
    check_result(name, is_correct, f"{row_count} rows, {describe_exit(result)}")
exit_with_status()
