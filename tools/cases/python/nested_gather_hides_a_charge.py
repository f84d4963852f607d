"""A timeout cancels a gather that holds a finished gather of two charges. The run fails cleanly.

The code never looks at a task. The control has the same three waits in one gather.
"""

import asyncio

import lab
from tidewater import Flow, Service, Signal

shop, approve = Service("shop", shards=1), Signal("approve")


async def send(card: str) -> str:
    open(f"charged-{card}", "w").close()  # noqa: ASYNC230
    return "approved"


charge = shop.at_most_once("charge", call=send, resolve=send)


@shop.workflow(expose=True, signals=[approve])
async def order(flow: Flow) -> None:
    charges = [flow.call(charge, card, key=card) for card in "ab"]
    sides = charges if lab.CONTROL else [asyncio.gather(*charges)]
    await asyncio.wait_for(asyncio.gather(*sides, flow.signal(approve)), 2)


def case(it):
    it.client.start(order, id="1")
    status = it.ended(order, "1")
    assert len(list(it.scratch.glob("charged-*"))) == 2
    return status.in_doubt, "a failure in doubt after two charges", f"in_doubt={status.in_doubt}, reason {status.reason!r}"


lab.main(case, shop)
