# K567: browser tabs write with another user's token

Status: fixed

An independent review of the defaults found it, with two users of one browser profile. A revoked user's queued DELETE committed under the second user's name.
A tab with a `read` token deleted rows once the second user's tab had opened.

**Cause.** A replica was identified by its volume and name alone, and all tabs adopted the newest token.

**Fix.** A token's *principal* is its device, access level and table lists. Tabs exchange tokens only if they have had a common principal, and the owner refuses
the calls of other tabs. The file `outbox-principal` records the principal. A tab of another one gets `ReplicaLocked` while the outbox or the write log has a write.
`setToken` may change the rights of a device, but not the device.

**Rejected.**

- A separate replica for each device. `token create` chooses a random name by default, so each new token would silently abandon the earlier outbox.
- Refusing other rights in `setToken` too. A user whose role has changed could then never upload.
- Allowing another device in `setToken`. A `refreshToken` that uses a cookie returns the token of whoever has signed in last.

**Cost.** A user's tokens need one device name. A replica of release 0.4.0 has no record, and belongs to its next user.

**Tests.** `security/browser_uploads_write_with_token_of_next_user`, and `bindings/browser/tests/users.test.js`.
