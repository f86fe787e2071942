# K135: interrupted scripts use up a volume's upload slots

Status: fixed

Found by a model tester of the storage layer. After 64 interruptions no large write committed.

**Cause.** Each execution staged its pages under a new id.

**Fix.** All use one id, since only the owner of the turn stages. The sealed pages are verified against the execution's
digest.

**Cost.** None known.

**Tests.** `storage/interrupted_large_script_exhausts_upload_slots`.
