# K603: on a slow link to S3, the backup's puts time out together

Status: fixed

**Found by** an independent test of backups, on release 0.4.0. At 3 MB/s, `--once` stored 16 to 40 of 180 MB, and exited with 6 after 61 s.

**Cause.** 192 MiB were in flight, and each request had 30 s for its whole body. `--verify` and a restored cluster's reads had the same timeout.

**Fix.** A backup's bucket has a window of bytes in flight (`upload_window.rs`). It starts at 16 MiB, grows with each fast put, and shrinks after a slow one or a timeout.
A put gets 30 s for each window of bytes in flight, and three attempts. Only objects wait for the window, so points do not queue behind a backlog. A read fails only after 30 s without a byte.

**Rejected.** A timeout on the progress of a put's body. Socket buffers take several megabytes of each connection at once, so a put can look stalled for its whole transfer.

**Cost.** If a server accepts a put and never answers, a 16 MiB object fails after 10.5 minutes in place of 1.

**Tests.** `recovery/backup_stalls_on_slow_link`, `backlog_is_stored_at_most_of_the_speed_of_any_link` (simulated links of 50 KB/s to 100 MB/s).
