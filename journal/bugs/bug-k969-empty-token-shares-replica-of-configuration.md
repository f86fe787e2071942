# K969: `connect(token="")` gets the replica of the configuration's token

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** A server passed an empty string for a request without a token. If the process had that replica open or retained, the request read and committed with the configuration's rights.

**Cause.** The key of shared replicas treated an empty token as none, while the client uses it as given.

**Fix.** Only `None` selects the default token.

**Test.** `security/empty_token_shares_replica_of_configuration`.
