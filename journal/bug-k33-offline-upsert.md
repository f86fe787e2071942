# K33: an offline upsert makes pinned tables unreadable

Status: open

Found by the developers' simulation. If the key is in a missing page, the device cannot know whether the statement
inserts or updates. An earlier version assumed an insert, and showed duplicate keys. No further fix was attempted. Case:
`known/k33_offline_upsert_hides_table`.
