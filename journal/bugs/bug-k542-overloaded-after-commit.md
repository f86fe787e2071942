# K542: `/execute` answers 429 after its write has committed

Status: fixed

An independent test of the limits found it. Beside 100 reports, an UPDATE with 900 KB of RETURNING rows got 429 17 times and 200 once. It was applied 18 times.

**Cause.** The node charged the JSON of the result to the memory budget after the commit, and returned that failure. A forwarding node charged the leader's
outcome in the same way. After an undecided attempt, the node also returned the error of its repetition as if nothing had been applied.

**Fix.** Once the node has the outcome, it answers 200. If the rows do not fit the budget, the response has those of a repetition: at most 8 KiB, or
`is_truncated`. After an attempt that may have been applied, the node repeats the request for up to 10 s, also after `Overloaded`. It then answers 503.

Rejected options:

- Reserve the result's memory on arrival. That is over 4 MiB for each write with RETURNING. A volume's half of the default budget would then admit about 70
  writes at once, and reports would starve them.
- Charge the result beyond the budget. A volume admits at least 256 writes, whose results could take 1 GiB.

**Cost.** Under memory pressure, a first response can lack its rows. In 0.4.0, the documented repetition after a 429 lacked them too.

**Test.** `remote/overloaded_response_follows_commit`.
