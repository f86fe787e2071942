# K644: the HTTP API refuses numbers from 2^63 to 2^64

Status: fixed

**Found by** a review of the contracts of the dependencies, by reading.

**How it showed.** A JavaScript caller's parameter `1e19` got status 400, while `1e20` was accepted.

**Cause.** `JSON.stringify` prints `1e19` without an exponent, and serde_json parses that as a `u64`. `parse_value` accepted only an `i64` or an `f64`.

**Fix.** Such a number becomes a real, as a literal does in SQLite.

**Test.** `integers_above_the_signed_range_are_reals`. `names_the_mistake_in_a_script` asserted the refusal, and now uses an array as its invalid parameter.
