# K625: a SQL worker's crash finally refuses a valid write

Status: fixed

**Found by** an independent test of the servers, on release 0.4.0.

**How it showed.** After SIGABRT, the write got `LimitExceeded`, and its dependent was refused too.

**Cause.** The node took every SIGABRT or SIGSEGV for the memory limit.

**Fix.** The heap limit and a failed allocation have exit codes of their own. A failed allocation leaves the write undecided. After any other crash, the script runs once more in a new process, and only a second crash refuses it.

**Rejected.** Never refusing after a crash: a script that overflows the stack would block its outbox for ever.

**Cost.** Such a script runs twice.

**Test.** `sandbox/worker_fault_refuses_valid_write`.
