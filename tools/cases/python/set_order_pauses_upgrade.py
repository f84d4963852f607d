"""A run that 6fd6bd7e's SDK began pauses after the SDK's upgrade, if a step's input has a set of models with an unset field.

The new SDK writes that set in another order. In the control the seats' numbers sort alike in both.
"""

from dataclasses import dataclass

import lab
import released
from pydantic import BaseModel
from tidewater import Flow, Service, Signal, State

shop = Service("shop", shards=1)
go = Signal("go")
count = shop.value("count", int)


class Seat(BaseModel, frozen=True):
    number: int
    meal: str | None = None


@dataclass
class Booking:
    seats: set[Seat]


@shop.handler
async def reserve(state: State, booking: Booking) -> None:
    state.set(count, len(booking.seats))


@shop.workflow(expose=True, signals=[go])
async def book(flow: Flow, numbers: list[int]) -> str:
    await flow.call(reserve, Booking({Seat(number=it) for it in numbers}), key="flight")
    await flow.signal(go)
    return "booked"


def case(it):
    released.restart_worker(it)
    it.client.start(book, [2, 3] if lab.CONTROL else [2, 23], id="1")
    lab.until(lambda: "`go`" in it.http.get("/v1/runs").text, "the wait")
    it.restart_worker()
    it.client.signal(book, go, None, id="1")
    status = it.settle(book, "1", 90)
    return status.output == "booked", "booked", status.output or status.state


lab.main(case, shop)
