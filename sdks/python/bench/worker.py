"""Skylark's seat-hold step and checkout workflow, for the TypeScript SDK's `bench/stand-in.ts` to load.

With `pydantic` as its argument, the types are models and not dataclasses.
"""

import sys
from dataclasses import dataclass
from typing import TYPE_CHECKING

from tidewater import Failure, Flow, Service, State, serve

if not TYPE_CHECKING and sys.argv[1:] == ["pydantic"]:
    import pydantic

    def dataclass(kind):
        return pydantic.create_model(kind.__name__, **kind.__annotations__)


@dataclass
class Order:
    traveler: str
    card: str
    flight: str
    seats: int
    hotel: str | None
    car: str | None
    points: int


@dataclass
class Checkout:
    id: str
    order: Order


@dataclass
class Trip:
    checkout: Checkout
    seats: list[int]
    price: int


@dataclass
class Flight:
    capacity: int
    price: int


@dataclass
class Booking:
    seats: list[int]
    amount: int
    booking: str


bench = Service("bench")
flight = bench.value("flights", Flight)
seats = bench.pool("seats")
holds = bench.table("records", list[int])


@bench.handler
async def hold(state: State, checkout: Checkout) -> Trip:
    on_sale = await state.get(flight)
    if on_sale is None:
        raise Failure("unknown_flight")
    taken = await state.take_any(seats, checkout.order.seats, of=on_sale.capacity)
    if taken is None:
        raise Failure("sold_out")
    state.set(holds[state.run_id], taken)
    return Trip(checkout=checkout, seats=taken, price=on_sale.price)


@bench.step
async def price(order: Order, each: int) -> int:
    return order.seats * each


other = Service.elsewhere("other")
record, confirm = other.step("record", Checkout, Checkout), other.step("confirm", Trip, Booking)
step, undo = other.step("step", Trip, Trip), other.step("undo")


@bench.workflow
async def checkout(flow: Flow, order: Order) -> Booking:
    return await (
        flow.chain(Checkout(id=flow.id, order=order))
        .step(record, key=order.traveler)
        .step(hold, key=order.flight)
        .step(step, key=order.flight)
        .step(step, key=order.card)
        .step(step, key=order.traveler, undo=undo)
        .step(step, key=order.hotel or flow.id, undo=undo)
        .step(step, key=order.car or flow.id, undo=undo)
        .step(step, key=flow.id)
        .step(confirm, key=flow.id)
    )


serve(bench)
