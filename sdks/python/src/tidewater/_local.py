"""A cluster on this host, for development. The package `tidewater-server` carries its program."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import sysconfig
import time
from collections.abc import Iterator
from pathlib import Path

from ._cluster import LOCAL_FOLDER, Cluster, host_and_port


@contextlib.contextmanager
def local_cluster(folder: str | os.PathLike[str] = LOCAL_FOLDER) -> Iterator[Cluster]:
    """Runs a cluster of three nodes with its data in `folder`. One that is running there already is left running."""
    path = Path(folder).absolute()
    if cluster := _running_in(path):
        print(f"using the local cluster that is running in {path}", file=sys.stderr)
        yield cluster
        return
    with subprocess.Popen([find_server(), "up", "--dir", path], stdin=subprocess.DEVNULL) as up:
        try:
            cluster = started_by(up, path)
            if not (ignored := path / ".gitignore").exists():
                # The folder is often inside a project, and holds the cluster's secret.
                ignored.write_text("*\n")
            yield cluster
        finally:
            up.terminate()


def started_by(up: subprocess.Popen[bytes], folder: Path) -> Cluster:
    """Waits for the cluster that this `tidewater up` is starting."""
    while not (cluster := _running_in(folder)):
        if up.poll() is not None:
            raise RuntimeError(f"the local cluster in {folder} did not start. Its reason is on standard error")
        time.sleep(0.05)
    return cluster


def find_server() -> str:
    # A virtual environment need not be activated.
    folders = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
    if found := shutil.which("tidewater", path=folders):
        return found
    raise ValueError("a local cluster needs the package `tidewater-server`. Install it, or set TIDEWATER_CLUSTER")


def _running_in(folder: Path) -> Cluster | None:
    """A cluster that was killed leaves its `cluster.json` behind, so one of its nodes must also answer."""
    try:
        cluster = Cluster.load(folder / "cluster.json")
    except FileNotFoundError:
        return None
    for address in cluster.worker_addresses:
        with contextlib.suppress(OSError), socket.create_connection(host_and_port(address), timeout=1):
            return cluster
    return None
