"""A running wall clock with an offset that can change while the processes run."""

import struct
import tempfile
from pathlib import Path

from support import compile_library

CLOCK_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset;
__attribute__((constructor)) static void map_offset(void) {
    const char *path = getenv("CLOCK_OFFSET_PATH");
    if (path) offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && offset) time->tv_sec += *offset;
    return result;
}
"""


class OffsetClock:
    """The wall clock of the processes that are started with `environment`."""

    def __init__(self) -> None:
        self.path = Path(tempfile.mkdtemp()) / "offset"
        self.path.write_bytes(bytes(8))
        library = compile_library(CLOCK_SOURCE)
        self.environment = {"LD_PRELOAD": library, "CLOCK_OFFSET_PATH": str(self.path)}

    def set_offset(self, seconds: int) -> None:
        with self.path.open("r+b") as file:
            file.write(struct.pack("q", seconds))
