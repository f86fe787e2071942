# K318: a store does not announce its address after a rollback, or at another store's former address

Status: fixed

Found by a model tester of the operator's tools, in the fix of K301. The other machines kept calling the dead address, so
`gc` failed and new objects got two copies (O8, P1.5).

**Cause.** A store announced only an address that its last configuration had listed for no store. An older disk does not
know what a newer one has announced.

**Fix.** It compares with its own last address. Once per process, it also corrects an announced entry of itself that has
another address. Once is enough, and keeps two processes with one name from alternating.

**Test.** `storage/store_address_is_not_announced`.
