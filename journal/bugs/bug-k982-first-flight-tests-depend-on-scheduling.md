# K982: two tests of the first flight depend on the scheduler

Status: fixed in the tests

**Found by** one failure at a load average of 280. With 12 processes on one core, 11 of 143 runs failed, each in one or two of the 28 cases, and in different ones.

**Cause** (inferred from the code, and from the dependence on load). The protection of a first flight uses timers of 10 to 75 ms. If a thread is delayed longer, the reply may need the handshake, which costs a real device one round trip.
The tests' relay never lets the handshake through, so the call waited for its timeout.

**Fix.** The tests read each thread's wait for a processor from `/proc`. If one has waited 10 ms during a round, its failed cases run again, in three rounds at most.
A failure without such a delay, or in all three rounds, fails the test. The limit on amplification is asserted in every round. Under the same load, 144 of 144 runs then passed.

**Rejected.** Simulated time: the transport uses `std::time::Instant` and real sockets.
