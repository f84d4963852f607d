"""`task.get_coro()` now gives a wrapper, so a workflow that finds its finished tasks by their coroutines pauses.

The run has held its rooms under 6fd6bd7e's SDK. The control keeps that SDK.
"""

import asyncio

import lab
import released
from tidewater import Flow, Service, Signal, View

shop, confirmed, stage = Service("shop", shards=1), Signal("confirmed"), View("stage", str)


@shop.workflow(expose=True, signals=[confirmed], views=[stage])
async def book(flow: Flow) -> list[str]:
    rooms = {flow.call(lab.hold, 0, key=room, undo=lab.release): room for room in ("101", "102")}
    done, _ = await asyncio.wait(map(asyncio.create_task, rooms))
    held = sorted(rooms[task.get_coro()] for task in done)
    flow.publish(stage, "held")
    await flow.signal(confirmed)
    return held


def case(it):
    def settled():
        run = it.http.get("/v1/runs/shop/book/1").json()
        return run if run.get("state") in ("succeeded", "failed", "paused") else None

    released.restart_worker(it)
    it.client.start(book, id="1")
    lab.until(lambda: it.client.view(book, stage, id="1"), "the wait")
    released.restart_worker(it) if lab.CONTROL else it.restart_worker()
    it.client.signal(book, confirmed, None, id="1")
    run = lab.until(settled, "an end or a pause", 90)
    return run["state"] == "succeeded", "a success", f"{run['state']}: {run.get('reason')}"


lab.main(case, shop, lab.hotel)
