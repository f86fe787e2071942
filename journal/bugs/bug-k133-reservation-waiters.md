# K133: waiters for a reservation hang after a change of leader

Status: fixed

Found by a model tester of consensus. Calls waited for their whole timeout on a healthy cluster.

**Cause.** A failed sequencer answered only the waiters for applied entries.

**Fix.** It fails all waiters and refuses new tickets. A sequencer also fails when its term ends.

**Cost.** None known.

**Tests.** `replication/reservation_waiters_hang_after_leader_change`,
`failure_answers_the_waiters_of_tickets_and_refuses_new_ones`.
