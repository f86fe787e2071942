# K647 and K846: a read replays the outbox without end

Status: fixed

**Found by** the seeded simulation (K647): `--workload sql --seed 920473` of release 0.4.0 exceeded 300 s of CPU time. K846 was found
in the search for its cause.

**Cause.** A replay checks after each 64 entries whether its view is still current, and otherwise starts again. Twice, the replay
itself made the view outdated.

- K647: a cached view kept the count of inexact commits from its creation. That count matters only once the view assumes an outcome.
  After a `script` write had committed without a sync, the replay of that write made the view outdated, and the next attempt took the
  same cached view. Plain use triggers it: one such commit, and then 64 offline writes.
- K846: one failed read marked the whole file `view` as damaged until it was emptied. An online replay does not empty it, so its own
  new pages counted as damaged.

**How it was found.** Breakpoint counts on the release's binary showed 700 batches within one read, and no new view. That ruled out
the first guess, a replay that is quadratic in the outbox's length, and the second, which was K846.

**Fix.** A view that assumes no outcome takes the current count before it is continued. Damage applies only to the batches that were
stored before the failed read. From then on each batch is read back, so a disk that keeps failing gives `Io`.

With only the first fix added to 0.4.0, the seed passes in 45 s of CPU time.

**Tests.** `outbox/replay_restarts_forever_after_script_commit`, `outbox/damaged_view_file_replays_outbox_forever`.
