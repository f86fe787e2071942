# K563: SQLAlchemy's own `floor` makes `checked` writes fail

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** `column // 8`, or a write to a table whose generated column calls `floor`, failed in `checked` mode with
"floor is defined by the application".

**Cause.** The dialect inherited `on_connect` from pysqlite, which replaces `floor` by `math.floor`. In `strict` mode that
function stored 1 where other devices store 1.0, and failed on NULL.

**Fix.** The dialect removes that function after pysqlite has registered it.

**Cost.** `floor` of a REAL now returns a REAL under SQLAlchemy, as in SQLite.

**Test.** `python/sqlalchemy_floor_refuses_checked_write`.
