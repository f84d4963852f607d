"""The application's processes, in any language: its workers, and its client."""

import json
import select
import signal
import subprocess
import sys
import threading
from pathlib import Path

from .cluster import BIN
from .waiting import PATIENCE_SECONDS

_APPS = Path(__file__).parents[1] / "apps"

COMMANDS = {
    "python": [sys.executable, _APPS / "python.py"],
    "typescript": ["node", _APPS / "typescript.mjs"],
    "rust": [BIN / "conformance-app"],
}


class Worker:
    """A worker under a supervisor, which starts it again whenever it ends by itself."""

    def __init__(self, command, environment):
        self.deaths = 0
        self.is_wanted = True
        self._lock = threading.Lock()
        self._start = lambda: subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL)
        self._process = self._start()
        threading.Thread(target=self._supervise, daemon=True).start()

    def send(self, number):
        self._process.send_signal(number)

    def drain(self):
        self._end(signal.SIGTERM)

    def kill(self):
        self._end(signal.SIGKILL)
        self.exit_code()

    def exit_code(self):
        return self._process.wait(PATIENCE_SECONDS)

    def _end(self, number):
        with self._lock:
            self.is_wanted = False
            self.send(number)

    def _supervise(self):
        while True:
            self._process.wait()
            with self._lock:
                if not self.is_wanted:
                    return
                self.deaths += 1
                self._process = self._start()


class ClientError(Exception):
    """What the SDK's client raised. The text begins with its kind, such as `Conflict`."""

    def __init__(self, kind, detail):
        super().__init__(f"{kind}: {detail}")
        self.kind, self.detail = kind, detail


class Client:
    """The SDK's own client, which makes one request at a time."""

    def __init__(self, language, environment, patience=PATIENCE_SECONDS):
        command = [*COMMANDS[language], "client", str(patience)]
        self._process = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.is_waiting = False

    def close(self):
        with self._process:
            self._process.kill()

    def request(self, method, name, id, *rest):
        self.send(method, name, id, *rest)
        return self.receive()

    def send(self, method, name, id, *rest):
        self.is_waiting = True
        self._process.stdin.write(f"{json.dumps([method, name, id, rest])}\n".encode())
        self._process.stdin.flush()

    def receive(self):
        assert select.select([self._process.stdout], [], [], PATIENCE_SECONDS)[0], "the client has no answer yet"
        kind, value = json.loads(self._process.stdout.readline())
        self.is_waiting = False
        if kind != "ok":
            raise ClientError(kind, value)
        return value
