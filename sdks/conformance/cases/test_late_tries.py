"""A proxy keeps a copy of what a client has sent, and delivers it after the client has been refused."""

import contextlib
import json
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.app import App
from harness.programs import PATIENCE_SECONDS, Client, ClientError
from harness.scripts import SIGNAL


@contextlib.contextmanager
def proxy_to(ingress: tuple[str, int], copies: list[bytearray]) -> Iterator[str]:
    """Gives its URL, and keeps what each connection sends."""

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            copies.append(sent := bytearray())
            with socket.create_connection(ingress) as node, contextlib.suppress(OSError):
                while data := (source := select.select([self.request, node], [], [])[0][0]).recv(1 << 16):
                    sent += b"" if source is node else data
                    (self.request if source is node else node).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("order", [("signal", "late", "refused"), ("cancel",)], ids=lambda it: it[0])
def test_a_copy_of_an_order_that_found_no_run_does_not_act_on_a_later_run(
    app: App, key: str, tmp_path: Path, order: tuple[str, ...]
) -> None:
    url = urlsplit(app.cluster.listed["ingress"][0])
    ingress, copies = (url.hostname, url.port), []
    with proxy_to(ingress, copies) as proxy:
        (tmp_path / "cluster.json").write_text(json.dumps(app.cluster.listed | {"ingress": [proxy]}))
        client = Client(app.language, app.environment | {"TIDEWATER_CLUSTER": str(tmp_path)})
        with contextlib.closing(client), pytest.raises(ClientError, match="NotFound"):
            client.request(order[0], "flows/script", key, *order[1:])

    run = app.start(SIGNAL, id=key).waiting_for()
    with socket.create_connection(ingress, PATIENCE_SECONDS) as late:
        late.sendall(copies[0])
        answer = b""
        while b'"delivery"' not in answer and b'"detail"' not in answer:
            more = late.recv(1 << 16)
            assert more, "the copy got no answer"
            answer += more
    run.signal("wanted")
    assert run.output() == "wanted"
