# Which stored values are random

## Problem
Random numbers are drawn by position, so a shown key can commit on another row. The device blocks a write that names such a key. It took a computed value for random if
a run with another seed did not store it anywhere. For n rows and k possible values, that failed with a probability of about n / k (K63).

## Options
| Option | Verdict |
| --- | --- |
| Block all later writes if a write commits other rows than it showed | Exact, and it would delete up to 1,000 lines. But other rows are the purpose of `script` mode: `rowids/copied_uuid_blocks_unrelated_write` is such a use. |
| Take every value after a random number for random | It blocked ordinary writes in 6 checks (`bug-k63-shown-rowid-commits-on-another-row.md`). |
| The server repeats a run whose rows have moved with another seed | Rows that have not moved would lose their shown keys, against W15. The other row would still draw the key with a probability of 1 / k. Not built. |
| Track random values through SQLite's registers | Exact, but it needs a patch in each instruction, sorter and function. Not built. |
| Also run with inverted numbers, and compare each value in its own row and column | Chosen. |

## Design
An inverted number differs in each bit and in its sign. Its absolute value differs by 1, and so does each remainder. So the usual keys always differ: `abs(random()) % k`,
`random() & mask`, `random() < 0` and digits of `randomblob()`.

Other functions, such as a threshold, can give the same value. It is then missed only if the run with another seed also stores it in that row and column.
That is the probability with which the other row would draw this key in plain SQLite.

A value that every run stores somewhere, or that the SQL states, names its row only for a write that reads its column.

A later write can also state a part or a function of a key, which no comparison of literals finds. So if a computed random value did not commit on its row, a write that reads
its column is refused. A queued write is exempt if it states a whole key of the same run, since that key decides.

## Cost
One more run on the device, for a write that stores computed values after a random number in a loop. Servers do nothing more.
After such a value has moved, the first write that reads its column is refused, even if it means another row.

## Tests
`rowids/random_key_of_small_range_moves`, `rowids/part_of_random_key_names_another_row` and `rowids/k63_random_key_of_small_range`.
