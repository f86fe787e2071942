# K22: overload collapses

Status: partly fixed. A volume in overload finishes its wakes, but devices that stay awake wait long and recover slowly: [wake-admission.md](../decisions/wake-admission.md)

Found by the developers' load runs ([overload.md](../decisions/overload.md)): at twice the morning's load there are fewer commits
than at normal load.

**Trace.** `overload.toml` with cold devices and 100 smaller databases at scale 1, on one node and its store, confined to one core.
Development builds ran once each, on a machine with a load of 150 to 220, so other work shared that core.

| Offered wakes/s | Completed in 30 s | Node's CPU time for a write | Queueing delay | Unresolved | The load tool's lag, p99 |
| --- | --- | --- | --- | --- | --- |
| 45 | 1,350 of 1,350 | 3.8 ms | up to 0.01 s | 0 | 5 ms |
| 82 | 1,190 | 4.7 ms | up to 0.55 s | 0 | 0.6 s |
| 180 | 380 | 8.7 ms | up to 0.73 s | 394 | 1.5 s |

The core was never idle, and the wakes after each burst all completed. The lag makes the last two rows rough. At 180
wakes/s the node admitted several times more wakes than finished. The likely cause is that most admitted connections are
retries whose wake has little time left, and each of its six requests then waits in the queue. Refusal with idle cores
could not be tried, since the machine had none.

**Attempt.** In the model, admitting first attempts before retries raised goodput by at most 5 points, and did not pass
the recovery test ([T1](bug-t1-recovery-at-high-base-load.md)). It would also starve a device that was refused once.

**The hot volume.** Two runs of `hot.toml` in `checked` mode, with a release build on a busy machine, showed two collapses.

| Trigger | Commits/s, from 400 | Scripts sent to the pool's workers | Queueing delay |
| --- | --- | --- | --- |
| None; the machine's load rose from about 90 to 130 around the run | 20 to 120 | 0 | 0.1 to 0.3 s |
| The inline workers were killed three times | About 100, until the load rose too | 1,400 in 10 s, with a full queue | None |

The first fits a lack of CPU. The second is a fault of logic: two failed inline runs of one SQL text exclude that text
for all devices, and its writes then take turns in the slower pool.

**Attempt.** Each complete inline run repaid 100 ms of its text's debt. At 150 commits/s and the same kills, 325 scripts
went to the pool instead of 567, in one run each, and both recovered within 3 s. The text was still excluded.

**Fix of that fault.** The repayment is kept, and a worker that SIGKILL or SIGTERM has ended costs its script nothing. With six kills in 62
writes, 6 scripts went to the pool in each of three rounds, against 46 to 68. Two expensive runs of a text with fewer than ten
complete ones between them can still exclude it. The tests are `rare_waste_of_a_frequent_text_excludes_only_its_device` and
`kill_is_distinguished_from_the_signals_of_a_script`.

The load tool's warm-up now repeats a sync that gets `Overloaded`.

**Test of the rest.** `benchmarks/overload.py` shows it on real processes. `deferred_writes_commit_once_although_their_leader_is_killed` checks the history of deferred writes.

**Wakes of a hot volume.** They waited behind fetches that were never deferred. The tests are `wakes_finish_up_to_their_share_and_starve_no_device_that_stays_awake`
and `wakes_finish_although_the_machine_is_often_slower_than_their_load`, and `overload.py recovery` shows it on real processes.
