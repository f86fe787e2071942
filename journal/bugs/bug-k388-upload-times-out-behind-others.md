# K388: an import on a slow link with packet loss fails on a healthy cluster

Status: fixed

Found by a model tester of the operator's tools: "the request was not received whole", on a link of 2 Mbit/s (R1, O19).

**Cause.** A client sends its QUIC streams one after another, so a retransmission at the end of one chunk waits for all others. The node
abandoned that stream after 60 s, although the connection made progress.

**Fix.** The timeout restarts if the connection's streams have delivered 64 KiB during it. The same holds for HTTP/3.

**Cost.** Such a chunk stays in the node's memory for longer.

**Test.** `import_export/import_fails_on_slow_lossy_link`.
