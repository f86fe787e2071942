"""Input: `lazypage export` (a) gets EIO from its last fdatasync, or (b) is killed in it. In the control, its
earlier fsync gets EIO.
Expected: the directory has no file but the output (O22: "on Linux never leaves a temporary file").
bb9feb3: a hidden complete copy `.out.db.XXXXXX` stays after each attempt. Crate atomic-write-file links the
unnamed file, then syncs and renames it, and never removes that link.
Requires cc.
"""

from support import Cluster, check_result, compile_library, exit_with_status, run_lazypage

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
for name, function in (
    ("control: fsync fails", "int fsync(int fd) { errno = EIO; return -1; }"),
    ("fdatasync fails", "int fdatasync(int fd) { errno = EIO; return -1; }"),
    ("killed in fdatasync", "int fdatasync(int fd) { return raise(SIGKILL); }"),
):
    library = compile_library(f"#include <errno.h>\n#include <signal.h>\n{function}")
    (directory := cluster.create_path()).mkdir()
    result = run_lazypage(
        "export", volume, directory / "out.db", environment={"LD_PRELOAD": library}
    )
    other_names = [path.name for path in directory.iterdir() if path.name != "out.db"]
    check_result(name, not other_names, f"exit {result.returncode}, other files {other_names}")
exit_with_status()
