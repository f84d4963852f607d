"""Two exceptions break the code that reports them, so the node hears nothing until the time limit.

By default a handler raises a dataclass that is a `Failure`. With --stop, a blocking effect raises `StopIteration`.
"""

from dataclasses import dataclass

import lab
from tidewater import Failure, Flow, Service, State

shop = Service("shop", shards=1)


@dataclass
class SoldOut(Failure):
    item: str


@shop.handler
async def take(state: State) -> None:
    raise Failure("sold out") if lab.CONTROL else SoldOut("tea")


def send(name: str) -> str:
    return [][0] if lab.CONTROL else next(it for it in ["bob"] if it == name)  # noqa: PLE0643


mail = shop.idempotent("mail", call=send, attempts=1)


@shop.workflow(expose=True)
async def order(flow: Flow) -> None:
    await flow.call(mail if lab.flag("stop") else take, "ada", key="k")


def case(it):
    it.client.start(order, id="1")
    state = it.settle(order, "1", 20).state
    return state == "failed", "a failed run within 20 s", state


lab.main(case, shop)
