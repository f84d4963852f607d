"""A step with no hint does not get a model's unset nulls, if its undo has that model as its hint.

The control has 6fd6bd7e's SDK.
"""

import lab
import released
from pydantic import BaseModel
from tidewater import Flow, Service, State

shop = Service("shop", shards=1)


class Charge(BaseModel):
    cents: int
    coupon: str | None = None


@shop.handler
async def charge(state: State, order) -> int:
    return 0 if order["coupon"] else order["cents"]


@shop.handler
async def refund(state: State, order: Charge) -> None: ...


@shop.workflow(expose=True)
async def buy(flow: Flow) -> int:
    return await flow.call(charge, Charge(cents=500), key="ada", undo=refund)


def case(it):
    if lab.CONTROL:
        released.restart_worker(it)
    it.client.start(buy, id="1")
    status = it.settle(buy, "1", 90)
    return status.output == 500, 500, status.output or status.reason


lab.main(case, shop)
