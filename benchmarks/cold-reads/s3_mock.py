"""An in-memory S3 bucket on loopback, with request counters, a reply delay and 1,000-key listings.

Usage: s3_mock.py PORT
`GET /control?delay_ms=N` sets the delay. `GET /control` returns the counters as JSON.
"""

import asyncio
import bisect
import collections
import json
import sys
import urllib.parse
from typing import Any

MAX_KEYS_PER_LISTING = 1000
OBJECT_HEADERS = 'ETag: "0"\r\nLast-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\n'
Reply = tuple[int, bytes | memoryview, str]
objects: dict[str, bytes] = {}
sorted_keys: list[str] = []
counters: collections.Counter[str] = collections.Counter()
settings = {"delay_s": 0.0}


def count_request(operation: str, key: str, byte_count: int = 0) -> None:
    for name in (operation, f"{operation}:{[*key.split('/'), ''][1]}"):
        counters[name] += 1
        counters[f"{name}:bytes"] += byte_count


def count_object(key: str, sign: int) -> None:
    for name in ("stored", f"stored:{key.split('/')[1]}"):
        counters[name] += sign
        counters[f"{name}:bytes"] += sign * len(objects[key])


def list_objects(query: dict[str, str]) -> Reply:
    prefix = query.get("prefix", "")
    previous_key = query.get("continuation-token") or query.get("start-after", "")
    start = max(bisect.bisect_left(sorted_keys, prefix), bisect.bisect(sorted_keys, previous_key))
    candidates = sorted_keys[start : start + MAX_KEYS_PER_LISTING + 1]
    keys = candidates[: bisect.bisect_left(candidates, prefix + "\x7f")]
    text = "".join(
        f"<Contents><Key>{key}</Key><Size>{len(objects[key])}</Size>"
        "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        for key in keys[:MAX_KEYS_PER_LISTING]
    )
    if len(keys) > MAX_KEYS_PER_LISTING:
        text += f"<NextContinuationToken>{keys[-2]}</NextContinuationToken>"
    count_request("list", prefix)
    return 200, f"<ListBucketResult>{text}</ListBucketResult>".encode(), ""


def build_reply(method: str, target: str, headers: dict[str, str], body: bytes) -> Reply:
    path, _, query_text = target.partition("?")
    key = urllib.parse.unquote(path).removeprefix("/bucket/")
    query = dict(urllib.parse.parse_qsl(query_text))
    if path == "/control":
        if "delay_ms" in query:
            settings["delay_s"] = float(query["delay_ms"]) / 1000
        return 200, json.dumps(counters).encode(), ""
    if "list-type" in query:
        return list_objects(query)
    if method == "PUT":
        count_request("put", key, len(body))
        if key not in objects:
            bisect.insort(sorted_keys, key)
        elif "if-none-match" in headers:
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>", ""
        else:
            count_object(key, -1)
        objects[key] = body
        count_object(key, 1)
        return 200, b"", OBJECT_HEADERS
    if method == "DELETE":
        count_request("delete", key)
        if key in objects:
            count_object(key, -1)
            del objects[key], sorted_keys[bisect.bisect_left(sorted_keys, key)]
        return 204, b"", ""
    if key not in objects:
        count_request("get", key)
        return 404, b"<Error><Code>NoSuchKey</Code></Error>", ""
    content = memoryview(objects[key])
    if "range" not in headers:
        count_request("get", key, len(content) * (method == "GET"))
        return 200, content, OBJECT_HEADERS
    first_text, last_text = headers["range"].removeprefix("bytes=").split("-")
    first, last = int(first_text), min(int(last_text or len(content)), len(content) - 1)
    count_request("get", key, last + 1 - first)
    content_range = f"Content-Range: bytes {first}-{last}/{len(content)}\r\n"
    return 206, content[first : last + 1], OBJECT_HEADERS + content_range


class Connection(asyncio.Protocol):
    request: Any

    def connection_made(self, transport: Any) -> None:
        self.transport, self.buffer, self.request = transport, bytearray(), None

    def data_received(self, data: bytes) -> None:
        self.buffer += data
        if not self.request:
            if (end := self.buffer.find(b"\r\n\r\n")) < 0:
                return
            request_line, *lines = self.buffer[:end].decode().split("\r\n")
            fields = (line.partition(":") for line in lines)
            headers = {name.lower(): value.strip() for name, _, value in fields}
            self.request = (*request_line.split()[:2], headers)
            del self.buffer[: end + 4]
        method, target, headers = self.request
        if len(self.buffer) >= int(headers.get("content-length", 0)):
            reply = build_reply(method, target, headers, bytes(self.buffer))
            self.buffer, self.request = bytearray(), None
            loop = asyncio.get_running_loop()
            loop.call_later(settings["delay_s"], self.send_reply, method, *reply)

    def send_reply(
        self, method: str, status: int, content: bytes | memoryview, headers: str
    ) -> None:
        if not self.transport.is_closing():
            head = f"HTTP/1.1 {status} X\r\nContent-Length: {len(content)}\r\n{headers}\r\n"
            self.transport.write(head.encode() + (b"" if method == "HEAD" else content))


async def serve_bucket(port: int) -> None:
    loop = asyncio.get_running_loop()
    await (await loop.create_server(Connection, "127.0.0.1", port, backlog=4096)).serve_forever()


asyncio.run(serve_bucket(int(sys.argv[1])))
