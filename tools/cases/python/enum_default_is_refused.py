"""A model with `use_enum_values=True` and a `str` enum's member as a default can no longer be written.

The same code runs on 6fd6bd7e's SDK first. The control passes that member to the constructor.
"""

import enum

import lab
import released
from pydantic import BaseModel
from tidewater import Flow, Service, State


class Stage(str, enum.Enum):
    NEW = "new"


class Order(BaseModel, use_enum_values=True):
    item: str
    stage: Stage = Stage.NEW


shop = Service("shop", shards=1)
order = shop.value("order", Order)


@shop.handler
async def save(state: State) -> str:
    state.set(order, Order(item="lamp", stage=Stage.NEW) if lab.CONTROL else Order(item="lamp"))
    return "saved"


@shop.workflow(expose=True)
async def place(flow: Flow) -> str:
    return await flow.call(save, key=flow.id)


def case(it):
    released.restart_worker(it)
    assert it.client.run(place, id="1") == "saved"
    it.restart_worker()
    it.client.start(place, id="2")
    status = it.settle(place, "2")
    return status.output == "saved", "'saved', as before", status


lab.main(case, shop)
