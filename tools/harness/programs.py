"""Skylark's gateway, and what clients ask of Skylark and of `hello`."""

from __future__ import annotations

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .builds import program
from .processes import end
from .waiting import NotSetUp, need
from .world import ask, spawn

if TYPE_CHECKING:
    from .clusters import Cluster, OneHost


class Gateway:
    """The fake payment gateway, which is started at once."""

    URL, LOG = "http://127.0.0.1:6999", Path("gateway.jsonl")

    def __init__(self) -> None:
        self.start()

    def start(self) -> None:
        self.process = spawn("gateway", program("skylark"), "gateway", "--listen", self.URL.removeprefix("http://"), "--log", self.LOG)
        self.takes(0)

    def stop(self) -> None:
        end(self.process)

    def takes(self, milliseconds: int) -> None:
        faults = [{"fault": {"slow_ms": milliseconds}, "probability": 1}] if milliseconds else []
        need("the gateway to answer", lambda: ask("PUT", self.URL, "/faults", faults)[0] == 200)

    def calls(self) -> list[Any]:
        # The last line may be half written.
        return [json.loads(line) for line in self.LOG.read_text().split("\n")[:-1]]

    def charges(self, checkout: str | None = None) -> list[Any]:
        return [it for it in self.calls() if it["kind"] == "charge" and checkout in (None, it["checkout"])]

    def closed(self) -> set[str]:
        """The checkouts that failed as `payment_unresolved`."""
        return {it["checkout"] for it in self.calls() if it.get("answer") == "closed"}


class PlainGateway:
    """Approves every charge, and says no more of it than a gateway must."""

    def __init__(self) -> None:
        taken: list[Any] = []
        self.taken = taken

        class Route(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                if self.path == "/charges":
                    taken.append({"checkout": json.loads(body)["checkout"], "body": json.loads(body)})
                is_known = self.path == "/charges" or any(self.path == f"/charges/{it['checkout']}/resolve" for it in taken)
                answer = json.dumps({"status": "approved" if is_known else "closed"})
                self.wfile.write(f"HTTP/1.1 200 OK\r\ncontent-length: {len(answer)}\r\n\r\n{answer}".encode())

        host, port = Gateway.URL.removeprefix("http://").split(":")
        threading.Thread(target=ThreadingHTTPServer((host, int(port)), Route).serve_forever, daemon=True).start()

    def charges(self, checkout: str | None = None) -> list[Any]:
        return [it for it in self.taken if checkout in (None, it["checkout"])]


def order(who: str, **more: Any) -> dict[str, Any]:
    return {"traveler": who, "card": f"visa-{who}", "flight": "f", "seats": 1, **more}


def stock(cluster: Cluster, item: str = "flights/f", capacity: int = 1_000_000, price: int = 100, via: int = 0, timeout: float = 8) -> None:
    if (answer := cluster.insist("PUT", f"/v1/{item}", {"capacity": capacity, "price": price}, via=via, timeout=timeout))[0] != 200:
        raise NotSetUp(f"{item} was not put on sale: {answer}")


def book(cluster: Cluster, checkout: str, via: int = 0, **more: Any) -> Any:
    path = f"/v1/checkouts/{checkout}"
    answer = cluster.insist("PUT", path, order(checkout, **more), via=via)
    if answer[0] != 200 or answer[1]["status"] != "confirmed":
        raise NotSetUp(f"{checkout} was not confirmed: {answer}")
    return answer[1]


def greet(cluster: OneHost, id: str, name: str = "Ada", seconds: float = 20) -> int | None:
    """Which visit of that name this is, or None if no node says so in time."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        status, answer = cluster.ask_any("PUT", f"/v1/workflows/greeter/greet/{id}", name)
        if status == 200 and answer["status"] == "succeeded":
            return int(answer["output"].rstrip(".").split()[-1])
        time.sleep(0.05)
    return None
