"""A PostgreSQL server of the tests' own, the model server, and a cluster."""

import glob
import importlib
import os
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest
from tidewater.testing import TemporaryCluster

from model_server import ModelServer

# PostgreSQL refuses to run as root.
USER = 65534 if os.geteuid() == 0 else None


class Postgres:
    """It listens only on a socket in its own folder."""

    def __init__(self, folder):
        self.folder, self.url = folder, f"postgresql://postgres@/postgres?host={folder}"
        # Debian keeps the server's programs off the PATH.
        path = os.pathsep.join([*os.get_exec_path(), *glob.glob("/usr/lib/postgresql/*/bin")])
        self._program = shutil.which("pg_ctl", path=path) or pytest.fail("install PostgreSQL: `pg_ctl` is missing")
        if USER:
            os.chown(folder, USER, -1)
        self._control("init", "--options", "--username=postgres --auth=trust --no-locale --encoding=UTF8 --no-sync")

    def start(self):
        self._control("start", "--log", "log", "--options", f"-c listen_addresses= -k {self.folder}")

    def crash(self):
        """Ends every process with no checkpoint, so that the next start recovers from the log."""
        self._control("stop", "--mode", "immediate")

    def rows(self, query, *values):
        with psycopg.connect(self.url) as connection:
            return connection.execute(query, values).fetchall()

    def _control(self, *words):
        subprocess.run([self._program, *words, "--silent", "--pgdata", "data"], cwd=self.folder, user=USER, check=True)


@pytest.fixture(scope="session")
def postgres():
    with tempfile.TemporaryDirectory(prefix="reviews-") as folder:
        server = Postgres(folder)
        server.start()
        try:
            with psycopg.connect(server.url) as connection:
                connection.execute(Path(__file__).with_name("schema.sql").read_text())
            yield server
        finally:
            server.crash()


@pytest.fixture(scope="session")
def model():
    with ModelServer(port=0, seconds=0.2) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="session")
def app(postgres, model):
    os.environ.update(DATABASE_URL=postgres.url, MODEL_URL=f"http://127.0.0.1:{model.server_port}")
    return importlib.import_module("reviews")


@pytest.fixture(scope="session")
def cluster(app):
    with TemporaryCluster(app.reviews, flush_ms=20) as cluster:
        yield cluster
