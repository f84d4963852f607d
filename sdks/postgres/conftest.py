"""For each language: a database, a cluster, and workers that are processes."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest
from harness.cluster import Cluster
from harness.waiting import eventually
from tidewater import Client, Service

from postgres_server import Server, running

SCRIPT = Service.elsewhere("bank").workflow("script")
_HERE = Path(__file__).parent
_COMMANDS = {"python": [sys.executable, str(_HERE / "app.py")], "typescript": ["node", str(_HERE / "app.mjs")]}


class Site:
    def __init__(self, language: str, database: Server, folder: Path) -> None:
        self.command, self.database, self.folder = _COMMANDS[language], database, folder
        self.environment = {**os.environ, "DATABASE_URL": database.url}
        self.workers: list[subprocess.Popen[bytes]] = []

    def up(self, name: str) -> None:
        self.cluster: Any = Cluster(self.folder / name, "--threads", "1", "--flush-ms", "2", "--election-ms", "2000")
        self.client = Client(self.cluster.folder, patience=60)
        self.start_worker()
        eventually(lambda: self.cluster.shards("bank"))
        self.cluster.wait_until_healthy()

    def down(self) -> None:
        self.kill_workers()
        self.client.close()
        self.cluster.close()

    def start_worker(self) -> None:
        environment = {**self.environment, "TIDEWATER_CLUSTER": str(self.cluster.folder)}
        self.workers.append(subprocess.Popen(self.command, env=environment))

    def kill_workers(self) -> None:
        while self.workers:
            self.workers[-1].kill()
            self.workers.pop().wait()

    def run(self, id: str, *steps: list[str]) -> Any:
        return self.client.run(SCRIPT, list(steps), id=id)

    def start(self, id: str, *steps: list[str]) -> None:
        self.client.start(SCRIPT, list(steps), id=id)

    def result(self, id: str) -> Any:
        return self.client.result(SCRIPT, id=id)

    def entries(self, name: str) -> list[int]:
        return [it for (it,) in self.database.rows("SELECT number FROM entries WHERE name = %s ORDER BY 1", name)]

    def waiting_for(self, event: str) -> list[int]:
        """The server's processes that wait for this, once there are any."""
        query = "SELECT pid FROM pg_stat_activity WHERE wait_event = %s"
        return [pid for (pid,) in eventually(lambda: self.database.rows(query, event))]

    @contextlib.contextmanager
    def holding_the_gate(self) -> Iterator[None]:
        with contextlib.closing(psycopg.connect(self.database.url)) as connection:
            connection.execute("SELECT pg_advisory_xact_lock(1)")
            yield


@contextlib.contextmanager
def _site(language: str, folder: Path) -> Iterator[Site]:
    with running() as database:
        database.execute("CREATE TABLE entries (number int GENERATED ALWAYS AS IDENTITY, name text)")
        # A transaction that sets `synchronous_commit = on` then commits, and waits for ever before it says so.
        database.execute("ALTER SYSTEM SET synchronous_commit = local")
        database.execute("ALTER SYSTEM SET synchronous_standby_names = nobody")
        database.execute("SELECT pg_reload_conf()")
        site = Site(language, database, folder)
        site.up("cluster")
        try:
            yield site
        finally:
            site.down()


@pytest.fixture(scope="module", params=[pytest.param(it, marks=pytest.mark.xdist_group(it)) for it in _COMMANDS])
def site(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    with _site(request.param, tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture(params=_COMMANDS)
def own_site(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Site]:
    with _site(request.param, tmp_path) as site:
        yield site
