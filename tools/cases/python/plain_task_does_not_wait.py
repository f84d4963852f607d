"""A task made by `asyncio.Task(...)` watches for a signal, and ends at once though none has come. So the workflow gives up its booking.

The control has 6fd6bd7e's SDK.
"""

import asyncio

import lab
import released
from tidewater import Flow, Service, Signal

shop, withdrawn = Service("shop", shards=1), Signal("withdrawn")


@shop.workflow(expose=True, signals=[withdrawn])
async def book(flow: Flow) -> None:
    watch = asyncio.Task(flow.signal(withdrawn))
    await asyncio.wait([watch], timeout=0.1)
    flow.label("booking", "withdrawn" if watch.done() else "kept")
    watch.cancel()


def case(it):
    def settled():
        run = it.http.get("/v1/runs/shop/book/1").json()
        return run if run.get("state") in ("succeeded", "failed", "paused") else None

    released.restart_worker(it) if lab.CONTROL else it.restart_worker()
    it.client.start(book, id="1")
    run = lab.until(settled, "an end or a pause", 90)
    got = run["state"], run["labels"]
    return got == ("succeeded", {"booking": "kept"}), "a booking that is kept, since no signal was sent", got


lab.main(case, shop)
