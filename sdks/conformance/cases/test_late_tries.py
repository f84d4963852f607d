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

import httpx
import pytest

from harness.app import App
from harness.programs import PATIENCE_SECONDS, Client, ClientError
from harness.scripts import SIGNAL
from harness.waiting import eventually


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


def send_as_operator(app: App, request: str, aim: str) -> httpx.Response:
    method, path = request.split()
    headers = {"Authorization": f"Bearer {app.cluster.listed['token']}", "Tidewater-Aim": aim}

    def send() -> httpx.Response:
        url, body = app.cluster.listed["ingress"][0] + path, "refused" if method == "PUT" else None
        return httpx.request(method, url, headers=headers, json=body, timeout=PATIENCE_SECONDS, trust_env=False)

    return eventually(send, lambda it: it.status_code != 503)


@pytest.mark.parametrize("order", ["POST kill", "POST kill?abandon=true", "POST cancel", "PUT signals/note/late"])
def test_nor_does_a_copy_of_an_operators_order(app: App, key: str, order: str) -> None:
    request = order.replace(" ", f" /v1/runs/flows/script/{key}/")
    assert send_as_operator(app, request, "none").status_code == 404

    run = app.start(SIGNAL, id=key).waiting_for()
    assert send_as_operator(app, request, "none").status_code == 428
    run.signal("wanted")
    assert run.output() == "wanted"


def test_the_command_fetches_the_aim_of_a_kill(app: App) -> None:
    run = app.start(SIGNAL).waiting_for()
    app.cluster.command("workflows", "kill", "flows/script", run.id, "--abandon")
    assert run.ended().state == "failed"
