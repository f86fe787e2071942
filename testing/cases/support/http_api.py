"""A client of the HTTP API, as any program would write it."""

import dataclasses
import http.client
import json
import os
import socket
import ssl
import tomllib
import urllib.parse
import uuid
from pathlib import Path
from typing import Any

SERVER_NAME = "lazypage"


@dataclasses.dataclass
class Response:
    status: int
    body: Any
    headers: http.client.HTTPMessage = dataclasses.field(repr=False)


class HttpClient:
    """One connection to the node at `node_index` of the cluster in $LAZYPAGE_CONFIG."""

    def __init__(self, node_index: int = 0, token: str | None = None, timeout: float = 60) -> None:
        path = Path(os.environ["LAZYPAGE_CONFIG"])
        config = tomllib.loads(path.read_text())
        host, _, port = config["endpoints"][node_index].rpartition(":")
        self.token = config["token"] if token is None else token
        self.address, self.timeout = (host, int(port)), timeout
        self.context = ssl.create_default_context(cadata=config["ca"])
        self.connection: http.client.HTTPConnection | None = None

    def send_request(self, method: str, path: str, body: bytes) -> Response:
        """Raises OSError or HTTPException if no whole response arrives."""
        connection, self.connection = self.connection, None
        if connection is None:
            connection = http.client.HTTPConnection(SERVER_NAME)
            stream = socket.create_connection(self.address, self.timeout)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = self.context.wrap_socket(stream, server_hostname=SERVER_NAME)
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        result = Response(response.status, json.loads(response.read()), response.headers)
        if not response.will_close:
            self.connection = connection
        return result

    def post_script(self, volume: str, endpoint: str, *statements: Any, **fields: Any) -> Response:
        """A request to /execute gets a new `transaction_id`, unless `fields` has one."""
        if endpoint == "execute":
            fields.setdefault("transaction_id", str(uuid.uuid4()))
        path = f"/v1/volumes/{urllib.parse.quote(volume, safe='')}/{endpoint}"
        body = json.dumps({"statements": statements, **fields})
        return self.send_request("POST", path, body.encode())
