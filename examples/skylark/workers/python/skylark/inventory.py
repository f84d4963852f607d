"""Putting flights, hotels and cars on sale, and changing their prices."""

from dataclasses import dataclass
from typing import Literal

from tidewater import Flow, Service

from . import pricing, seat_hold
from .checkout import service as service
from .order import Stock


@dataclass(slots=True)
class StockChange:
    kind: Literal["Flight", "Hotel", "Car"]
    id: str
    stock: Stock


_RENTALS = {"Hotel": Service.elsewhere("hotel"), "Car": Service.elsewhere("car")}
_TAKE_TURN = {kind: it.step("take-turn", str, int) for kind, it in _RENTALS.items()} | {"Flight": pricing.take_turn}
_STOCK = {kind: it.step("stock", tuple[str, Stock, int], None) for kind, it in _RENTALS.items()}


@service.workflow(name="take-turn")
async def take_turn(flow: Flow, change: StockChange) -> int:
    """Gives a change its place among the item's others, and changes nothing that a client can see."""
    return await flow.call(_TAKE_TURN[change.kind], change.id, key=change.id)


@service.workflow(name="put-in-turn")
async def put_in_turn(flow: Flow, in_turn: tuple[StockChange, int]) -> None:
    """One step makes the whole change, so neither a checkout nor another change can see half of it."""
    change, turn = in_turn
    if change.kind != "Flight":
        await flow.call(_STOCK[change.kind], (change.id, change.stock, turn), key=change.id)
    elif turn > await flow.call(seat_hold.put_on_sale, (change.id, change.stock, turn), key=change.id):
        await flow.call(pricing.reprice, (change.id, change.stock.price, turn), key=change.id)
