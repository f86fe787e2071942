# The national load at full size, for 0.5.0

## The questions
`national.toml` at scale 1 does not fit one machine, and its misses do not show at a tenth of it. Six 8-core servers and ten load generators are the smallest cluster that runs it.

1. Which functions take a server's CPU time at full size, where each server leads 3,300 databases?
2. What do the changes to memory, admission, balancing and fetches gain there, and which targets do they meet?
3. What do a zone's loss, its partition and empty caches cost at half the load per core?
