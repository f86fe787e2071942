# K885: the feed lists chained renames in an order that cannot be applied

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** One commit renamed `job` to `job_old`, and then the older `job_next` to `job`. The feed listed the second rename first, and
no rows. A SQL consumer failed on the taken name at each delivery.

**Cause.** `Schema::compare_entries` listed changes in the order of `sqlite_schema`.

**Fix.** A rename precedes the change that takes its old name, compared without case. In a cycle, one table is listed as dropped and
created, with its rows.

**Test.** `feed/renames_are_listed_in_wrong_order`, with 24 permutations of four tables.
