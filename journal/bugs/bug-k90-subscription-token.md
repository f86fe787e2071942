# K90: a subscription outlives its token

Status: fixed

Found by a model tester of the node's front end. It continued after the expiry, and after `keys remove-issuer`.

**Cause.** Only the revocation was checked again, and a client that did not read stopped that too.

**Fix.** A running request verifies its token every second. An expiry ends only subscriptions, since other requests end
by themselves.

**Cost.** None known.

**Tests.** `security/subscription_outlives_token`.
