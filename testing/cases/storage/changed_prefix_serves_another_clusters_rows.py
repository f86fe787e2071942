"""Input: clusters `production` and `staging` have their own prefixes in one bucket, and volumes with the same
names. The nodes of `staging` are restarted with the `[s3]` table of `production` ("To rehearse, start a second
cluster with the same [s3] table", or a copied cluster.toml), and later with their own again.
Expected: a cluster on a prefix that another one owns refuses to serve (S3). It returns only its own rows
(B3), keeps each acknowledged commit (B1), and stores no layer under the other's prefix. After the
correction, both clusters serve reads and commits on every volume.
bb9feb3: a checkpoint pointer has only shard, term and sequence, and a node loads that name without checking
the owner. Each shard whose name also exists under the other prefix returns the rows of `production`,
acknowledges commits that are then lost, and flushes layers into the prefix of `production`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status, start_s3_mock
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(32)]
s3_mock = start_s3_mock()
production, staging = (Deployment(shard_count=24, s3_mock=s3_mock) for _ in range(2))
staging_tables = staging.tables.replace('prefix = "prefix"', 'prefix = "staging"')


def start_staging(tables, *flags):
    staging.stop_machines()
    staging.tables = tables
    staging.write_cluster_file()
    return staging.start_machines(*flags, timeout=15)


def run_on_volumes(deployment, sql, timeout=4):
    with ThreadPoolExecutor(len(VOLUMES)) as executor:
        results = executor.map(
            lambda name: deployment.run_sql(name, sql, f"--timeout={timeout}s"), VOLUMES
        )
    return dict(zip(VOLUMES, results, strict=False))


def check_reads_and_commits(label, deployment, owner):
    for name, sql, expected_rows in (
        ("returns its own rows", "SELECT DISTINCT owner FROM job WHERE owner != 'new'", [[owner]]),
        ("commits", f"INSERT INTO job VALUES ('{owner}')", []),
    ):
        failures = [
            it
            for it in run_on_volumes(deployment, sql, timeout=15).items()
            if it[1] != expected_rows
        ]
        actual = f"{len(failures)} of {len(VOLUMES)} fail {failures[:1]}"
        check_result(f"{label}: {owner} {name}", not failures, actual)


def list_production_layers():
    return {name for name in list(s3_mock.objects) if name.startswith("prefix/layers/")}


assert production.start_machines("--bootstrap") and start_staging(staging_tables, "--bootstrap")
for owner, deployment in (("production", production), ("staging", staging)):
    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, check=True)
    run_on_volumes(deployment, f"CREATE TABLE job(owner); INSERT INTO job VALUES ('{owner}')")
    check_reads_and_commits("control", deployment, owner)
time.sleep(8)  # Every shard stores a checkpoint.

old_layers = list_production_layers()
start_staging(production.tables)
results = run_on_volumes(staging, "SELECT DISTINCT owner FROM job")
wrong_volumes = [volume for volume, rows in results.items() if rows == [["production"]]]
check_result("staging returns no row of production", not wrong_volumes, wrong_volumes)
results = run_on_volumes(staging, "INSERT INTO job VALUES ('new')")
acknowledged_volumes = [volume for volume, rows in results.items() if rows == []]
time.sleep(3)
new_layers = sorted(list_production_layers() - old_layers)
check_result("staging stores no layer under the prefix of production", not new_layers, new_layers)

start_staging(staging_tables)
results = run_on_volumes(staging, "SELECT * FROM job WHERE owner = 'new'")
lost_volumes = [volume for volume in acknowledged_volumes if results[volume] != [["new"]]]
check_result("each acknowledged commit is kept", not lost_volumes, lost_volumes)
check_reads_and_commits("after the correction", staging, "staging")
check_reads_and_commits("after the correction", production, "production")
exit_with_status()
