"""A handler that only reads, and awaits everything, fails as a defect if it catches the failure of a `gather`.

The control's cart has no wrong quantity.
"""

import asyncio

import lab
from tidewater import Flow, Service, State

shop = Service("shop", shards=1)
prices = shop.table("prices", int)


@shop.handler
async def check(state: State, cart: dict[str, int]) -> str:
    async def cost(item: str, quantity: int) -> int:
        if quantity < 1:
            raise ValueError(item)
        return quantity * (await state.get(prices[item]) or 10)

    try:
        return f"total {sum(await asyncio.gather(*(cost(*it) for it in cart.items())))}"
    except ValueError as error:
        return f"wrong quantity of {error}"


@shop.workflow(expose=True)
async def quote(flow: Flow, cart: dict[str, int]) -> str:
    return await flow.call(check, cart, key="shop")


def case(it):
    it.client.start(quote, {"lamp": 1, "desk": 1 if lab.CONTROL else 0}, id="1")
    status = it.ended(quote, "1")
    return status.state == "succeeded", "the handler's answer", status


lab.main(case, shop)
