"""Times the ledger example on three nodes with an 8 ms flush: live runs beside a map, and one key's serial runs.

    python bench/batches.py target/release/examples/ledger              # linked Rust
    python bench/batches.py target/release/tidewater --python-worker    # examples/ledger.py in one worker

Any other arguments go to `up`. Every answer is checked.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from tidewater._local import started_by

LIVE_RUNS_A_SECOND = 500
ITEMS = 100_000


class Ingress:
    """HTTP/1.1 on kept connections. The SDK's client would be what is measured."""

    def __init__(self, listed: Any) -> None:
        self._addresses = itertools.cycle(it.removeprefix("http://").split(":") for it in listed["ingress"])
        self._token = listed["token"]
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self._ids = itertools.count()

    async def run(self, workflow: str, input: object) -> Any:
        body, path = json.dumps(input), f"/v1/workflows/bank/{workflow}/run-{next(self._ids)}"
        headers = f"Host: x\r\nAuthorization: Bearer {self._token}\r\nContent-Type: application/json"
        while True:
            reader, writer = self._idle.pop() if self._idle else await asyncio.open_connection(*next(self._addresses))
            writer.write(f"PUT {path} HTTP/1.1\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            try:
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
            except (asyncio.IncompleteReadError, ConnectionError):
                continue
            answer = await reader.readexactly(int(head.partition(b"content-length: ")[2].partition(b"\r")[0]))
            self._idle.append((reader, writer))
            if head.startswith(b"http/1.1 200"):
                return json.loads(answer)["output"]
            await asyncio.sleep(0.01)


def milliseconds_at(part: float, times: list[float]) -> str:
    return f"{1_000 * sorted(times)[int(part * (len(times) - 1))]:.1f}"


async def live_runs(ingress: Ingress, beside: Awaitable[object]) -> str:
    """An open loop, timed from when each run was due."""

    async def pay(due: float) -> float:
        assert await ingress.run("pay", {"account": f"live-{due}", "cents": 1}) == 1
        return time.monotonic() - due

    other, began, runs = asyncio.ensure_future(beside), time.monotonic(), list[asyncio.Task[float]]()
    while not other.done():
        due = began + len(runs) / LIVE_RUNS_A_SECOND
        await asyncio.sleep(due - time.monotonic())
        runs.append(asyncio.create_task(pay(due)))
    await other
    took, times = time.monotonic() - began, await asyncio.gather(*runs)
    median, p99, worst = (milliseconds_at(part, times) for part in (0.5, 0.99, 1))
    later = milliseconds_at(0.99, times[2 * LIVE_RUNS_A_SECOND :])
    return f"{took:.1f} s; live runs' median {median} ms, p99 {p99} ({later} after the first 2 s), worst {worst}"


async def settle(ingress: Ingress, concurrency: int) -> None:
    assert len(await ingress.run("settle", [ITEMS, concurrency])) == ITEMS // 1_000


async def one_key(ingress: Ingress, clients: int, runs: int) -> str:
    left, began = iter(range(runs)), time.monotonic()

    async def client() -> list[int]:
        return [await ingress.run("apply", {"account": f"hot-{began}", "cents": 1}) for _ in left]

    balances = await asyncio.gather(*(client() for _ in range(clients)))
    assert sorted(itertools.chain(*balances)) == list(range(1, runs + 1))
    return f"{runs / (time.monotonic() - began):.0f} runs a second"


async def measure(listed: Any, only: str) -> None:
    ingress = Ingress(listed)
    await ingress.run("pay", {"account": "first", "cents": 1})
    await live_runs(ingress, asyncio.sleep(3))
    rows: dict[str, Callable[[], Awaitable[str]]] = {
        "no map": lambda: live_runs(ingress, asyncio.sleep(10)),
        "map, 50 at once": lambda: live_runs(ingress, settle(ingress, 50)),
        "map, 1,000 at once": lambda: live_runs(ingress, settle(ingress, 1_000)),
        "no map, again": lambda: live_runs(ingress, asyncio.sleep(10)),
        "one key, 100 clients": lambda: one_key(ingress, 100, 10_000),
    }
    for name, row in rows.items():
        if only in name:
            print(f"{name}: {await row()}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("server")
    parser.add_argument("--python-worker", action="store_true")
    parser.add_argument("--only", default="", help="the rows whose names have this")
    options, flags = parser.parse_known_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command = [options.server, "up", "--dir", folder, "--flush-ms", "8", *flags]
        up = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(up.terminate)
        started_by(up, folder)
        if options.python_worker:
            serve = [sys.executable, "-c", "import ledger, tidewater; tidewater.serve(ledger.bank)"]
            environment = os.environ | {"TIDEWATER_CLUSTER": str(folder)}
            worker = subprocess.Popen(serve, cwd=Path(__file__).parents[1] / "examples", env=environment)
            stack.callback(stack.enter_context(worker).terminate)
        asyncio.run(measure(json.loads((folder / "cluster.json").read_bytes()), options.only))


if __name__ == "__main__":
    main()
