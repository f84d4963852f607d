#!/usr/bin/env python3
"""A worker's run is paused while its charge waits for a permit. The permit comes, the run is cancelled, and then it is resumed.

Control: the permit comes only after the cancellation.
"""

import asyncio
import os
import time
from pathlib import Path

from lab import CONTROL, main, need, note

flag = lambda name: Path(os.environ["LAB_FOLDER"], name)


def application(tw, front, back):
    @back.handler(limit=tw.Limit(concurrency=1))
    async def charge(state: tw.State) -> None:
        note(f"charge {state.key}")
        while not flag("free").exists():
            await asyncio.sleep(0.02)

    @front.workflow(expose=True)
    async def other(flow: tw.Flow, _: None) -> None:
        await flow.call(charge, key="other")

    @front.workflow(expose=True)
    async def order(flow: tw.Flow, _: None) -> None:
        async def remind() -> None:
            await asyncio.sleep(0.3)
            if not flag("mended").exists():
                raise RuntimeError("a bug, which pauses the run")

        await asyncio.gather(flow.call(charge, key="ada"), remind())


def case(lab):
    def free_the_permit():
        flag("free").touch()
        lab.result("front/other/1")
        time.sleep(1)

    lab.start("front/other/1")
    need("the permit to be taken", lambda: lab.notes("charge other"), 10)
    lab.start("front/order/1")
    need("the pause", lambda: lab.ask("GET", "/v1/runs/front/order/1")["state"] == "paused", 10)
    CONTROL or free_the_permit()
    need("the cancellation", lambda: lab.ask("POST", "/v1/workflows/front/order/1/cancel") == {"delivery": "durable"}, 0)
    free_the_permit()
    need("no charge so far", lambda: not lab.notes("charge ada"), 0)
    flag("mended").touch()
    lab.ask("POST", "/v1/runs/front/order/1/resume")
    status = lab.result("front/order/1")["status"]
    steps = lab.ask("GET", "/v1/runs/front/order/1")["history"]["steps"]
    charges = sum((it["name"], it["outcome"]) == ("back/charge", "succeeded") for it in steps)
    return (status, charges) == ("cancelled", 0), f"expected `cancelled` and no charge; got `{status}` and {charges}"


main(application, case, flush_ms=8)
