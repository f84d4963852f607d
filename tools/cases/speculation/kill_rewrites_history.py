#!/usr/bin/env python3
"""A run joins a workflow that a client has started, times out, and goes on. Later it is killed. There is no fault.

Control: it is cancelled instead.
"""

import asyncio

from lab import CONTROL, main, need


def application(tw, front, back):
    @back.workflow(expose=True)
    async def restock(flow: tw.Flow, _: None) -> None:
        await asyncio.sleep(3600)

    @front.workflow(expose=True)
    async def order(flow: tw.Flow, _: None) -> None:
        try:
            async with asyncio.timeout(0.5):
                await flow.child(restock, None, id="shelf")
        except TimeoutError:
            await asyncio.sleep(3600)


def case(lab):
    def wait():
        steps = lab.ask("GET", "/v1/runs/front/order/1")["history"]["steps"]
        return steps and steps[0]["outcome"] != "under_way" and [steps[0][it] for it in ("outcome", "error", "returned_unix_micros")]

    lab.start("back/restock/shelf")
    lab.start("front/order/1")
    before = need("the wait to end", wait, 20)
    lab.ask("POST", "/v1/workflows/front/order/1/cancel" if CONTROL else "/v1/runs/front/order/1/kill")
    result, after = lab.result("front/order/1"), wait()
    return after == before, f"expected step 0 to stay {before}; got {after}, and the result {result.get('reason', result['status'])!r}"


main(application, case, flush_ms=8)
