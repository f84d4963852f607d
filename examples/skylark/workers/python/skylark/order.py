"""A checkout's data, in the shapes that it takes on its way through the services. Money is in cents."""

from dataclasses import dataclass
from typing import TypedDict, final


@final
class AnySeats(TypedDict):
    Any: int


@final
class TheseSeats(TypedDict):
    These: list[int]


@dataclass(slots=True)
class Order:
    traveler: str
    card: str
    flight: str
    seats: AnySeats | TheseSeats
    hotel: str | None
    car: str | None
    points: int


@dataclass(slots=True)
class Checkout:
    """The input of the first step, and of every undo."""

    id: str
    order: Order


@dataclass(slots=True)
class Trip:
    """A checkout that holds its seats."""

    checkout: str
    traveler: str
    card: str
    flight: str
    seats: list[int]
    hotel: str | None
    car: str | None
    points: int
    subtotal: int


@dataclass(slots=True)
class Charge:
    checkout: str
    card: str
    amount: int
    flight: str
    seats: list[int]


@dataclass(slots=True)
class Paid:
    checkout: str
    seats: list[int]
    amount: int


@dataclass(slots=True)
class Booking:
    code: str
    seats: list[int]
    amount: int


@dataclass(slots=True)
class Stock:
    capacity: int
    price: int
