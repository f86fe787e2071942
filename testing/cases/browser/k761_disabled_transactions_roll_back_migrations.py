"""Input: Kysely's `Migrator` runs with `disableTransactions`. The first migration succeeds. The second violates a
deferred foreign key or an OR ROLLBACK constraint, or takes 4 s with a `write` token beside one other commit to a
row that it updates. The control violates a plain constraint.
Expected (OR4, docs/reference/orms.md): "A failure then keeps the earlier statements, as in SQLite." The first
migration stays recorded, and `results` names each migration's status, as in release 0.4.0.
Fault: all migrations share one hidden transaction. The first is rolled back, and `results` is missing.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
