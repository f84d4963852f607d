"""Paused runs, whose chains wait in a slow check before their charges, are killed one by one while the bank's shard splits. No fault.

Control: they are killed once the split is over.
"""

import asyncio
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, SetUpFailed, gate, main, need, note

RUNS = 120


def application(tw, app):
    bank = tw.Service("bank", shards=1)

    @bank.handler(reads_outside=True, time_limit=100)
    async def check(state: tw.State, order: str) -> str:
        await gate("check")
        return order

    async def send(order: str) -> str:
        note("charge", order=order)
        return "approved"

    async def resolve(order: str) -> str:
        note("resolve", order=order)
        return "closed"

    charge = bank.at_most_once("charge", call=send, resolve=resolve)

    @app.workflow(expose=True)
    async def order(flow: tw.Flow) -> None:
        async def faulty():
            await flow.sleep(1)
            raise KeyError("a bug, which pauses the run")

        await asyncio.gather(flow.chain(flow.id).step(check, key=flow.id).step(charge, key=flow.id), faulty())

    return [app, bank]


def case(lab):
    lab.wait_until_ready("bank")
    pool = ThreadPoolExecutor(RUNS)
    list(pool.map(lambda id: lab.start("order", id), range(RUNS)))
    need("the pauses", lambda: sum("KeyError" in str(it) for it in lab.runs("state=paused")) == RUNS)

    child = lambda: next((it for it in lab.shards() if it["name"] == "bank/1"), {})
    grow = subprocess.Popen([lab.program, "grow", "--dir", lab.dir, "--shards", "bank=2"], stdout=subprocess.DEVNULL)
    need("the new shard", lambda: child().get("caught_up" if CONTROL else "leader"))
    kills = {}
    for id in range(RUNS):
        kills[str(id)] = pool.submit(lab.kill, "order", id)
        time.sleep(0.02)
        if not CONTROL and child().get("filling_rows") is None:
            break
    if CONTROL:
        [it.result() for it in kills.values()]
    lab.open("check")
    results = {id: need("a kill's end", lambda: kill.result() and lab.ended("order", id)) for id, kill in kills.items()}  # noqa: B023
    if grow.wait(60):
        raise SetUpFailed("`grow` failed")
    time.sleep(5)
    denied = {id for id, result in results.items() if "Did not happen (2)" in str(result)}
    if not denied:
        raise SetUpFailed(f"no kill came before its charge: {results}")
    wrong = sorted(denied & {it["order"] for it in lab.notes("charge")}, key=int)
    got = f"{len(wrong)} of {len(denied)} were charged, with {len(lab.notes('resolve'))} resolves: {wrong} {[results[id] for id in wrong[:1]]}"
    return not wrong, f"expected no charge for a run whose kill says that it did not happen; {got}"


main(application, case, flags=["--flush-ms", "200"])
