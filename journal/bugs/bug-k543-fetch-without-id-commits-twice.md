# K543: one `fetch` without `transaction_id` commits twice

Status: fixed

An independent review of the defaults found it. After a reset of a reused connection, Chromium sent the POST again by itself. The call returned 200, and the
stock fell from 10 to 8.

**Cause.** The node chose a random id for each arrival.

**Fix.** `/execute` answers 400 to a script that can write and has no `transaction_id`. Deriving the id from the body was rejected, because two equal
increments are two writes.

**Cost.** A program that sent no id must add one. The libraries have always sent one.

**Tests.** `remote/single_fetch_commits_twice`, and `remote/http_api_follows_its_reference`.
