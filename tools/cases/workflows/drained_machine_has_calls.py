"""A machine is drained while charges take 5 s to reach the bank, and is switched off when `drain` has succeeded.

Control: it is switched off only once the charges have arrived.
"""

import asyncio
import subprocess

from lab import CONTROL, SetUpFailed, main, need, note

RUNS = 12


def application(tw, app):
    books = {}

    async def send(order: str) -> str:
        note("begin")
        await asyncio.sleep(5)
        return books.setdefault(order, "approved")

    async def resolve(order: str) -> str:
        return books.setdefault(order, "closed")

    charge = app.at_most_once("charge", call=send, resolve=resolve, small_results=True)

    @app.workflow(expose=True)
    async def order(flow: tw.Flow) -> str:
        return await flow.call(charge, flow.id, key=flow.id)


def case(lab):
    outputs = lambda: [need("a run's end", lambda: lab.ended("order", id)).get("output") for id in range(RUNS)]  # noqa: B023
    node = next(it["leader"] for it in lab.shards() if it["name"] == "app/0")
    for id in range(RUNS):
        lab.start("order", id)
    need("the calls", lambda: len(lab.notes("begin")) == RUNS)
    drain = subprocess.run([lab.program, "drain", lab.nodes[node]["machine"], "--dir", lab.dir], capture_output=True, check=False)
    if drain.returncode:
        raise SetUpFailed(f"`drain` failed: {drain}")
    if CONTROL:
        outputs()
    lab.kill_node(node)
    closed = outputs().count("closed")
    return not closed, f"expected a drained machine to be switched off at no cost; {closed} of {RUNS} payments were closed"


main(application, case, flags=["--machines", "4"])
