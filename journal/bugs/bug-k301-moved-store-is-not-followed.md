# K301: running servers do not follow a store to its new address

Status: fixed

Found from a model tester's lead. After three machines had moved to new addresses one at a time, `gc` failed with
`1 of 2 copies`: the first machine reached only its own store.

**Cause.** A store did not announce a new address, and a configured address always overrode the membership's.

**Fix.** A store whose own address differs from that of its last start announces it. A process drops a configured address
that does not answer, if a store has listed that member there and it has since announced another. A proxy's address is never
listed, so it stays. A copy with only new addresses replaces all stored ones, so it cannot be led to its original (K265).

**Limit.** A server that restarts with an outdated file still uses the old address.

**An empty directory** does not tell a store that its address is new. It announces the address if it still waits for its first copy after 10 s.
Announcing at every empty start was rejected: behind address translation, the others would leave a working address at its first failure.

**Test.** `replication/machines_move_one_at_a_time`, `replication/empty_store_at_new_address_is_not_followed`.
