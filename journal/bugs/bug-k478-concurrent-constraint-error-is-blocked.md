# K478: a constraint error beside a refused write is reported as `Blocked`

Status: open

A table has a unique column that holds "a". One Node.js replica inserts "a", "b", "b" and "c" concurrently through Drizzle. In 17 of 182 runs the second "b"
failed with `Blocked`, naming the refused "a", instead of `SqlError`. Nothing is applied. With the "a" awaited first, 223 of 223 runs gave `SqlError`.

The probable cause, which is not confirmed: `require_failed_entries` makes a write that fails on the device depend on pending writes by table, not by row.

The `statements` scenario of `bindings/node/tests/orm-scenarios.js` awaits the "a" first. A fix should make all four inserts concurrent there.
