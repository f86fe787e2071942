"""Input: `lazypage sql` reads a piped script: a comment line, BEGIN, a DELETE and ROLLBACK. The comment starts with `#`,
which the `sqlite3` shell accepts, or (control) with `--`.
Expected: the DELETE does not commit, since an error in BEGIN fails its whole transaction (C39).
bb9feb3: the comment and BEGIN fail as one statement. The DELETE commits by itself, and the exit code is 1.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage

cluster = Cluster()
for prefix, marker in (("control: ", "--"), ("", "#")):
    volume = cluster.create_volume("CREATE TABLE job AS SELECT 'pump' AS name")
    script = f"{marker} dry run\nBEGIN;\nDELETE FROM job;\nROLLBACK;\n"
    result = run_lazypage("sql", volume, "--replica", cluster.create_path(), stdin=script)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM job")
    check_result(
        f"{prefix}comment with {marker}",
        rows == [("pump",)],
        f"rows {rows}, {describe_exit(result)}",
    )
exit_with_status()
