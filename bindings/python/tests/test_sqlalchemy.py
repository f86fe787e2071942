"""SQLAlchemy's ORM and Alembic's batch migration."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

import pytest
import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm

import lazypage

CreateVolume = Callable[[str], str]


class Base(orm.DeclarativeBase):
    pass


class Job(Base):
    __tablename__ = "job"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    title: orm.Mapped[str] = orm.mapped_column(unique=True)
    due_at: orm.Mapped[datetime | None]
    notes: orm.Mapped[list["Note"]] = orm.relationship(passive_deletes="all")


class Note(Base):
    __tablename__ = "note"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    job_id: orm.Mapped[int] = orm.mapped_column(sa.ForeignKey("job.id", ondelete="CASCADE"))
    body: orm.Mapped[str]


def create_url_engine(volume: str, mode: str, directory: str = "a") -> sa.Engine:
    return sa.create_engine(f"sqlite+lazypage:///{volume}?replica={directory}&mode={mode}")


def create_module_engine(volume: str, mode: Any) -> sa.Engine:
    return sa.create_engine(
        "sqlite://", module=lazypage, creator=lambda: lazypage.connect(volume, "a", mode=mode)
    )


def add_jobs(engine: sa.Engine) -> None:
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session, session.begin():
        for title in ("pump", "valve"):
            notes = [Note(body=f"{title} {index}") for index in range(2)]
            session.add(Job(title=title, due_at=datetime(2027, 1, 2, 3, 4), notes=notes))


@pytest.mark.parametrize("create_engine", [create_url_engine, create_module_engine])
@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_the_orm_writes_reads_and_rolls_back(
    create_volume: CreateVolume,
    read_committed_rows: Callable[[str, str], list[Any]],
    create_engine: Callable[[str, str], sa.Engine],
    mode: str,
) -> None:
    volume = create_volume("")
    add_jobs(engine := create_engine(volume, mode))
    with orm.Session(engine) as session:
        job = session.scalars(sa.select(Job).where(Job.title == "pump")).one()
        assert (job.due_at, len(job.notes)) == (datetime(2027, 1, 2, 3, 4), 2)
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add(Job(title="valve"))
        session.delete(job)
        session.commit()
        assert session.scalars(sa.select(Job.title).where(Job.title.regexp_match("^v"))).all()
    sql = "SELECT title, body FROM note LEFT JOIN job ON job.id = job_id ORDER BY body"
    assert read_committed_rows(volume, sql) == [("valve", "valve 0"), ("valve", "valve 1")]
    assert sa.inspect(engine).get_foreign_keys("note")[0]["referred_table"] == "job"


@pytest.mark.parametrize("expire_on_commit", [True, False])
def test_objects_of_a_sequential_table_have_their_numbers_after_the_commit(
    create_volume: CreateVolume,
    read_committed_rows: Callable[[str, str], list[Any]],
    expire_on_commit: bool,
) -> None:
    volume = create_volume("CREATE TABLE lazypage_sequential_table AS SELECT 'job' AS name")
    Base.metadata.create_all(engine := create_url_engine(volume, "checked"))
    with orm.Session(engine, expire_on_commit=expire_on_commit) as session:
        session.add_all(jobs := [Job(title=str(index)) for index in range(20)])
        with session.begin_nested():
            session.add(last_job := Job(title="last"))
        with create_url_engine(volume, "strict", "b").begin() as rival:
            rival.execute(sa.insert(Job).values(title="rival"))
        session.commit()
        assert session.get(Job, 22) is last_job
        expected = [(job.id, job.title) for job in [*jobs, last_job]]
        last_job.notes.append(Note(body="note"))
        session.commit()
    assert read_committed_rows(volume, "SELECT id, title FROM job WHERE id > 1") == expected
    assert read_committed_rows(volume, "SELECT job_id FROM note") == [(22,)]


def test_a_pool_shares_the_replica_and_another_engine_sees_its_commits(
    create_volume: CreateVolume,
) -> None:
    volume = create_volume("")
    add_jobs(engine := create_url_engine(volume, "strict"))
    other_engine = create_url_engine(volume, "strict", "b")
    other_engine.connect().close()

    def insert_job(index: int) -> None:
        with engine.begin() as connection:
            connection.execute(sa.insert(Job).values(title=str(index)))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(insert_job, range(20)))
    with other_engine.connect() as connection:
        assert connection.scalar(sa.select(sa.func.count(Job.id))) == 22


@pytest.mark.parametrize("pragma", ["PRAGMA foreign_keys = OFF", None])
@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_a_batch_migration_keeps_the_child_rows(
    create_volume: CreateVolume,
    read_committed_rows: Callable[[str, str], list[Any]],
    mode: str,
    pragma: str | None,
) -> None:
    volume = create_volume("")
    add_jobs(engine := create_url_engine(volume, mode))
    with engine.begin() as connection:
        operations = Operations(MigrationContext.configure(connection))
        operations.create_table("version", sa.Column("number", sa.Text))
        if pragma:
            operations.execute(pragma)
        with operations.batch_alter_table("job", recreate="always") as batch:
            batch.alter_column("title", new_column_name="name")
            batch.drop_column("due_at")
    sql = "SELECT name, count(*) FROM job JOIN note ON job.id = job_id GROUP BY name"
    assert read_committed_rows(volume, sql) == [("pump", 2), ("valve", 2)]


@pytest.mark.parametrize("create_engine", [create_url_engine, create_module_engine])
@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_a_repeated_query_does_not_hide_a_change_of_a_loaded_object(
    create_volume: CreateVolume, create_engine: Callable[[str, str], sa.Engine], mode: str
) -> None:
    add_jobs(engine := create_engine(volume := create_volume(""), mode))
    query = sa.select(Job).order_by(Job.id).limit(1)
    with orm.Session(engine) as session:
        job = session.scalars(query).one()
        with lazypage.connect(volume, "a") as rival:
            rival.execute("UPDATE job SET title = 'theirs' WHERE id = ?", [job.id])
        assert session.scalars(query).one().title == "pump"
        job.title += " repaired"
        with pytest.raises(sa.exc.DBAPIError) as failure:
            session.commit()
    assert isinstance(failure.value.orig, lazypage.ConflictError)


@pytest.mark.parametrize("create_engine", [create_url_engine, create_module_engine])
def test_a_rollback_includes_a_released_savepoint(
    create_volume: CreateVolume, create_engine: Callable[[str, str], sa.Engine]
) -> None:
    add_jobs(engine := create_engine(create_volume(""), "strict"))
    with orm.Session(engine) as session:
        with session.begin_nested():
            session.add(Job(title="roof"))
        session.rollback()
        assert session.scalar(sa.select(sa.func.count(Job.id))) == 2
