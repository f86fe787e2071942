"""Input: one offline write renames the primary key of a part, sets its stock under the new key, and sets
a price that device_b also sets. device_b does not touch the renamed part.
Expected: only the price is listed, and either resolution keeps the new stock (W19, W20).
bb9feb3: the renamed row is listed as deleted by device_b. Keeping mine fails, and keeping theirs,
which the error advises, drops the stock.
"""

from support import Cluster, check_result, exit_with_status
from support.device import run_resolution

SETUP_SQL = """CREATE TABLE part(code TEXT PRIMARY KEY, stock, price);
    INSERT INTO part VALUES ('a', 0, 0), ('b', 0, 0);"""
OTHER_SQL = "UPDATE part SET price = 2 WHERE code = 'b'"
cluster = Cluster()
for name, code in (("control: the key stays", "a"), ("the key changes", "c")):
    own_sql = f"""UPDATE part SET code = '{code}' WHERE code = 'a';
        UPDATE part SET stock = 5 WHERE code = '{code}';
        UPDATE part SET price = 1 WHERE code = 'b'"""
    for resolution in ("mine", "theirs"):
        volume, listed_rows, _ = run_resolution(
            cluster, SETUP_SQL, [own_sql], OTHER_SQL, resolution
        )
        deleted_keys = [row.key for row in listed_rows if row.is_deleted_by_them]
        rows = cluster.read_committed_rows(volume, "SELECT code, stock FROM part WHERE code != 'b'")
        is_correct = rows == [(code, 5)] and not deleted_keys
        check_result(f"{name}, {resolution}", is_correct, f"{rows}, deleted by them {deleted_keys}")
exit_with_status()
