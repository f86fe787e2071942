# K24: wakes fail with empty caches

Status: open

Found by the developers' load runs ([cold-start.md](cold-start.md)). It has not been traced, and has no test.
