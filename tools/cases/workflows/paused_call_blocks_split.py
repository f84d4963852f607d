"""A few runs are paused, since their charges have a field that the bank's worker lacks. No call is under way. The bank's shard is then split.

Control: the same runs leave the field out, and end.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from lab import CONTROL, main, need, note


@dataclass
class Payment:
    amount: int


def application(tw, app):
    bank = tw.Service("bank", shards=1)

    async def send(payment: Payment) -> str:
        note("charge", amount=payment.amount)
        return "approved"

    async def resolve(payment: Payment) -> str:
        return "closed"

    bank.at_most_once("charge", call=send, resolve=resolve, small_results=True)
    charge = tw.Service.elsewhere("bank").step("charge", dict[str, int], str)

    @app.workflow(expose=True)
    async def order(flow: tw.Flow, payment: dict[str, int]) -> str:
        return await flow.call(charge, payment, key=flow.id)

    return [app, bank]


def case(lab):
    def order(id):
        began = time.monotonic()
        while lab.ask("PUT", f"/v1/workflows/app/order/{id}", {"amount": 1})["status"] != "succeeded":
            pass
        return time.monotonic() - began

    lab.wait_until_ready("bank")
    for id in range(6):
        lab.start("order", f"odd-{id}", {"amount": 2} if CONTROL else {"amount": 2, "tip": 1})
    need("the pauses", lambda: len(lab.runs("state=succeeded" if CONTROL else "state=paused")) == 6)
    grow = subprocess.Popen([lab.program, "grow", "--dir", lab.dir, "--shards", "bank=2", "--patience-s", "35"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    times, pool = [], ThreadPoolExecutor(8)
    while grow.poll() is None:
        times += pool.map(order, range(len(times), len(times) + 8))
        time.sleep(0.1)
    got = f"exit {grow.returncode}, {grow.stdout.read().strip().splitlines()[-1]!r}, and other orders took up to {max(times):.1f} s"
    return grow.returncode == 0, f"expected the split to end, with no call under way; got {got}"


main(application, case)
