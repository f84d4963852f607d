"""Times a workflow of three plain functions on Tidewater and on DBOS, one run at a time, with equal flush delays.

    three_steps.py --tidewater PROGRAM --postgres BIN_FOLDER --slowsync PROGRAM [--flush-ms 8] [--runs 200]

It needs the packages `tidewater` and `dbos`, and the port 5544. Run it with only loopback in reach, as `run` does.
The two systems take turns, run by run, so a busy host slows both alike.
"""

import argparse
import contextlib
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator

from dbos import DBOS
from tidewater import Flow, Service
from tidewater.testing import TemporaryCluster

PORT = "5544"

SignUp = Callable[[str], str]


def create_account(email: str) -> str:
    return f"account-{email}"


def start_plan(account: str, plan: str) -> str:
    return f"{account} {plan}"


def send_welcome(email: str, plan: str) -> str:
    return f"{email} {plan}"


@contextlib.contextmanager
def on_tidewater(options: argparse.Namespace) -> Iterator[SignUp]:
    app = Service("signup")
    create, start, send = app.step(create_account), app.step(start_plan), app.step(send_welcome)

    @app.workflow(expose=True)
    async def signup(flow: Flow, email: str) -> str:
        return await send(email, await start(await create(email), "pro"))

    with TemporaryCluster(app, flush_ms=options.flush_ms, server=options.tidewater) as cluster:
        yield lambda email: cluster.client.run(signup, email, id=email)


@contextlib.contextmanager
def on_dbos(options: argparse.Namespace) -> Iterator[SignUp]:
    def unprivileged(program: str, *arguments: str) -> list[str]:
        return ["unshare", "--map-user=65534", f"{options.postgres}/{program}", *arguments]

    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(unprivileged("initdb", "-D", folder, "-U", "postgres"), check=True, capture_output=True)
        delayed = [options.slowsync, str(1000 * options.flush_ms)]
        server = subprocess.Popen([*delayed, *unprivileged("postgres", "-D", folder, "-p", PORT, "-k", folder)])
        try:
            while subprocess.run(unprivileged("pg_isready", "-q", "-h", "127.0.0.1", "-p", PORT)).returncode:
                time.sleep(0.1)
            url = f"postgresql://postgres@127.0.0.1:{PORT}/postgres"
            DBOS(config={"name": "signup", "system_database_url": url, "log_level": "ERROR"})
            create, start, send = DBOS.step()(create_account), DBOS.step()(start_plan), DBOS.step()(send_welcome)

            @DBOS.workflow()
            def signup(email: str) -> str:
                return send(email, start(create(email), "pro"))

            DBOS.launch()
            yield signup
        finally:
            DBOS.destroy()
            subprocess.run(unprivileged("pg_ctl", "stop", "-D", folder, "-m", "immediate", "-s"))
            server.wait()


def milliseconds_of(sign_up: SignUp) -> float:
    email, began = uuid.uuid4().hex, time.perf_counter()
    if (answer := sign_up(email)) != f"{email} account-{email} pro":
        raise SystemExit(f"a wrong answer: {answer}")
    return 1000 * (time.perf_counter() - began)


def main() -> None:
    parser = argparse.ArgumentParser()
    for program in "tidewater", "postgres", "slowsync":
        parser.add_argument(f"--{program}", required=True)
    parser.add_argument("--flush-ms", type=int, default=8)
    parser.add_argument("--runs", type=int, default=200)
    options = parser.parse_args()
    tempfile.tempdir = "/dev/shm"
    with on_tidewater(options) as tidewater, on_dbos(options) as dbos:
        pairs = [(milliseconds_of(tidewater), milliseconds_of(dbos)) for _ in range(20 + options.runs)][20:]
    for name, times in zip(("tidewater", "dbos"), zip(*pairs, strict=True), strict=True):
        marks = statistics.quantiles(times, n=100)
        print(
            f"{name}, {options.flush_ms} ms a flush: p50 {marks[49]:.1f} ms, p90 {marks[89]:.1f}, p99 {marks[98]:.1f}"
        )


if __name__ == "__main__":
    main()
