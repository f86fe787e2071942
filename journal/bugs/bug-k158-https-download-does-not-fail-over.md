# K158: an HTTPS download does not fail over

Status: fixed

Found by a model tester of the node's front end. A download over HTTPS from a silent node failed after 30 s, and so did
an upload whose connection was dropped silently.

**Cause.** A bulk call is not hedged, and only QUIC detected silence before the call's timeout.

**Fix.** Every wait for an HTTPS reply fails once its connection has received nothing for 10 s, plus the time that its
unanswered requests take at 64 kbit/s. The connection then leaves the pool, and the call or its retry goes elsewhere.
The cost: an outage of 10 to 30 s now repeats a request that TCP would have continued. A request above about 160 KB
still reaches the default timeout first.

**Uploads, in release 0.4.0.** Since K347, a node reports an upload's progress every 250 ms. The allowance for 64 kbit/s is
therefore deleted, and an upload of any size leaves a silent connection after 10 s.

**Tests.** `transport/https_download_lacks_failover`, `transport/https_upload_lacks_failover`, `bulk_https_upload_leaves_a_silent_connection` and `only_a_silent_connection_times_out`.
