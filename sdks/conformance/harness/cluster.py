"""Real nodes with no application in them, and the operator's routes."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import time
from pathlib import Path

import httpx

from .waiting import eventually

BIN = Path(os.environ.get("TIDEWATER_BIN") or Path(__file__).parents[3] / "target/debug")


class Cluster:
    def __init__(self, folder, *flags):
        self.folder = folder
        self._restarted = {}
        command = [BIN / "tidewater", "up", "--dir", folder, "--no-restart", *flags]
        self._up = subprocess.Popen(command, stdin=subprocess.DEVNULL)
        try:
            eventually(lambda: (folder / "cluster.json").exists() or self._up.poll() is not None)
            self.listed = json.loads((folder / "cluster.json").read_bytes())
        except BaseException:
            self._up.terminate()
            raise
        self.nodes = {node["name"]: node for node in self.listed["nodes"]}
        self._ingresses = list(self.listed["ingress"])
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {self.listed['token']}"},
            verify=ssl.create_default_context(cafile=self.listed.get("authority")),
            trust_env=False,
        )

    def close(self):
        for process in self._restarted.values():
            process.kill()
            process.wait()
        self._up.terminate()
        self._up.wait()
        self._http.close()

    def ask(self, path, method="GET"):
        """The answer of an operator's route, from the first ingress that has one."""

        def look():
            with contextlib.suppress(httpx.TransportError):
                if (response := self._http.request(method, self._ingresses[0] + path)).status_code != 503:
                    return response
            self._ingresses.append(self._ingresses.pop(0))
            return None

        return eventually(look).raise_for_status().json()

    def command(self, *words):
        """What an operator's command prints."""
        return subprocess.check_output([BIN / "tidewater", *words, "--dir", self.folder], text=True)

    def shards(self, *services):
        shards = self.ask("/v1/cluster")["shards"]
        return [it for it in shards if not services or it["name"].partition("/")[0] in services]

    def wait_until_healthy(self):
        # For a second after a fault, a shard may still report the health that it had before.
        time.sleep(1)
        eventually(lambda: not self.ask("/v1/workers")["silent"])
        eventually(self.shards, lambda shards: all(it["leader"] and it["caught_up"] for it in shards))

    @contextlib.contextmanager
    def killed(self, *names):
        """Kills these nodes together, and starts them again after the block."""
        self._send(signal.SIGKILL, names)
        try:
            yield
        finally:
            for name in names:
                self._restart(self.nodes[name])
        self.wait_until_healthy()

    @contextlib.contextmanager
    def paused(self, *names):
        self._send(signal.SIGSTOP, names)
        try:
            yield
        finally:
            self._send(signal.SIGCONT, names)
        self.wait_until_healthy()

    def crash(self, *names):
        """Kills these nodes, by default all, and starts them again at once."""
        with self.killed(*names or self.nodes):
            pass

    def _send(self, number, names):
        for name in names:
            os.kill(self.nodes[name]["pid"], number)

    def _restart(self, node):
        if node["name"] in self._restarted:
            self._restarted[node["name"]].wait()
        eventually(lambda: not _exists(node["pid"]))
        with (self.folder / "logs" / f"{node['name']}.log").open("ab") as log:
            process = subprocess.Popen(node["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._restarted[node["name"]], node["pid"] = process, process.pid


def _exists(pid):
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return False
    return True
