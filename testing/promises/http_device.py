"""A program without a replica, which uses the HTTP API."""

import contextlib
import http.client
import json
import socket
import ssl
import time
import tomllib
import uuid
from dataclasses import asdict

from common import Event, Row, build_parameters, encode_rows
from workload import DeviceConfig, Workload, Write

SERVER_NAME = "lazypage"
RETRYABLE_STATUSES = (429, 503)


def decode_rows(response: Event) -> list[Row]:
    return [
        tuple(bytes.fromhex(value["hex"]) if isinstance(value, dict) else value for value in row)
        for row in response["rows"]
    ]


class HttpDevice(Workload):
    """Repeats each request on a random node until it has a final response."""

    def __init__(self, config: DeviceConfig) -> None:
        super().__init__(config)
        self.settings = tomllib.loads(config.get_client_config().read_text())
        self.tls_context = ssl.create_default_context(cadata=self.settings["ca"])
        self.read_token: str | None = None

    def post_script(self, endpoint: str, script: Event) -> Event:
        path = f"/v1/volumes/{self.config.volume}/{endpoint}"
        headers = {"Authorization": f"Bearer {self.settings['token']}"}
        while True:
            host, _, port = self.random.choice(self.settings["endpoints"]).rpartition(":")
            with (
                contextlib.suppress(OSError, http.client.HTTPException),
                contextlib.closing(http.client.HTTPConnection(SERVER_NAME)) as connection,
            ):
                stream = socket.create_connection((host, int(port)), self.random.choice([0.3, 3]))
                connection.sock = self.tls_context.wrap_socket(stream, server_hostname=SERVER_NAME)
                connection.request("POST", path, json.dumps(script), headers)
                response = connection.getresponse()
                body: Event = json.loads(response.read())
                if response.status not in RETRYABLE_STATUSES:
                    return body
            time.sleep(0.1)

    def run_query(self, sql: str) -> list[Row]:
        start_time = time.monotonic()
        response = self.post_script("query", {"statements": [sql]})
        if "error" in response:
            raise RuntimeError(f"the query {sql} has failed: {response}")
        rows, self.read_token = decode_rows(response), response["read_token"]
        fields = {"start": start_time, "lsn": response["lsn"]}
        # The checker requires an `info` event to include every commit that was reported before it.
        self.recorder.record_event("info", **fields)
        fields |= {"sql": sql, "rows": encode_rows(rows), "included_write_count": 0}
        self.recorder.record_event("read", **fields)
        return rows

    def run_write(self, write: Write, **options: object) -> None:
        statements = []
        for statement in write.statements:
            blobs = build_parameters(statement, write.operation_id)
            parameters = [{"hex": blob.hex()} for blob in blobs]
            statements.append({"sql": statement["sql"], "parameters": parameters})
        script = {"statements": statements, "transaction_id": str(uuid.uuid4()), **options}
        self.recorder.record_event("write_invoke", **asdict(write), mode="http", retry=False)
        for _ in range(self.random.choice([1, 1, 2])):
            with self.recorder.record_call("write", operation=write.operation_id) as event:
                response = self.post_script("execute", script)
                for name in ("status", "lsn", "transaction_id", "error", "message"):
                    if name in response:
                        event[name] = response[name]
                if "rows" in response and not response.get("is_truncated"):
                    event["rows"] = encode_rows(decode_rows(response))

    def run_writer(self) -> None:
        while True:
            self.sleep_randomly()
            choice = self.random.random()
            if choice < 0.3:
                self.run_query(self.generate_query())
            elif choice < 0.7:
                self.run_write(self.generate_blind_write())
            else:
                write = self.generate_read_modify_write(self.run_query)
                self.sleep_randomly()
                self.run_write(write, based_on=self.read_token)
