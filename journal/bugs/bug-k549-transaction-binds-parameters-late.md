# K549: a transaction reads a statement's parameters after the call has returned

Status: fixed

An independent test of the npm package found it. Three inserts from one buffer all stored its last content.

**Cause.** The statement was encoded only after the earlier ones had finished.

**Fix.** It is encoded in the call, at no further cost.

**Test.** `browser/transaction_binds_parameters_late`.
