"""A PostgreSQL server of the tests' own."""

import contextlib
import glob
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from typing import Any

import psycopg

# PostgreSQL refuses to run as root.
USER = 65534 if os.geteuid() == 0 else None


class Server:
    """It listens only on a socket in its own folder."""

    def __init__(self, folder: str) -> None:
        self.folder, self.url = folder, f"postgresql://postgres@/postgres?host={folder}"
        # Debian keeps the server's programs off the PATH.
        path = os.pathsep.join([*os.get_exec_path(), *glob.glob("/usr/lib/postgresql/*/bin")])
        if not (program := shutil.which("pg_ctl", path=path)):
            raise FileNotFoundError("install PostgreSQL: `pg_ctl` is missing")
        self._program = program
        if USER:
            os.chown(folder, USER, -1)
        self._control("init", "--options", "--username=postgres --auth=trust --no-locale --encoding=UTF8 --no-sync")

    def start(self) -> None:
        self._control("start", "--log", "log", "--options", f"-c listen_addresses= -k {self.folder}")

    def crash(self) -> None:
        """Ends every process with no checkpoint, so that the next start recovers from the log."""
        self._control("stop", "--mode", "immediate")

    def execute(self, statements: str) -> None:
        with psycopg.connect(self.url, autocommit=True) as connection:
            connection.execute(statements)

    def rows(self, query: str, *values: object) -> list[tuple[Any, ...]]:
        with psycopg.connect(self.url) as connection:
            return connection.execute(query, values).fetchall()

    def _control(self, *words: str) -> None:
        subprocess.run([self._program, *words, "--silent", "--pgdata", "data"], cwd=self.folder, user=USER, check=True)


@contextlib.contextmanager
def running() -> Iterator[Server]:
    with tempfile.TemporaryDirectory(prefix="postgres-") as folder:
        server = Server(folder)
        server.start()
        try:
            yield server
        finally:
            server.crash()
