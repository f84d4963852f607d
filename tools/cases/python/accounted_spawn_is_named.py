"""A child spawns a notice through `accounted_for`, as the guide advises. Its parent later undoes a loser, and names that child,
which turns a clean refusal above it into a failure in doubt. In the control the child awaits the notice.
"""

import asyncio
import contextlib

import lab
from tidewater import Failure, Flow, Service

shop = Service("shop", shards=1)


@shop.workflow
async def reserve(flow: Flow, room: str) -> None:
    await flow.call(lab.hold, 0, key=room, undo=lab.release)
    await flow.sleep(3600)


@shop.workflow
async def greet(flow: Flow) -> None:
    pass


@shop.workflow
async def welcome(flow: Flow) -> None:
    await (flow.child if lab.CONTROL else flow.accounted_for().spawn)(greet, id="greeting")


@shop.workflow
async def plan(flow: Flow) -> None:
    await flow.child(welcome, id="welcome")
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(flow.child(reserve, "ritz", id="room"), 3)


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
