"""Step 3: quotes the fare. Sharded by flight.

A request for a new price that was given up may still arrive, after later ones. So each takes a turn first, and one
whose turn has been overtaken is dropped.
"""

from dataclasses import dataclass

from tidewater import Service, State

from .order import Trip
from .records import record_name


@dataclass(slots=True)
class PricingRecord:
    fare: int


@dataclass(slots=True)
class Turns:
    given: int = 0
    used: int = 0


service = Service("pricing")
prices = service.value("prices", int)  # a flight with none still has its opening price
turns = service.value("turns", Turns)
records = service.table("records", PricingRecord)


@service.handler
async def quote(state: State, held: tuple[Trip, int]) -> Trip:
    trip, opening_price = held
    price = await state.get(prices)
    trip.subtotal = (opening_price if price is None else price) * len(trip.seats)
    state.set(records[record_name(state, trip.checkout)], PricingRecord(trip.subtotal))
    return trip


@service.handler(name="take-turn")
async def take_turn(state: State) -> int:
    known = await state.get(turns) or Turns()
    known.given += 1
    state.set(turns, known)
    return known.given


@service.handler
async def reprice(state: State, change: tuple[str, int, int]) -> None:
    _, price, turn = change
    known = await state.get(turns) or Turns()
    if turn > known.used:
        state.set(turns, Turns(known.given, turn))
        state.set(prices, price)


@service.handler(query=True)
async def show(state: State) -> int | None:
    return await state.get(prices)
