"""On Python 3.11, a `wait_for` whose coroutine has handled a failed `TaskGroup` pauses its run when it times out.

The run begins under 6fd6bd7e's SDK, and reaches the `wait_for` after the SDK's upgrade. The control keeps that SDK.
"""

import asyncio

import lab
import released
from tidewater import Failure, Flow, Service, Signal, State

shop = Service("shop", shards=1)
go, approval = Signal("go"), Signal("approval")


@shop.handler
async def screen(state: State) -> None:
    if state.key == "credit":
        raise Failure("a person must look at this")


async def get_approval(flow: Flow) -> None:
    try:
        async with asyncio.TaskGroup() as group:
            for check in ("fraud", "credit"):
                group.create_task(flow.call(screen, key=check))
    except* Failure:
        await flow.signal(approval)


@shop.workflow(expose=True, signals=[go, approval])
async def book(flow: Flow) -> str:
    await flow.call(lab.hold, 0, key=flow.id, undo=lab.release)
    await flow.signal(go)
    try:
        await asyncio.wait_for(get_approval(flow), 3)
    except TimeoutError:
        await flow.compensate()
        return "expired"
    return "approved"


def case(it):
    released.restart_worker(it)
    it.client.start(book, id="1")
    lab.until(lambda: it.client.query(lab.is_held, key="1"), "the hold")
    released.restart_worker(it) if lab.CONTROL else it.restart_worker()
    it.client.signal(book, go, None, id="1")
    status = it.settle(book, "1", 90)
    room = "held" if it.client.query(lab.is_held, key="1") else "free"
    return status.output == "expired", "expired, and a free room", f"{status.output or status.state}, and a {room} room"


lab.main(case, shop, lab.hotel)
