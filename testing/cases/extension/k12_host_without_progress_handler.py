"""Input: the steps of `k12_blob_read_beside_cursor`. The extension gets the table of functions of a
SQLite built with SQLITE_OMIT_PROGRESS_CALLBACK.
Expected: (P8.1, K12) a conflict remains, and the note is not committed.
Fault: the read is not checked, so the note commits.
"""

import runpy
from pathlib import Path

import support

LOADER_SOURCE = """
#include <dlfcn.h>
#include <string.h>
enum { PROGRESS_HANDLER_INDEX = 75, ROUTINE_COUNT = 266 };
int sqlite3_extension_init(void *db, char **message, void **host_routines) {
    static void *routines[ROUTINE_COUNT];
    memcpy(routines, host_routines, sizeof routines);
    routines[PROGRESS_HANDLER_INDEX] = 0;
    int (*initialize)(void *, char **, void **) =
        dlsym(dlopen(EXTENSION, RTLD_NOW), "sqlite3_extension_init");
    return initialize(db, message, routines);
}
"""
source = f'#define EXTENSION "{support.EXTENSION}"{LOADER_SOURCE}'
support.EXTENSION = Path(support.compile_library(source))
runpy.run_path(str(Path(__file__).with_name("k12_blob_read_beside_cursor.py")))
