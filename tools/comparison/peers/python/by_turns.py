"""Times systems by turns, one run at a time, with equal flush delays. So a busy host slows all alike."""

import argparse
import contextlib
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator

PORT = "5544"
WARM_UP_RUNS = 20


def read_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    for program in "tidewater", "postgres", "slowsync":
        parser.add_argument(f"--{program}", required=True)
    parser.add_argument("--flush-ms", type=int, default=8)
    parser.add_argument("--runs", type=int, default=200)
    tempfile.tempdir = "/dev/shm"
    return parser.parse_args()


@contextlib.contextmanager
def postgres(options: argparse.Namespace) -> Iterator[str]:
    """Gives the URL of a new server."""

    def unprivileged(program: str, *arguments: str) -> list[str]:
        return ["unshare", "--map-user=65534", f"{options.postgres}/{program}", *arguments]

    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(unprivileged("initdb", "-D", folder, "-U", "postgres"), check=True, capture_output=True)
        delayed = [options.slowsync, str(1000 * options.flush_ms)]
        server = subprocess.Popen([*delayed, *unprivileged("postgres", "-D", folder, "-p", PORT, "-k", folder)])
        try:
            while subprocess.run(unprivileged("pg_isready", "-q", "-h", "127.0.0.1", "-p", PORT)).returncode:
                time.sleep(0.1)
            yield f"postgresql://postgres@127.0.0.1:{PORT}/postgres"
        finally:
            subprocess.run(unprivileged("pg_ctl", "stop", "-D", folder, "-m", "immediate", "-s"))
            server.wait()


def show(name: str, milliseconds: list[float]) -> None:
    marks = statistics.quantiles(milliseconds, n=100)
    print(f"{name}: p50 {marks[49]:.1f} ms, p90 {marks[89]:.1f}, p99 {marks[98]:.1f}")


def compare(
    options: argparse.Namespace, systems: dict[str, Callable[[str], object]], expected: Callable[[str], object]
) -> None:
    """Each run gets a new name as its input, and must give the `expected` answer to that."""
    times: dict[str, list[float]] = {system: [] for system in systems}
    for _ in range(WARM_UP_RUNS + options.runs):
        for system, run in systems.items():
            name, began = uuid.uuid4().hex, time.perf_counter()
            if (answer := run(name)) != expected(name):
                raise SystemExit(f"a wrong answer from {system}: {answer}")
            times[system].append(1000 * (time.perf_counter() - began))
    for system, milliseconds in times.items():
        show(f"{system}, {options.flush_ms} ms a flush", milliseconds[WARM_UP_RUNS:])
