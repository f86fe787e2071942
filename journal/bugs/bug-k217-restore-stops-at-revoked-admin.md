# K217: a restore stops if `admin` was revoked

Status: fixed

Found by a model tester of the operator's tools. `restore-volumes` imported nothing.

**Cause.** `cluster init` names its token `admin`, and a device cannot revoke itself.

**Fix.** The script then creates a token with another name.

**Tests.** `security/restore_stops_at_revoked_administrator`.

**Independent check.** A model tester showed that the fix replaced a valid token
(`security/restore_replaces_valid_token`). The script now creates one only after the revocation has failed.
