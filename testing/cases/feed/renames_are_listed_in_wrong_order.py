"""Input: one commit gives four tables other names, in chains and cycles, and creates a table
under a name that it has released.
Expected (`FeedCommit::schema_changes`): "Apply these first, in order" gives the new tables.
Fault (K885): a rename is listed while its new name is taken. The commit lists no rows, so a
consumer that follows the order fails, or loses a table.
"""

import itertools

from support import Cluster, check_result, exit_with_status

OLD_NAMES = ("a", "b", "c", "d")
SETUP_SQL = "".join(f"CREATE TABLE {name}(from_{name});" for name in OLD_NAMES)


def apply_changes(changes: list) -> set[str] | None:
    """Returns the names of the tables after `changes`, or None if one cannot be applied."""
    names = set(OLD_NAMES)
    for change in changes:
        if change.old_name:
            names.remove(change.old_name.lower())
        if change.new_name:
            if change.new_name.lower() in names:
                return None
            names.add(change.new_name.lower())
    return names


cluster = Cluster()
for new_names in list(itertools.permutations(("a", "B", "c", "d", "e"), 4))[::5]:
    volume = cluster.create_volume(SETUP_SQL)
    (free_name,) = {"a", "B", "c", "d", "e"} - set(new_names)
    sql = "".join(f"ALTER TABLE {name} RENAME TO next_{name};" for name in OLD_NAMES)
    for old_name, new_name in zip(OLD_NAMES, new_names, strict=True):
        sql += f"ALTER TABLE next_{old_name} RENAME TO {new_name};"
    lsn = cluster.client.execute_remote(volume, f"{sql} CREATE TABLE {free_name}(created)").lsn
    (commit,) = cluster.client.open_feed(volume, lsn - 1).read_commits()
    changes = commit.schema_changes
    # Only a cycle needs a DROP, and the others of its tables are renamed.
    targets = {old: new.lower() for old, new in zip(OLD_NAMES, new_names, strict=True)}
    cycles = set()
    for name in OLD_NAMES:
        path = [name]
        while (target := targets.get(path[-1])) and target != name:
            path.append(target)
        if target and len(path) > 1:
            cycles.add(frozenset(path))
    drop_count = sum(change.new_name is None for change in changes)
    check_result(
        " ".join(new_names),
        apply_changes(changes) == set("abcde") and drop_count == len(cycles),
        [(change.old_name, change.new_name) for change in changes],
    )
exit_with_status()
