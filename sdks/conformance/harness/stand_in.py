"""A node's end of the worker protocol, for a case that chooses the order of a workflow's results itself."""

import itertools
import json
import os
import socket
import struct
from pathlib import Path
from typing import Any

from .programs import COMMANDS, Worker
from .waiting import PATIENCE_SECONDS


class Link:
    """A worker's connection, past its handshake."""

    def __init__(self, listener: socket.socket) -> None:
        self._socket = listener.accept()[0]
        self._socket.settimeout(PATIENCE_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self._frames = self._socket.makefile("rb")
        assert self._receive()[0] == "hello"
        assert self.ask(0, ["welcome", {"version": 1}])[0] == "manifest"

    def close(self) -> None:
        self._frames.close()
        self._socket.close()

    def send(self, id: int, message: Any) -> None:
        body = json.dumps(message).encode()
        self._socket.sendall(struct.pack("<II", len(body), id) + body)

    def ask(self, id: int, message: Any) -> Any:
        self.send(id, message)
        return self._receive()

    def _receive(self) -> Any:
        length, _ = struct.unpack("<II", self._frames.read(8))
        return json.loads(self._frames.read(length))


class StandIn:
    """Starts one language's worker for the service `flows`, and is its only node."""

    def __init__(self, language: str, folder: Path) -> None:
        self.ids = itertools.count(1)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.settimeout(PATIENCE_SECONDS)
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            cluster = {
                "ingress": [f"http://{address}"],
                "token": "t",
                "worker_addresses": [address],
                "worker_token": "w",
            }
            (folder / "cluster.json").write_text(json.dumps(cluster))
            environment = os.environ | {"TIDEWATER_CLUSTER": str(folder), "OUTSIDE_PORT": "0"}
            self._worker = Worker([*COMMANDS[language], "worker", "--longest-block", "15", "flows"], environment)
            self._seed = Link(listener)
            self._seed.send(0, ["endpoints", [{"name": "node-0/0", "address": address}]])
            self.link = Link(listener)

    def close(self) -> None:
        self._worker.kill()
        self._seed.close()
        self.link.close()
