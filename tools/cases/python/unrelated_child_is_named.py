"""A child that does nothing at all is named as perhaps reversed, and that turns a later clean refusal into a failure in doubt.

Another child has timed out, and held the key `room-7` for the input 7. In the control it holds the key `7`.
"""

import asyncio
import contextlib

import lab
from tidewater import Failure, Flow, Service

shop = Service("shop", shards=1)


@shop.workflow
async def reserve(flow: Flow, room: int) -> None:
    await flow.call(lab.hold, 0, key=str(room) if lab.CONTROL else f"room-{room}", undo=lab.release)
    await flow.sleep(3600)


@shop.workflow
async def greet(flow: Flow, name: str) -> str:
    return f"Hello, {name}"


@shop.workflow
async def plan(flow: Flow) -> str:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(flow.child(reserve, 7, id="room"), 3)
    return await flow.child(greet, "Ada", id="greeting")


@shop.workflow(expose=True)
async def book(flow: Flow) -> None:
    await flow.child(plan, id="plan")
    raise Failure("sold out")


def case(it):
    it.client.start(book, id="1")
    status = str(it.ended(book, "1"))
    assert "sold out" in status, status
    return "In doubt" not in status, "a clean failure", status


lab.main(case, shop, lab.hotel)
