"""Step 2: holds numbered seats, all or none. Sharded by flight."""

from dataclasses import dataclass

from tidewater import Failure, Service, State

from .order import AnySeats, Checkout, Stock, TheseSeats, Trip
from .records import record_name


@dataclass(slots=True)
class Flight:
    """Written once. Its price holds until `pricing` has one, so a flight goes on sale in one step."""

    capacity: int
    opening_price: int
    opening_turn: int = 0


@dataclass(slots=True)
class SeatRecord:
    flight: str
    seats: list[int]


service = Service("seat-hold")
flights = service.value("flights", Flight)
seats = service.pool("seats")
records = service.table("records", SeatRecord)


@service.handler
async def hold(state: State, checkout: Checkout) -> tuple[Trip, int]:
    """Also gives the flight's opening price."""
    order = checkout.order
    flight = await state.get(flights)
    if flight is None:
        raise Failure("unknown_flight")
    taken = await _take_seats(state, order.seats, flight.capacity)
    state.set(records[record_name(state, checkout.id)], SeatRecord(order.flight, taken))
    trip = Trip(checkout.id, order.traveler, order.card, order.flight, taken, order.hotel, order.car, order.points, 0)
    return trip, flight.opening_price


async def _take_seats(state: State, wanted: AnySeats | TheseSeats, capacity: int) -> list[int]:
    if "Any" in wanted:
        taken = await state.take_any(seats, wanted["Any"], of=capacity)
        if taken is None:
            raise Failure("sold_out")
        return sorted(taken)
    if max(wanted["These"]) > capacity or not await state.take_these(seats, wanted["These"]):
        raise Failure("seat_taken")
    return wanted["These"]


@service.handler
async def release(state: State, checkout: Checkout) -> None:
    row = records[record_name(state, checkout.id)]
    if record := await state.get(row):
        state.put_back(seats, record.seats)
        state.delete(row)


@service.handler(name="open")
async def put_on_sale(state: State, change: tuple[str, Stock, int]) -> int:
    """Gives the turn of the change that put the flight on sale, which may be this one."""
    _, stock, turn = change
    flight = await state.get(flights)
    if flight is None:
        state.set(flights, Flight(stock.capacity, stock.price, turn))
        return turn
    if flight.capacity != stock.capacity:
        raise Failure("capacity_is_fixed")
    return flight.opening_turn


@service.handler(query=True)
async def show(state: State) -> tuple[Flight, int] | None:
    """Gives the flight, and how many of its seats are held."""
    flight = await state.get(flights)
    return None if flight is None else (flight, await state.taken(seats))
