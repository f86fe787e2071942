# K365: a browser call fails if each reply takes over a third of `timeoutMs`

Status: fixed

Found by a model tester of the clients. With replies after 11 s and a timeout of 30 s, every sync got `Unavailable`.

**Cause.** To fail over, the transport aborted each request after a third of the timeout.

**Fix.** That request now stays open beside the next one, and the first to have a frame supplies the reply.

**Cost.** A call can have three open requests. With six open in all, a slow one is still aborted, because the next might get no HTTP/1.1 connection.

**Test.** `browser/browser_slow_reply_fails_call`.
