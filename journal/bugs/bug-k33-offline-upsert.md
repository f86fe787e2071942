# K33: an offline upsert makes pinned tables unreadable

Status: open. No fix exists without the missing page.

Found by the developers' simulation. If the key is in a missing page, the device cannot know whether the statement
inserts or updates. An earlier version assumed an insert, and showed duplicate keys. Two volumes can agree in every resident
page, while the upsert inserts a row in one and updates an unread row in the other. No result of the pinned query is right for both.
Pinning a query that reads the whole unique index avoids it. Case:
`reads/k33_offline_upsert_hides_table`.

The check of assumed keys (`assumed-keys.md`) does not close it. A plain INSERT with a taken key is refused, so a wrong assumption commits nothing.
An upsert with a taken key commits an update. In `script` mode the shown row would then never exist, and in `checked` mode a valid write would conflict.
