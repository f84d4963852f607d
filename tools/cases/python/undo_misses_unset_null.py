"""After the SDK's upgrade, an undo with no hint, or with a type of its own, no longer gets its chain's unset nulls.

The refund fails, and the charge stands. The control keeps 6fd6bd7e's SDK.
"""

import lab
import released
from pydantic import BaseModel
from tidewater import Failure, Flow, Service, State

shop = Service("shop", shards=1)
paid = shop.value("paid", int)


class Charge(BaseModel):
    cents: int
    coupon: str | None = None


class Refund(BaseModel):
    cents: int
    coupon: str | None


@shop.handler
async def charge(state: State, order: Charge) -> None:
    state.set(paid, order.cents)


@shop.handler
async def refund(state: State, order: Refund) -> None:
    state.set(paid, 0)


@shop.handler(query=True)
async def total(state: State) -> int | None:
    return await state.get(paid)


@shop.workflow(expose=True)
async def buy(flow: Flow) -> None:
    await flow.call(charge, Charge(cents=500), key="ada", undo=refund)
    raise Failure("sold out")


def case(it):
    if lab.CONTROL:
        released.restart_worker(it)
    it.client.start(buy, id="1")
    assert it.settle(buy, "1", 90).state != "running", "the run did not end"
    cents = it.client.query(total, key="ada")
    return cents == 0, "0 cents paid", f"{cents} cents paid"


lab.main(case, shop)
