"""A run cancels 16 children with 100,000 ids each, and then holds a room. Its shard stalls on one leader after another.

The hold has an undo, so the node searches those inputs for its key. In the control each batch is one string of the same size.
"""

import asyncio
import contextlib

import lab
from tidewater import Flow, Service, Signal

shop = Service("shop", shards=1)
stop = Signal("stop")
BATCHES, IDS, SECONDS = 16, 100_000, 60


@shop.workflow
async def mail(flow: Flow, ids: list) -> None:
    try:
        await flow.sleep(3600)
    finally:
        await flow.shielded().sleep(1)


@shop.workflow(expose=True, signals=[stop])
async def campaign(flow: Flow) -> str:
    children = []
    for batch in range(10, 10 + BATCHES):
        ids = list(range(batch * IDS, (batch + 1) * IDS))
        children.append(asyncio.create_task(flow.child(mail, [",".join(map(str, ids))] if lab.CONTROL else ids, id=str(batch))))
        await flow.sleep(0.05)
    await flow.call(lab.hold, 0, key="ready")
    await flow.signal(stop)
    for child in children:
        child.cancel()
    await asyncio.wait(children)
    return await flow.call(lab.hold, 0, key="ritz", undo=lab.release)


def case(it):
    it.client.start(campaign, id="1")
    lab.until(lambda: it.client.query(lab.is_held, key="ready"), "the children")
    lab.time.sleep(3)
    it.client.signal(campaign, stop, None, id="1")
    began, status = lab.time.monotonic(), None
    while status != "succeeded" and lab.time.monotonic() - began < SECONDS:
        lab.time.sleep(0.5)
        with contextlib.suppress(lab.httpx.HTTPError):
            status = it.http.get("/v1/workflows/shop/campaign/1").json()["status"]
    return status == "succeeded", "a success", f"{status} after {lab.time.monotonic() - began:.0f} s"


lab.main(case, shop, lab.hotel)
