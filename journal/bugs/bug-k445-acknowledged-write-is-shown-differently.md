# K445: a view shows an acknowledged write with other changes than its commit

Status: fixed

**How it showed.** After an acknowledged `checked` insert into a sequential table, 16 of 30 offline reads by its number found no row. An UPDATE by that
number matched no row, and was refused. Generated writes found three more forms in `script` mode.

| Form | Cause | Fix |
| --- | --- | --- |
| A placeholder instead of the number | The replay of a verified write got no numbers, and was not compared | Every replay gets them, and is compared with the commit's digests unless it is known to be exact |
| The changes of a new trigger are missing | Only the tables that the older schema can write became unreadable | If the commit has changed another table, the whole view is unreadable |
| A contentless FTS table matches other words | No row stores them, so no digest covered them | The digest covers the arguments of `xUpdate` |
| CREATE ... IF NOT EXISTS shows a definition that lost | No digest covered it | The digest says whether it created its object |

A server also records writes on top of a device's earlier ones, and would replay those with placeholders. That was found by reading. The device now
records such a write itself.

| Option | Verdict |
| --- | --- |
| Fail all reads until the snapshot has the commit | Exact, but a pinned screen would fail after each numbered insert |
| Send the commit's pages with each outcome | They belong to a newer snapshot, so this is a sync. It cannot help if the connection ends first. |
| Replay, and compare digests | Chosen. It adds no byte for ordinary tables. |

**Entries of 0.2.0.** They have no digest, so 0.3.0 made their tables unreadable after an upgrade. Such a write is now shown if it reads only keys, and has no
FROM clause, trigger or conflict clause. It then stores the same values on every snapshot with that schema. A trigger that was created
between the snapshot and that commit cannot be detected.

**Tests.** `outbox/acknowledged_write_is_shown_as_committed`, of whose 12 checks 6 fail on 0.3.0; `rowids/own_sequential_row_is_not_found`;
`upgrade/upgrade_makes_pinned_table_unreadable`.
