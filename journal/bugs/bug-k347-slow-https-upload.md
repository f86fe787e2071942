# K347: a slow HTTPS upload never completes

Status: fixed

Found from a model tester's lead. On an uplink of 800 bytes/s, a write of 12 KB had not committed after 120 s (R1, R2).

**Cause.** A node sent nothing until it had the whole request. The client cannot see TCP's acknowledgements, and assumed
8 KB/s (K158). It took the connection for dead, and began again.

**Fix.** For a request with the header `lazypage-upload-progress`, the node sends a `Progress` frame for each 250 ms in
which the connection has received bytes. It counts them below TLS, since one record takes 20 s on that link. The write
now commits in 19 to 52 s.

**Cost.** One request header, which older nodes ignore. Browsers do not send it.

**Limit.** A call that waits for its outcome still returns after its timeout, with the write queued.

**Test.** `transport/slow_https_upload_never_completes`.
