# K63: a shown rowid commits on another row

Status: fixed (`random-key-detection.md`). A key that is computed from the data is no wrong answer: see "Proof". The sections before it describe 0.3.0.

## Found by
A model tester of other reports' leads.

## Symptom
A rowid or random key that a read showed commits on another row, which the next write then changes.

## Cause
Rowids and random values are assigned by position, and a skipped trigger or other data shift the positions.

## Fix
A recording lists the rows that got reserved rowids. If rows have moved, the server runs the script again and gives them
substitute ids. A replay with shiftable rowids is unreadable, and a random value after a skipped trigger that takes some is
`NotResident`. A queued write that names a row which did not commit is blocked.

A row of a SELECT is identified by its key and by the keys of its source rows, which the preupdate hook takes from the cursors of the
enclosing loops and lookups, and from the rows whose triggers are running. Its names are its rowid and, if the script uses random numbers,
its unique values and those that contain a part of such a number. After the outcome,
the first write that contains a name whose row did not commit is refused. A source row that is deleted and inserted again with its
key leaves the same database as an UPDATE, so it counts as the same row.

A computed key, such as `random() % 1000000`, contains no recognizable part of its number. So the device runs the script again with
another seed, and each value that only the first run stores is a name too. The same holds for the values that an UPDATE assigns.
The hash of a named row covers the named value (K322), and that of a long key covers its end.

## Cost
A second run on the device, if a write draws a random number and then updates rows or inserts them in a loop. An outcome has
4 more bytes for each of the first 64 such inserts of a table, and 8 for each such update. If more rows got random keys and the server's
rows differ, the next write is refused, whatever it names.

Up to three runs of such a script, and 4 bytes for each of the first 64 rows. If SQLite sorts, groups or buffers the rows of the
SELECT, they have no source keys. An edited row then counts as another one, and a write that names it is refused.

## Attempts that failed
Identifying a row by all its values replaced rowids after an unrelated edit of the source, as a model checker found. Equal counts
without a moved row now keep their ids. That second fix could not tell an edited row
from a replaced one, and guarded only random primary keys. A model checker found three faults in the third fix: it took cubic time for a long
VALUES subquery, took a copied UUID for a random one, and missed the sources of triggers, lookups and recursive queries.

An attempt at keys of a small range took every value that is stored after a random number for random. `rowids/k63_random_key_of_small_range` passed, but ordinary
writes were blocked in 6 checks of `rowids/copied_uuid_blocks_unrelated_write`, `rowids/copied_random_keys_block_edit` and `rowids/random_key_is_drawn_before_its_row`.
A later write can state any function of a key, such as one digit, so no comparison of literals finds every use of a part.

## Tests
In `testing/cases/`: `rowids/computed_random_key_commits_on_another_row`,
`rowids/derived_random_key_commits_on_another_row`,
`rowids/checked_write_commits_other_rowids_than_shown`,
`rowids/shown_rowid_belongs_to_another_row_after_commit`, `rowids/script_rowid_moves_to_another_row`,
`rowids/skipped_trigger_shifts_random_keys`, `rowids/shown_rowid_changes_with_unrelated_value`,
`writes/insert_from_values_subquery_takes_cubic_time`, `rowids/copied_uuid_blocks_unrelated_write`,
`rowids/shown_row_lacks_source_outside_plain_loop`, `rowids/shown_row_is_identified_by_its_source`, `rowids/shown_key_commits_on_another_row`.

## Proof that a key computed from the data is no wrong answer
The known case also fails on 0.3.0 with the key `100 + row_number() OVER () % 2`, which has no random number. That variant remains.

W3 defines a `script` write as its SQL, run on the latest snapshot. The INSERT stores there exactly the keys that plain SQLite stores. The UPDATE then
changes exactly the rows that plain SQLite changes. So the commits equal a serial run of the three writes in commit order.

Only two kinds of value are promised to be the same as on the device: assigned rowids (W17), and the inputs of W15. The product chooses those,
so it must keep them on their rows or refuse. A value that the SQL computes from rows is neither: `stock - 1` and `max(number) + 1` must
differ if the rows do. P8 exempts `script` mode by name. A `checked` write or a read token gives `Conflict` in the same steps.

The case itself has a random term, so it is detected now, and passes.
