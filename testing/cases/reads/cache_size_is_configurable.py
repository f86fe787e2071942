"""Input: each interface scans a table of 8 MiB, with `cache_bytes` of 1 MiB and of 16 MiB.
Expected: only the larger cache keeps the table. A second connection cannot state another size.
Fault: the DB-API, SQLAlchemy and the extension have no such setting.
"""

import sqlalchemy

import lazypage
from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)
from support.connectors import call_function

TABLE_PAGE_COUNT = 2_000
SCAN = "SELECT sum(length(note)) FROM visit"
cluster = Cluster("--shards", 1)
volume = cluster.create_volume(build_visits(20_000))


def connect_dbapi(directory, cache_bytes):
    return lazypage.connect(volume, directory, cache_bytes=cache_bytes)


def connect_sqlalchemy(directory, cache_bytes):
    url = f"sqlite+lazypage:///{volume}?replica={directory}&cache_bytes={cache_bytes}"
    return sqlalchemy.create_engine(url).raw_connection().dbapi_connection


def connect_with_uri(directory, cache_bytes):
    return connect_extension(volume, directory, f"&cache_bytes={cache_bytes}")


def count_resident_pages(connection):
    if isinstance(connection, lazypage.Connection):
        return connection.replica.get_status().resident_page_count
    return call_function(connection, "lazypage_status()")["resident_page_count"]


for connect in (connect_dbapi, connect_sqlalchemy, connect_with_uri):
    for cache_bytes in (1 << 20, 16 << 20):
        name, directory = f"{connect.__name__}, {cache_bytes=}", cluster.create_path()
        connection = connect(directory, cache_bytes)
        assert connection.execute(SCAN).fetchall() == [(400 * 20_000,)]
        page_count = count_resident_pages(connection)
        is_expected = (
            page_count > TABLE_PAGE_COUNT
            if cache_bytes > 8 << 20
            else page_count <= cache_bytes // 4096
        )
        check_result(name, is_expected, page_count)
        if connect is not connect_sqlalchemy:
            connect(directory, cache_bytes).close()
            _, error = capture_error(connect, directory, 2 * cache_bytes)
            check_result(f"{name}: another size", error, error)
        connection.close()
exit_with_status()
