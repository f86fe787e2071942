"""Input: a SQLAlchemy session loads a part with stock 10. Another device takes 5, and another pooled
connection runs a query, which syncs the shared replica. The session runs its first query again,
subtracts 1 from the object's stock and commits. Requires sqlalchemy~=2.1.
Expected: (C21, P8.1, P8.3) ConflictError, as without the repeated query, or a stock of 4.
bb9feb3: the commit stores 9 and overwrites a value that the application never saw. The ORM keeps the
loaded attributes when a query is repeated, while the DB-API replaces the recorded result. That
replacement is a documented limit of C18; its effect on the ORM is not documented.
"""

import sqlalchemy
from sqlalchemy import orm

from support import Cluster, check_result, exit_with_status


class Part(orm.declarative_base()):
    __tablename__ = "part"
    id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
    stock = sqlalchemy.Column(sqlalchemy.Integer)


SETUP_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, stock); INSERT INTO part VALUES (1, 10)"
PART_QUERY = sqlalchemy.select(Part).where(Part.id == 1)

cluster = Cluster()
for name, repeats_query in [("control: one query", False), ("repeated query", True)]:
    volume, is_refused = cluster.create_volume(SETUP_SQL), False
    engine = sqlalchemy.create_engine(
        f"sqlite+lazypage:///{volume}?replica={cluster.create_path()}"
    )
    with orm.Session(engine) as session:
        part = session.scalar(PART_QUERY)
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("UPDATE part SET stock = stock - 5")
        with engine.connect() as other_connection:
            other_connection.execute(sqlalchemy.text("SELECT 1"))
        try:
            part = session.scalar(PART_QUERY) if repeats_query else part
            part.stock -= 1
            session.commit()
        except sqlalchemy.exc.DBAPIError:
            is_refused = True
    [(stock,)] = cluster.read_committed_rows(volume, "SELECT stock FROM part")
    check_result(name, stock == (5 if is_refused else 4), f"is_refused {is_refused}, stock {stock}")
exit_with_status()
