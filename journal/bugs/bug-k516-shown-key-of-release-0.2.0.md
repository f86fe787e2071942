# K516: after an upgrade from 0.2.0, a shown key edits another row

Status: open. No fix is possible

**Found by** an independent test of the outbox of release 0.4.0.

**How it shows.** Release 0.2.0 queues a `script` INSERT ... SELECT, and shows a new row with key 7. Another device changes the selected rows, so the commit gives key 7 to
another row. The device syncs, is upgraded, and updates key 7.

**Why no fix is possible.** The sync of release 0.2.0 removes the write from the outbox, and stores nothing about what it has shown. Take a second device that makes the same write
and sync, and reads key 7 only afterwards. The stored state of both replicas and of the servers is the same, and both applications submit the same UPDATE. It is wrong for the first and
right for the second, so no code can refuse only the first. Refusing both would refuse the first use of every key after such an upgrade.

**Remedy.** The application reads its keys again after the upgrade, as [the reference](../../docs/reference/rust-client.md#stored-format) says. Release 0.2.0 has the same fault without an upgrade.

**Case.** `upgrade/shown_key_of_acknowledged_insert_reaches_other_row`.
