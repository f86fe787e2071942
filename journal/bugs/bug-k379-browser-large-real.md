# K379: the browser refuses a number from 2^63 to 2^64

Status: fixed

Found by a model tester of the clients. A tab read the REAL 1e19, and passing it as a parameter failed with `InvalidArgument`.

**Cause.** `JSON.stringify` prints such a number without an exponent, so it was parsed as an unsigned integer.

**Fix.** The browser binding converts it to a REAL, in every request. A `bigint` beyond 64 signed bits is still refused.

**Cost.** None.

**Tests.** `browser/browser_refuses_large_real`.
