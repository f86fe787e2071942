# K132: a reserved migration deadlocks with long scripts

Status: fixed

Found by a model tester of the node's front end. Nothing advanced until the scripts timed out.

**Cause.** The scripts kept the volume's workers while the reservation withheld their turns, and its holder needed one.

**Fix.** A script that a reservation delays returns its worker. If it must run again, it gives its turn back before it
waits for another.

**Cost.** None known.

**Tests.** `sandbox/reservation_waits_for_workers`.
