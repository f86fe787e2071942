# K249: an online call behind a queued write gets `NotResident`

Status: open

Found by the simulation's `single-writer` workload, seed 7: the call "needs a page that a queued write has changed". It has
not been traced, or shown on real processes. `online_call_of_a_single_writer_gets_its_pages` is expected to fail; a change of
the product can move the fault to another seed. Other untraced seeds near commit 26675e4: `single-writer` 12, 29 and 53 get
`Blocked`, and `sql` 1073 has decreasing rowids within one write.
