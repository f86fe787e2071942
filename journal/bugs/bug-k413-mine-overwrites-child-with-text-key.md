# K413: `mine` overwrites a child whose TEXT or composite key contains a moved rowid

Status: fixed: a queued `strict` write has final rowids, and no colliding insert is merged after any other rowid has moved ([row-identity.md](../decisions/row-identity.md))

## Found by
A model tester of the fix of K397.

## Symptom
Two devices each inserted a parent, and a child with a key such as `'job:' || last_insert_rowid()`. For a `strict` write, `mine` moved
the parent, and stored its child over the other device's (W20).

## Cause
Both children were listed as one row, so the resolution turned the insert into an update. The verification refuses a pinned statement
that names a moved rowid, but it looked only at the keys of the changes that were still inserts.

## Fix
It also looks at the key of a recorded insert that is merged into another row, unless that row keeps theirs. The resolution then fails
with `InvalidArgument`, and the write stays in the outbox.

## Cost
Such a write must be forced, which gives each parent its own child, or discarded. `mine` is also refused if a colliding, computed key
contains the moved rowid by chance. That worked before; `theirs` still does, and a force conflicts again.

## Remainder
The check finds a rowid as a number, or as decimal digits in text. It does not find one in a BLOB, or after arithmetic, as in
`'job:' || (last_insert_rowid() + 1000)`. That needs a comparison with an unpinned run.

## Tests
`conflicts/mine_overwrites_child_with_text_key`: 7 of its 10 checks failed before. `conflicts/k413_mine_overwrites_child_with_encoded_key` shows the
remainder.
