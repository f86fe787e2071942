# K241: Converted writes that use the local time were refused

Status: fixed

**Found by:** A model tester of the operator's tools.

**How it showed.** Each write of 0.1.0 with `'localtime'` or `'utc'` was refused, also when forced.

**Cause.** That release stored no time zone, and the servers have none of their own.

**Fix.** Opening a replica gives each such script the device's zone.

**Test.** The case `upgrade/upgrade_refuses_local_time_scripts`.
