"""Input: for each of 60 seeds, release 0.1.0 queues the same `checked` writes on two equal volumes,
on which another device then commits. One outbox is synced by 0.1.0, and the other after the upgrade.
Expected: (F4, P8.1) the upgrade commits no outbox that 0.1.0 refuses. If both commit, the rows are equal.
"""

import json

import lazypage
from support import check_result, exit_with_status
from support.deployment import Deployment, get_release_directory, run_release_program

RELEASE_SOURCE = """
import json, random, sys
import lazypage

def draw_write(generator):
    key, value = generator.randint(1, 3), generator.randint(1, 99)
    return generator.choice([
        f"UPDATE job SET status = {value} WHERE id = {key}",
        f"UPDATE job SET note = {value} WHERE id = {key}",
        f"DELETE FROM job WHERE id = {key}",
        f"REPLACE INTO job VALUES ({key + 2}, {value}, {value})",
    ])

client, references = lazypage.Client(), []
for seed in range(60):
    for role in ("upgraded", "reference"):
        volume, generator = f"{role}{seed}", random.Random(seed)
        client.create_volume(volume)
        office = client.open_replica(volume, f"{sys.argv[1]}/office-{volume}")
        office.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, status, note)")
        office.execute("INSERT INTO job VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)")
        device = client.open_replica(volume, f"{sys.argv[1]}/{volume}")
        device.query("SELECT * FROM job")
        transaction = device.begin_write(mode="checked")
        transaction.execute(lazypage.Statement(draw_write(generator)))
        office.execute(draw_write(generator))
        if generator.random() < 0.5:  # The replica leaves the snapshot of the write.
            device.sync()
        device.set_offline(True)
        transaction.commit()
        for _ in range(generator.randint(0, 2)):
            device.execute(draw_write(generator), mode="checked")
        if role == "reference":
            device.set_offline(False)
            device.sync()
            office.sync()
            references.append([bool(device.list_outbox()), office.query("SELECT * FROM job").rows])
        device.close()
        office.close()
print(json.dumps(references))
"""

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
references = json.loads(run_release_program(RELEASE_SOURCE, deployment.directory))
deployment.upgrade_servers()
client, failed_seeds, commit_count = lazypage.Client(), [], 0
for seed, (was_refused, expected_rows) in enumerate(references):
    with client.open_replica(f"upgraded{seed}", deployment.directory / f"upgraded{seed}") as device:
        device.sync()
        if not device.list_outbox():
            commit_count += 1
            rows = deployment.run_sql(f"upgraded{seed}", "SELECT * FROM job")
            failed_seeds += [seed] if was_refused or rows != expected_rows else []
refusal_count = sum(was_refused for was_refused, _ in references)
counts = f"{commit_count=}, {refusal_count=}"
check_result("control: both outcomes occur", min(commit_count, refusal_count) >= 10, counts)
check_result("seeds with another outcome", not failed_seeds, failed_seeds)
exit_with_status()
