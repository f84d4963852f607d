"""Idempotent calls with a deadline wait for a worker that knows a new field while their shard is split. No worker ever gets one, and nothing else goes wrong.

Past the deadline they must fail cleanly, so that the run's retry makes them once one fits. With `--kill` the runs are killed instead.
Control: no split.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from lab import CONTROL, main, need, note

KILLS = "--kill" in sys.argv


@dataclass
class Payment:
    id: str
    if os.environ.get("LAB_BUILD") == "3":
        tip: str = ""


def application(tw, app):
    bank = tw.Service("bank", shards=1)

    async def send(payment: Payment) -> str:
        note("pay", id=payment.id)
        return "approved"

    bank.idempotent("pay", call=send, deadline=None if KILLS else 8, small_results=True)
    pay = tw.Service.elsewhere("bank").step("pay", dict[str, str], str)

    @app.workflow(expose=True)
    async def order(flow: tw.Flow, more: dict[str, str]) -> str:
        return await flow.call(pay, {"id": flow.id, **more}, key=flow.id, retry=tw.Retry(attempts=10))

    return [app, bank]


def case(lab):
    pool, ids = ThreadPoolExecutor(20), [f"o{number}" for number in range(20)]
    lab.wait_until_ready("bank")
    list(pool.map(lambda id: lab.ask("PUT", f"/v1/workflows/app/order/warm-{id}", {}), ids))
    list(pool.map(lambda id: lab.start("order", id, {"tip": "1"}), ids))
    time.sleep(2)
    if not CONTROL:
        lab.spawn("grow", [lab.program, "grow", "--dir", lab.dir, "--shards", "bank=2"], lab.env)
    time.sleep(15)
    if KILLS:
        list(pool.map(lambda id: lab.kill("order", id), ids))
    lab.deploy("3")
    ends = {id: need("the orders", lambda id=id: lab.ended("order", id), 60) for id in ids}
    called = {it["id"] for it in lab.notes("pay")}
    doubted = [end for id, end in ends.items() if id not in called and "no clear answer" in str(end)]
    got = f"{dict(Counter(end['status'] for end in ends.values()))}; {len(doubted)} in doubt and never called: {doubted[:1] or ends['o0']}"
    return not doubted, f"expected no doubt about a call that no worker got; got {got}"


main(application, case, flags=["--threads", "1"])
