# K6: copies that are corrupt in different blocks are never repaired

Status: fixed

Found by the developers, and reproduced by a model tester of the known limits. An export failed although each block had
two intact copies.

**Cause.** Repair copied only whole, intact files.

**Fix.** A store that cannot read its own copy reassembles it from all stores by halving unreadable ranges, and verifies
the whole checksum. A read that spans all damaged blocks still fails until that repair, which it triggers.

**Tests.** `storage/k06_copies_corrupt_in_different_blocks`.
