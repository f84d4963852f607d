"""A row of `Open | Shipped`, both with extra="forbid", that 6fd6bd7e's SDK wrote as `Shipped` is read as `Open`.

The order is shipped twice. The control's `tracking` is not null.
"""

import lab
import released
from pydantic import BaseModel
from tidewater import Flow, Service, State


class Open(BaseModel, extra="forbid"):
    item: str


class Shipped(BaseModel, extra="forbid"):
    item: str
    tracking: str | None


shop = Service("shop", shards=1)
order = shop.value("order", Open | Shipped)


@shop.handler
async def ship(state: State, tracking: str | None) -> str:
    found = await state.get(order) or Open(item="lamp")
    if isinstance(found, Shipped):
        return "already shipped"
    state.set(order, Shipped(item=found.item, tracking=tracking))
    return "shipped now"


@shop.workflow(expose=True)
async def deliver(flow: Flow, tracking: str | None) -> str:
    return await flow.call(ship, tracking, key="order")


def case(it):
    released.restart_worker(it)
    assert it.client.run(deliver, "T1" if lab.CONTROL else None, id="1") == "shipped now"
    assert it.client.run(deliver, "T2", id="2") == "already shipped"
    it.restart_worker()
    it.client.start(deliver, "T3", id="3")
    status = it.ended(deliver, "3")
    return status.output == "already shipped", "'already shipped'", repr(status.output)


lab.main(case, shop)
