"""A cluster of the last release with the conformance suite's application, linked or in workers of each language."""

import contextlib
import os
import sys
from pathlib import Path

import harness.app
import harness.cluster
import pytest
from harness.outside import Outside
from harness.programs import COMMANDS

pytest.register_assert_rewrite("in_flight")

RELEASE = Path(os.environ["TIDEWATER_RELEASE"])
BUILDS = {"released": RELEASE / "bin", "current": harness.cluster.BIN}
APPS = RELEASE / "sdks/conformance/apps"
COMMANDS |= {
    "released python": ["env", f"PYTHONPATH={RELEASE}/sdks/python/src", sys.executable, APPS / "python.py"],
    "released typescript": ["node", APPS / "typescript.mjs"],
    "released rust": [RELEASE / "bin/conformance-app"],
    "released linked": [RELEASE / "bin/conformance-app"],
}


class Site:
    """Its clients stay those of the release."""

    def __init__(self, language, folder, stack):
        self.language, self.folder, self._stack = language, folder, stack

    def install(self, build):
        installed = self.folder / "tidewater"
        installed.unlink(missing_ok=True)
        installed.symlink_to(BUILDS[build] / ("conformance-app" if self.language == "linked" else "tidewater"))
        return installed

    def start(self, name, *flags):
        cluster = self._stack.enter_context(contextlib.closing(harness.cluster.Cluster(self.folder / name, *flags)))
        app = harness.app.App(f"released {self.language}", cluster)
        self._stack.callback(lambda: app.client.close())
        self._stack.callback(app.kill_workers)
        self.app = app
        return app

    def stop(self):
        self._stack.close()

    def deploy_workers(self, build):
        if self.language != "linked":
            self.app.deploy("old", language=self.language if build == "current" else None)


@pytest.fixture(params=["linked", "python", "typescript", "rust"])
def site(request, tmp_path, monkeypatch):
    with contextlib.closing(Outside()) as outside, contextlib.ExitStack() as stack:
        # Linked code calls the external system from the nodes, which start before the application's processes.
        monkeypatch.setenv("OUTSIDE_PORT", str(outside.port))
        monkeypatch.setattr(harness.app, "Outside", lambda: outside)
        monkeypatch.setattr(harness.cluster, "BIN", tmp_path)
        site = Site(request.param, tmp_path, stack)
        site.install("released")
        site.start("cluster", "--threads", "1", "--flush-ms", "2", "--election-ms", "2000")
        site.deploy_workers("released")
        yield site
