# K217: a restore stops if `admin` was revoked

Status: fixed

Found by a model tester of the operator's tools. `restore-volumes` imported nothing.

**Cause.** `cluster init` names its token `admin`, and a device cannot revoke itself.

**Fix.** The script then creates a token with another name.

**Tests.** `operator/restore_stops_at_revoked_administrator`.
