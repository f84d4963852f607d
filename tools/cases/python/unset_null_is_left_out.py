"""A model's field that is left at its default of None is no longer sent, so a reader that requires it refuses the step.

The same code runs on 6fd6bd7e's SDK first. The control passes None to the constructor.
"""

import lab
import released
from pydantic import BaseModel
from tidewater import Flow, Service, State


class Request(BaseModel):
    item: str
    coupon: str | None = None


class Priced(BaseModel):
    """The other service's own type, like Zod's `z.string().nullable()`."""

    item: str
    coupon: str | None


shop, prices = Service("shop", shards=1), Service("prices", shards=1)
price_of = Service.elsewhere("prices").step("price", Request, int)
REQUEST = Request(item="lamp", coupon=None) if lab.CONTROL else Request(item="lamp")


@prices.handler
async def price(state: State, priced: Priced) -> int:
    return 90 if priced.coupon else 100


@shop.workflow(expose=True)
async def quote(flow: Flow) -> int:
    return await flow.call(price_of, REQUEST, key="lamp")


def case(it):
    released.restart_worker(it)
    assert it.client.run(quote, id="1") == 100
    it.restart_worker()
    it.client.start(quote, id="2")
    status = it.settle(quote, "2", 8)
    return status.output == 100, "100, as before", status


lab.main(case, shop, prices)
