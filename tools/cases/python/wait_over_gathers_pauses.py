"""`asyncio.wait` over gathers gives sets whose order depends on addresses. Cancelling the losers pauses a replay."""

import asyncio

import lab
from tidewater import Flow, Service, Signal, View

shop, go, stage = Service("shop", shards=1), Signal("go"), View("stage", str)


@shop.workflow(expose=True, signals=[go], views=[stage])
async def fastest(flow: Flow) -> str:
    async def as_task(pair):
        return await pair

    pairs = [asyncio.gather(flow.sleep(span), flow.sleep(span)) for span in (0.1, 60, 70, 80, 90)]
    if lab.CONTROL:
        pairs = [asyncio.create_task(as_task(pair)) for pair in pairs]
    _, losers = await asyncio.wait(pairs, return_when=asyncio.FIRST_COMPLETED)
    for loser in losers:
        loser.cancel()
    flow.publish(stage, "chosen")
    await flow.signal(go)
    return "done"


def case(it):
    ids = list(map(str, range(10)))
    for id in ids:
        it.client.start(fastest, id=id)
        lab.until(lambda: it.client.view(fastest, stage, id=id), "the choice")  # noqa: B023
    it.restart_worker()
    for id in ids:
        it.client.signal(fastest, go, None, id=id)
    ended = sum(it.settle(fastest, id, 8 if id == "0" else 0.5).state == "succeeded" for id in ids)
    return ended == 10, "10 runs to end after a restart of the same code", ended


lab.main(case, shop)
