"""Sending HTTP requests, and serving them."""

from __future__ import annotations

import contextlib
import http.client
import json
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable, Container
from http.client import HTTPException, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Answer = tuple[int, Any]
# Silence, and a refusal that may pass.
UNCLEAR = (0, 503)
JSON = {"Content-Type": "application/json"}
CLOSE = {"Connection": "close"}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send(
    method: str, address: str, path: str, body: Any = ..., *, timeout: float,
    token: str | None = None, headers: dict[str, str] | None = None, tls: ssl.SSLContext | None = None,
) -> http.client.HTTPConnection:
    """Sends a request on a new connection, and gives that. A body of `...` is left out, bytes go as they are, and all else as JSON."""
    scheme, _, host = address.rpartition("://")
    is_secure = tls or scheme == "https"
    # Looked up at each call, since storage/renewal_lost_on_full_disk.py replaces the class.
    connection = http.client.HTTPSConnection(host, timeout=timeout, context=tls) if is_secure else http.client.HTTPConnection(host, timeout=timeout)
    data = None if body is ... else body if isinstance(body, bytes) else json.dumps(body).encode()
    connection.request(method, path, data, {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})})
    return connection


def optional(body: Any) -> Any:
    """For callers that mean no body by `None`, and never `null`."""
    return ... if body is None else body


def read_json(response: HTTPResponse) -> Answer:
    return response.status, json.loads(response.read() or "null")


def read_any(response: HTTPResponse) -> Answer:
    """The body as JSON if it is that, or else as text."""
    text = response.read().decode()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def ask(*request: Any, read: Callable[[HTTPResponse], Answer] = read_any, **options: Any) -> Answer:
    """Takes the arguments of `send`. Gives the status and the body, or 0 and the error if no answer comes."""
    try:
        with contextlib.closing(send(*request, **options)) as connection:
            return read(connection.getresponse())
    except (OSError, HTTPException) as error:
        return 0, repr(error)


def insist(once: Callable[[], Answer], seconds: float, unclear: Container[int] = UNCLEAR, pause: float = 0.1) -> Answer:
    """The first clear answer, or the last answer."""
    deadline = time.monotonic() + seconds
    while (answer := once())[0] in unclear and time.monotonic() < deadline:
        time.sleep(pause)
    return answer


def listen(answer: Callable[[BaseHTTPRequestHandler, bytes], tuple[int, bytes]], port: int = 0) -> str:
    """Serves `answer(request, body)`, which gives a status and a body. Returns the URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            status, data = answer(self, self.rfile.read(int(self.headers.get("content-length", 0))))
            with contextlib.suppress(OSError):
                self.send_response(status)
                self.send_header("content-length", str(len(data)))
                self.end_headers()
                self.wfile.write(data)

        do_GET = do_PUT = do_DELETE = do_POST

        def log_message(self, *_: Any) -> None:
            pass

    ThreadingHTTPServer.request_queue_size = 512
    server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
