"""Input: default settings. Volumes `former_customer` and `jobs` commit within one flush, so their layers share an object.
`former_customer` is purged, and `gc jobs` runs twice.
Expected: no object holds the purged volume's page (O24, O27; storage-format.md: a forced plan "frees every partly
unreferenced object").
bb9feb3: the page stays in object storage. `gc` discards every relocation task of its forced plan, and background relocation
waits until a fifth of all the shard's bytes are unreferenced.
"""

import os
import time

from support import check_result, exit_with_status, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster(s3_mock=s3_mock)


def run_scenario(name, shares_flush):
    purged_volume, kept_volume, secret_page = (
        f"former_customer_{name}",
        f"jobs_{name}",
        os.urandom(4096),
    )

    def list_holders():
        with s3_mock.lock:
            return [key for key, content in s3_mock.objects.items() if secret_page in content]

    for volume in (purged_volume, kept_volume):
        cluster.get_json("volume", "create", volume)
    time.sleep(5)  # The checkpoint of the creation is over, so it cannot flush between the commits.
    cluster.commit_pages(kept_volume, 0, {index: os.urandom(4096) for index in range(500)})
    if not shares_flush:
        cluster.get_json("gc", kept_volume)
    cluster.commit_pages(purged_volume, 0, dict.fromkeys(range(50), secret_page))
    assert wait_until(list_holders)
    cluster.get_json("volume", "delete", purged_volume, "--purge")
    for _ in range(2):
        cluster.get_json("gc", kept_volume)
    check_result(
        f"{name}: the purged page is deleted",
        wait_until(lambda: not list_holders()),
        list_holders(),
    )


run_scenario("control_own_object", shares_flush=False)
run_scenario("shared_object", shares_flush=True)
exit_with_status()
