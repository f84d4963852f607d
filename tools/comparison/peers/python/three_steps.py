"""Times a workflow of three plain functions on Tidewater and on DBOS, one run at a time, with equal flush delays.

    three_steps.py --tidewater PROGRAM --postgres BIN_FOLDER --slowsync PROGRAM [--flush-ms 8] [--runs 200]

It needs the packages `tidewater` and `dbos`, and the port 5544. Run it with only loopback in reach, as `run` does.
The two systems take turns, run by run, so a busy host slows both alike.
"""

import argparse
import contextlib
from collections.abc import Callable, Iterator

from dbos import DBOS
from tidewater import Flow, Service
from tidewater.testing import TemporaryCluster

import by_turns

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
    with by_turns.postgres(options) as url:
        DBOS(config={"name": "signup", "system_database_url": url, "log_level": "ERROR"})
        create, start, send = DBOS.step()(create_account), DBOS.step()(start_plan), DBOS.step()(send_welcome)

        @DBOS.workflow()
        def signup(email: str) -> str:
            return send(email, start(create(email), "pro"))

        DBOS.launch()
        try:
            yield signup
        finally:
            DBOS.destroy()


def main() -> None:
    options = by_turns.read_options()
    with on_tidewater(options) as tidewater, on_dbos(options) as dbos:
        by_turns.compare(options, {"tidewater": tidewater, "dbos": dbos}, lambda it: f"{it} account-{it} pro")


if __name__ == "__main__":
    main()
