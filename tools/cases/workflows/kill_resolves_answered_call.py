"""A charge gets no answer, its shard splits, and `resolve` then settles it. The bank goes down, and the run pauses and is killed.

Control: the shard does not split.
"""

import asyncio
import subprocess
import time

from lab import CONTROL, SetUpFailed, gate, is_open, main, need, note, within


def application(tw, app):
    bank, bug = tw.Service("bank", shards=1), tw.Signal("bug", None)

    async def send(order: str) -> str:
        note("charge")
        raise ConnectionError("the answer was lost")

    async def resolve(order: str) -> str:
        note("late" if is_open("down") else "resolve")
        if is_open("down") or not is_open("up"):
            raise ConnectionError("the bank is down")
        return "approved"

    charge = bank.at_most_once("charge", call=send, resolve=resolve)

    @app.handler(reads_outside=True, time_limit=100)
    async def pack(state: tw.State, answer: str) -> None:
        note("pack")
        await gate("never")

    @app.workflow(expose=True, signals=[bug])
    async def order(flow: tw.Flow) -> None:
        async def faulty():
            await flow.signal(bug)
            raise KeyError("a bug, which pauses the run")

        await asyncio.gather(flow.chain(flow.id).step(charge, key=flow.id).step(pack, key=flow.id), faulty())

    return [app, bank]


def case(lab):
    lab.wait_until_ready("bank")
    lab.start("order", "1")
    need("the unclear charge", lambda: lab.notes("resolve"))
    if not CONTROL and subprocess.run([lab.program, "grow", "--dir", lab.dir, "--shards", "bank=2"], capture_output=True, check=False).returncode:
        raise SetUpFailed("`grow` failed")
    lab.open("up")
    need("the next step", lambda: lab.notes("pack"))
    time.sleep(1)
    lab.open("down")
    lab.signal("order", "1", "bug")
    need("the pause", lambda: "KeyError" in str(lab.history("order", "1")))
    lab.kill("order", "1")
    result = within(20, lambda: lab.ended("order", "1"))
    got = result["reason"] if result else f"still waiting for {lab.history('order', '1')['waiting_for']} after 20 s"
    return bool(result), f"expected the kill to end, since the charge has its outcome; got {len(lab.notes('late'))} more resolves, and: {got}"


main(application, case)
