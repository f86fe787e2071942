# K66: a read is checked in the server's time zone

Status: fixed

Found by a model tester of `checked` and `script` writes. Two devices booked the same local date.

**Cause.** A token had only the offsets that its query had used, and the node took any other from its own zone.

**Fix.** Such a lookup uses the script's zone, which now has all transitions if a query of its token or one of its views
names a modifier. Without an offset there, the write conflicts.

**Cost.** About 1 KB in such a write, in a zone with daylight saving time.

**Tests.** `writes/read_token_checked_in_server_time_zone`, `writes/distant_date_is_checked_in_server_time_zone`,
`read_token_is_never_checked_in_the_time_zone_of_the_server`.

**Remaining cost.** If the modifier comes from a column and the query meets its first such row on the server, the write
conflicts although its read may be unchanged.
