"""A deploy adds a field with a default to a step's type. A run in flight then fits neither the new build nor the old one.

The new build's replay writes the default, and the old build cannot read the new handler's result. The control's default is `None`.
"""

from dataclasses import dataclass

import lab
from tidewater import Failure, Flow, Retry, Service, State


@dataclass
class Order:
    item: str
    if lab.flag("new-build"):
        is_gift: bool | None = None if lab.CONTROL else False


shop = Service("shop", shards=1)


@shop.handler
async def pack(state: State, order: Order) -> Order:
    lab.Path("asked").touch()
    if not lab.Path("in-stock").exists():
        raise Failure("not in stock yet", retryable=True)
    return order


@shop.workflow(expose=True)
async def buy(flow: Flow, order: Order) -> str:
    return (await flow.call(pack, order, key=flow.id, retry=Retry(attempts=None, longest_pause=0.5))).item


def case(it):
    it.client.start(buy, Order("book"), id="1")
    lab.until((it.scratch / "asked").exists, "the first try")
    it.restart_worker("--new-build")
    (it.scratch / "in-stock").touch()
    it.settle(buy, "1", 12)
    it.start_worker()
    status = it.settle(buy, "1", 10)
    return status.output == "book", "a run that ends under one of the two builds", status


lab.main(case, shop)
