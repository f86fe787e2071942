"""Input: `lazypage sql` prints a table of 400,000 rows (170 MB), as a user does to export it.
Expected: as with the sqlite3 shell, the peak RSS does not grow with the result. It stays below 256 MiB.
cli.md states no limit; python.md states one for the DB-API.
270b0c88: 780 to 940 MiB, against about 150 MiB in the control.
"""

from support import EXECUTABLE, Cluster, build_visits, check_result, exit_with_status
from support.resources import measure_process

MAX_RSS_MIB = 256
cluster = Cluster()
volume, directory = cluster.create_volume(build_visits(400_000)), cluster.create_path()
for name, sql, flags in (
    ("control: aggregate", "SELECT sum(length(note)) FROM visit", []),
    ("text", "SELECT * FROM visit", []),
    ("JSON", "SELECT * FROM visit", ["--json"]),
):
    exit_code, cpu, rss, stderr = measure_process(
        [EXECUTABLE, "sql", volume, sql, "--replica", directory, *flags]
    )
    check_result(
        name, exit_code == 0 and rss < MAX_RSS_MIB, f"{rss} MiB, {cpu:.1f} s of CPU time {stderr}"
    )
exit_with_status()
