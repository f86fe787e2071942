# K982: two tests of the first flight depend on the scheduler

Status: fixed in the test runner's configuration

**Found by** one failure at a load average of 280. With 12 processes on one core, 11 of 143 runs failed, each in one or two of the 28 cases, and in different ones.

**Cause** (inferred from the code, and from the dependence on load). The protection of a first flight uses timers of 10 to 75 ms. If a thread is delayed longer, the reply may need the handshake, which costs a real device one round trip.
The tests' relay never lets the handshake through, so the call waited for its timeout.

**Fix.** The two tests are unchanged, and run with no other test beside them.

**Rejected.**

- Simulated time: the transport uses `std::time::Instant` and real sockets.
- Repeating the failed cases of a round in which a thread had waited 10 ms for a processor. 144 of 144 runs then passed under the same load, but an intermittent fault of the product could pass too.
