# K471: a pin is unreadable offline after a power loss during a sync

Status: fixed

`lazypage-simulation --workload shared-tokens --seed 37` failed at commit f6ff4bd0: "the pin job is unreadable offline".

The cache's index and its page file have no write ordering, because every read verifies a checksum. A power loss during a sync
kept the index records of the received pages, and lost their content. The next sync declared those pages as held, so the
server omitted them. That sync ran in the background and moved the replica without running the pins, which then missed.

A sync that sends pins now verifies each declared page that the process has neither written nor read. That reads at most about
1,000 pages, once for each opening. It also covers an evicted entry that a lost record brings back, and a damaged slot.
`sync_with_pins_declares_only_readable_pages` tests it with generated sets of lost slots.

**Other options.** Syncing the page file before each index record adds an fsync to every frame of a reply. Verifying the whole
cache on opening costs time for its size.

**Wrong guesses.** Two fixes were tried before the trace was read, and neither changed the seed's result: keeping the old pinned
pages after an incomplete trace, and protecting a running sync's pages from eviction. Both assumed an eviction, since the seed has
a cache of 24 pages. The trace showed a declared, unchanged page missing immediately after the sync.
