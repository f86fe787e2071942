# K204: an R*Tree assignment of equal values is not compared

Status: fixed

Found by a model tester of the core. It committed although the row was deleted or moved.

**Cause.** Only rows whose values differed were reported.

**Fix.** Rows that `xUpdate` names are reported too. A write that 0.2.0 recorded keeps the old rule
(`Expectation::layout`).

**Cost.** None known.

**Tests.** `writes/rtree_assignment_of_same_value_is_not_compared`.
