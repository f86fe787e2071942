"""Input: a device sends a write of 12 KB over HTTPS, on an uplink of 800 bytes/s.
Expected: (R1, R2) it commits, since the upload makes progress all the time.
Fault: the node sends nothing during an upload, so the device takes the connection for dead after
about 12 s, and starts again.
"""

import asyncio
import contextlib
import os
import time

from support import Cluster, Flow, Relay, check_result, describe_exit, exit_with_status

SEGMENT_BYTES = 500


class SegmentRelay(Relay):
    """Delivers TCP data in segments, as a link does."""

    async def copy_stream(
        self, direction: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, flow: Flow
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(SEGMENT_BYTES):
                if direction == "up":
                    await asyncio.sleep(self.reserve_link(direction, len(data)))
                writer.write(data)
                await writer.drain()
        writer.close()


cluster = Cluster()
relay = SegmentRelay(cluster)
volume = cluster.create_volume("CREATE TABLE photo(content)")
flags = ("--config", relay.write_config("https"), "--mode=script", "--timeout=200s")
for name, bytes_per_second in (("control: 20,000 bytes/s", 20_000), ("800 bytes/s", 800)):
    relay.bytes_per_second, start_time = bytes_per_second, time.monotonic()
    sql = f"INSERT INTO photo VALUES (x'{os.urandom(12_000).hex()}')"
    result = cluster.run_sql(volume, cluster.create_path(), sql, *flags)
    actual = f"{describe_exit(result)} after {time.monotonic() - start_time:.0f} s"
    check_result(name, result.returncode == 0, actual)
exit_with_status()
