"""Input: two volumes of random 4 KiB pages, each flushed to an object of the same layout. The disk of one store misdirects
one write: an aligned 16 KiB range of one file lands at the same offset of the other. The other two copies are intact.
Expected: `page read` returns the volume's own bytes, from an intact copy (B3, P3.4; S9: "A get verifies each 4 KiB block").
bb9feb3: it returns pages of the other volume with exit 0, until the scrub (4 MB/s) reaches the file. A node reads a local
store's file without the block checksums, which are bound to the file and offset. It checks only the blob's, which is not.
"""

import itertools
import os
import time

from support import check_result, describe_exit, exit_with_status
from support.storage import TunedCluster

PAGE_COUNT, OFFSET, LENGTH = 16, 32 << 10, 16 << 10

# The empty cache stands for a page that is not cached, and `scrub_interval` for a store with many objects.
cluster = TunedCluster(
    'memory_cache_bytes = 0\ndisk_cache_bytes = 0\n[store_tuning]\nscrub_interval = "1h"'
)
time.sleep(4)
pages, object_names, volumes_by_header_length = {}, {}, {}
for volume in (f"volume_{number}" for number in itertools.count()):
    pages[volume] = {index: os.urandom(4096) for index in range(PAGE_COUNT)}
    cluster.get_json("volume", "create", volume)
    assert cluster.commit_pages(volume, 0, pages[volume]).returncode == 0
    cluster.get_json("gc", volume)
    time.sleep(1)
    files = cluster.list_store_files(1)
    object_names[volume] = max(name for name in files if name.startswith("layers/"))
    header_length = files[object_names[volume]].read_bytes()[
        5:9
    ]  # It varies with two random varints.
    if (other_volume := volumes_by_header_length.setdefault(header_length, volume)) != volume:
        break


def list_wrong_pages():
    descriptions = []
    for index, expected in pages[volume].items():
        result = cluster.run_client("page", "read", volume, index, "--json")
        if result.returncode != 0:
            descriptions.append(f"page {index} of {volume}: {describe_exit(result)}")
        elif expected.hex() not in result.stdout:
            is_foreign = pages[other_volume][index].hex() in result.stdout
            descriptions.append(
                f"page {index} of {volume} is {f'that of {other_volume}' if is_foreign else 'wrong'}"
            )
    return descriptions


def run_scenario(name, get_content):
    """On loopback a node may read any store's files, so each store is damaged in turn, and then repaired."""
    wrong_pages = {}
    for machine_id in cluster.machine_ids:
        files = cluster.list_store_files(machine_id)
        with open(files[object_names[volume]], "r+b", buffering=0) as file:
            intact_content = os.pread(file.fileno(), LENGTH, OFFSET)
            os.pwrite(file.fileno(), get_content(files), OFFSET)
            wrong_pages[f"store{machine_id}"] = list_wrong_pages()
            os.pwrite(file.fileno(), intact_content, OFFSET)
        time.sleep(3)
    check_result(name, not any(wrong_pages.values()), wrong_pages)


run_scenario("control: random bytes in one copy", lambda files: os.urandom(LENGTH))
run_scenario(
    "a misdirected write in one copy",
    lambda files: files[object_names[other_volume]].read_bytes()[OFFSET : OFFSET + LENGTH],
)
exit_with_status()
