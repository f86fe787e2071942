"""Input: threads share one replica. Two write, two resolve, retry or force conflicts, one watches, and
one switches the replica offline and online. The office edits the same rows. Each write stores its
unique name as a job's status, and in a marker row.
Expected: no call panics, hangs or fails with `Internal`. "theirs" then drains the outbox. A marker
commits once if its call accepted the write, and never if the call failed.
Fault: a violation of one of these.

Variables: FIRST_SEED, SEED_COUNT.
"""

import collections
import os
import random
import re
import threading
import time

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, filler BLOB);
    CREATE TABLE marker(id INTEGER PRIMARY KEY, name TEXT, photo BLOB);
    {build_series(300)} INSERT INTO job SELECT n, 'b', zeroblob(500) FROM series;"""
JOB_IDS, ROUND_SECONDS = (1, 100, 200), 1.5


def run_round(seed):
    generator = random.Random(seed)
    volume = cluster.create_volume(SETUP_SQL)
    tablet = cluster.open_replica(volume, cache_bytes=generator.choice((None, 32768)))
    tablet.query("SELECT * FROM job WHERE id = 1")
    actions = generator.choice(
        (["theirs"], ["theirs", "retry"], ["mine", "theirs", "retry", "force"])
    )
    photo_share, offline_share = generator.choice((0, 0.15)), generator.choice((0, 0.5))
    accepted, failed, excused, violations = set(), set(), set(), []
    names, end_time = iter(range(10**6)), time.monotonic() + ROUND_SECONDS
    watch = tablet.watch("SELECT status FROM job WHERE id = 1")

    def call(function, *arguments, **keywords):
        result, error = capture_error(function, *arguments, **keywords)
        if error:
            error_counts[
                function.__name__, error.kind, re.sub(r"[0-9a-f-]{20,}|\d+", "#", str(error))[:90]
            ] += 1
            if error.kind in ("Internal", "Corrupt"):
                violations.append(f"{function.__name__}: {error}")
        return result, error

    def write():
        name, has_photo = f"t{next(names)}", generator.random() < photo_share
        sql = f"""UPDATE job SET status = '{name}' WHERE id = {generator.choice(JOB_IDS)};
            INSERT INTO marker(name, photo) VALUES ('{name}', :photo)"""
        function = generator.choice((tablet.execute, tablet.queue_script))
        photo = {"photo": os.urandom(20000) if has_photo else None}
        error = call(function, sql, photo, mode="checked", background=has_photo)[1]
        (failed if error and not error.is_queued else accepted).add(name)

    def resolve(action=None):
        statements = {it.transaction_id: str(it.statements) for it in tablet.list_outbox()}
        conflicts = call(tablet.list_conflicts)[0]
        if not conflicts:
            return None
        conflict, action = generator.choice(conflicts), action or generator.choice(actions)
        if action in ("retry", "force"):
            return call(getattr(tablet, f"{action}_write"), conflict.transaction_id)[1]
        ids = [conflict.transaction_id, *conflict.blocked_ids]
        if action == "theirs" and all(row.cause != "assigned" for row in conflict.rows):
            if any(it not in statements for it in ids):
                return None
            discarded = {name for it in ids for name in re.findall(r"'(t\d+)'", statements[it])}
            excused.update(discarded)
            error_counts[
                "discard by theirs",
                conflict.error.kind,
                re.sub(r"[0-9a-f-]{20,}|\d+", "#", str(conflict.error))[:70]
                + str({it.cause for it in conflict.rows}),
            ] += 1
        error = call(tablet.resolve_conflict, conflict, action)[1]
        if error and "has no recording" in str(error):
            return call(tablet.discard_write, error.transaction_id)[1]
        return error

    def edit_in_office():
        sql = f"UPDATE job SET status = 'o{next(names)}' WHERE id = {generator.choice(JOB_IDS)}"
        cluster.client.execute_remote(volume, sql)

    def repeat_call(function, max_delay):
        try:
            while time.monotonic() < end_time:
                function()
                time.sleep(generator.random() * max_delay)
        except BaseException as error:
            violations.append(f"{type(error).__name__}: {error}")

    tasks = [(write, 0.08), (write, 0.08), (resolve, 0.05), (resolve, 0.05), (edit_in_office, 0.1)]
    tasks += [(lambda: call(watch.wait_for_rows, 0.05), 0.05), (lambda: call(tablet.sync), 0.2)]
    tasks += [(lambda: tablet.set_offline(generator.random() < offline_share), 0.05)]
    threads = [threading.Thread(target=repeat_call, args=it, daemon=True) for it in tasks]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(40)
        if thread.is_alive():
            return ["a call hangs"]
    tablet.set_offline(False)
    error = None
    for _ in range(100):
        if not tablet.sync().conflicts:
            break
        error = resolve("theirs")
    if outbox := tablet.list_outbox():
        return [*violations, f"stuck: {error}; {[(it.state, str(it.error)) for it in outbox[:2]]}"]
    rows = cluster.client.query_remote(volume, "SELECT name FROM marker").rows
    committed = collections.Counter(row[0] for row in rows)
    totals.update(
        accepted=len(accepted), failed=len(failed), committed=len(rows), discarded=len(excused)
    )
    for kind, wrong_names in (
        ("duplicate", {name for name, count in committed.items() if count > 1}),
        ("failed but applied", failed & set(committed)),
        ("lost", accepted - set(committed) - excused),
    ):
        violations += [f"{kind}: {wrong_names}"] * bool(wrong_names)
    tablet.close()
    return violations


cluster = Cluster("--shards", 1)
error_counts, totals = collections.Counter(), collections.Counter()
first_seed = int(os.environ.get("FIRST_SEED", 1))
for seed in range(first_seed, first_seed + int(os.environ.get("SEED_COUNT", 8))):
    if violations := run_round(seed):
        check_result(f"seed {seed}", False, violations[:2])
    totals["rounds"] += 1
print(*(f"{count} {key}" for key, count in error_counts.most_common()), sep="\n")
check_result("control: writes commit", totals["committed"], dict(totals))
exit_with_status()
