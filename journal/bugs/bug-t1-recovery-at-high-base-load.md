# T1: the model of overload had lost its base load of 70%

Status: fixed. All scenarios recover: see the last section of [volume-admission.md](../decisions/volume-admission.md). This page describes the earlier attempts

Found by a review of changed tests: the base load had been lowered to 50% after its recovery check failed.

The test now combines base loads of 5%, 50% and 70% with bursts of 1.5, 3 and 10 times the capacity. All reach their
goodput. At 70%, 8 of 12 scenarios still have a slow wake more than 10 s after the burst, the latest at 14.6 s.

**Cause.** Refused devices return, and only 30% of the capacity is spare. The node completes 88% to 100% of its capacity
in those 10 s, so its queue remains.

| Attempt | Scenarios that still fail |
| --- | --- |
| A target delay of 100 ms | 7 |
| A slower rise and later release of the limit | 8 |
| Retries need half of the credit to be unused | 1 |
| Also a delay under 20 ms | 2 |

The last two need a change of the handshake, and starve a refused device for as long as an overload lasts.

**Test.** `goodput_stays_near_capacity_under_overload_and_the_node_recovers` checks recovery at all three base loads.
