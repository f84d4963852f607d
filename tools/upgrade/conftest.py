"""A cluster of an earlier release with the conformance suite's application, linked or in workers of each language."""

import contextlib
import os
import signal
import sys
from pathlib import Path

import harness.app
import harness.cluster
import pytest
from harness.outside import Outside
from harness.programs import COMMANDS

pytest.register_assert_rewrite("in_flight")

CURRENT = harness.cluster.BIN
RELEASES = [Path(it) for it in os.environ["TIDEWATER_UPGRADE_FROM"].split(":") if it]
FLAGS = "--threads", "1", "--flush-ms", "2", "--election-ms", "2000"


def commands_of(release):
    apps = release / "sdks/conformance/apps"
    return {
        "released python": ["env", f"PYTHONPATH={release}/sdks/python/src", sys.executable, apps / "python.py"],
        "released typescript": ["node", apps / "typescript.mjs"],
        "released rust": [release / "bin/conformance-app"],
        "released linked": [release / "bin/conformance-app"],
    }


class Cluster(harness.cluster.Cluster):
    def kill(self, *names):
        self._send(signal.SIGKILL, names or self.nodes)

    def replace(self, name, program):
        """Kills the node, and starts this program in its folder."""
        self.kill(name)
        self.nodes[name]["command"][0] = program
        self._restart(self.nodes[name])

    def log(self, name):
        return (self.folder / "logs" / f"{name}.log").read_text()


class Site:
    """One installed build, its cluster and its workers. The clients stay those of the release."""

    def __init__(self, release, language, folder, stack):
        self.language, self.folder, self._stack = language, folder, stack
        self._builds = {"released": release / "bin", "current": CURRENT}
        self._running = stack.enter_context(contextlib.ExitStack())
        self.app = None

    def program(self, build):
        return self._builds[build] / ("conformance-app" if self.language == "linked" else "tidewater")

    def install(self, build):
        self._build, installed = build, self.folder / "tidewater"
        installed.unlink(missing_ok=True)
        installed.symlink_to(self.program(build))
        return installed

    def start(self, name="cluster"):
        """Starts the installed build's nodes in this folder, and workers with its SDK."""
        flags = FLAGS if name == "cluster" else ()
        cluster = self._running.enter_context(contextlib.closing(Cluster(self.folder / name, *flags)))
        if self.app is None or self.app.cluster.folder != cluster.folder:
            self.app = harness.app.App(f"released {self.language}", cluster)
            self._stack.callback(self.app.client.close)
        self.app.cluster = cluster
        if self.language != "linked":
            worker = self.app.deploy("old", language=self.language if self._build == "current" else None)
            self._running.callback(worker.kill)

    def stop(self):
        self._running.close()

    def kill(self):
        self.app.cluster.kill()
        self.stop()


@pytest.fixture(params=RELEASES, ids=lambda it: it.name)
def release(request, monkeypatch):
    for name, command in commands_of(request.param).items():
        monkeypatch.setitem(COMMANDS, name, command)
    return request.param


@pytest.fixture(params=["linked", "python", "typescript", "rust"])
def language(request):
    return request.param


@pytest.fixture
def site(release, language, tmp_path, monkeypatch):
    with contextlib.closing(Outside()) as outside, contextlib.ExitStack() as stack:
        # Linked code calls the external system from the nodes, which start before the application's processes.
        monkeypatch.setenv("OUTSIDE_PORT", str(outside.port))
        monkeypatch.setattr(harness.app, "Outside", lambda: outside)
        monkeypatch.setattr(harness.cluster, "BIN", tmp_path)
        site = Site(release, language, tmp_path, stack)
        site.install("released")
        site.start()
        yield site
