"""Input: `lazypage sql --offline` queues the insert of job 2. Another device commits its own job 2. The next command
deletes job 2, online or (control) with `--offline` and a later sync. Nothing has reported the refusal before it runs.
Expected: the DELETE uses the key of a refused write, so it is blocked or fails (W14, P7.4).
bb9feb3: the command's own sync counts the refusal as reported. It prints a warning, deletes the other device's job, and exits 0.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage

cluster = Cluster()
for name, flags in (("control, offline", ["--offline"]), ("online", [])):
    volume, directory = (
        cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, owner)"),
        cluster.create_path(),
    )
    cluster.run_sql(volume, directory, "SELECT * FROM job", check=True)
    cluster.run_sql(
        volume, directory, "INSERT INTO job VALUES (2, 'mine')", "--offline", check=True
    )
    cluster.open_replica(volume).execute("INSERT INTO job VALUES (2, 'theirs')")
    result = cluster.run_sql(volume, directory, "DELETE FROM job WHERE id = 2", *flags)
    run_lazypage("sync", volume, "--replica", directory)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM job")
    check_result(name, rows == [(2, "theirs")], f"rows {rows}, {describe_exit(result)}")
exit_with_status()
