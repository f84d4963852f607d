"""An older worker fails an accepted run for good, if the new field is in a member of a union with extra="forbid".

In the control the field's type is that member alone.
"""

import time

import lab
from pydantic import BaseModel
from tidewater import Flow, Service


class Card(BaseModel, extra="forbid"):
    number: str
    if not lab.flag("older"):
        holder: str | None = None


class Transfer(BaseModel, extra="forbid"):
    iban: str


class Order(BaseModel, extra="forbid"):
    payment: Card if lab.CONTROL else Card | Transfer


shop = Service("shop", shards=1)


@shop.workflow(expose=True)
async def place(flow: Flow, order: Order) -> str:
    return "placed"


def case(it):
    it.stop_workers()
    it.client.start(place, Order(payment=Card(number="1", holder="Ada")), id="1")
    it.start_worker("--older")
    time.sleep(5)
    it.restart_worker()
    status = it.ended(place, "1")
    return status.output == "placed", "a run that waits for the newer code", status


lab.main(case, shop)
