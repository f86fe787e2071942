# K484: a page that a small `strict` write allocates is not kept on the device

Status: open. No data is lost, and no fix was attempted.

After 2,860 online `strict` commits on a downloaded volume, an offline read failed with `NotResident` on a page that one of those commits had allocated.
It was seen once, in a benchmark, and has no case.

`cache_staged_pages` keeps the pages of a large write, and could keep these too ([device-opening.md](../decisions/device-opening.md)).
