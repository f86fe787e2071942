# K141: a connection without an HTTP/2 preface stays open

Status: fixed

Found by a model tester of the node's front end. It was still open after 100 s.

**Cause.** The keep-alive starts only after the preface.

**Fix.** A connection without a request is closed after 80 s.

**Cost.** None known.

**Tests.** `transport/silent_http2_connection_stays_open`.
