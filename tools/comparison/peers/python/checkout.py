"""The nine steps, as in `checkout/checkout.go`, for both peers' Python SDKs."""

import functools
import os
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp

Json = dict[str, Any]

SEAT_PRICE, ROOM_PRICE, CAR_PRICE = 21_900, 12_000, 4_500
CHARGES = "http://127.0.0.1:6000/charges"

_seats_held: Counter[str] = Counter()


async def run(
    id: str, order: Json, add: Callable[[str, str, int], Awaitable[int]], pay: Callable[[Json], Awaitable[str]]
) -> Json:
    """`add` and `pay` are `add_in_memory` and `send`, made durable."""
    fare = order["seats"] * SEAT_PRICE
    await add("cart", order["traveler"], 1)
    held = await add("seat-hold", order["flight"], order["seats"])
    await add("pricing", order["flight"], fare)
    await add("fraud", order["card"], 1)
    await add("loyalty", order["traveler"], order["points"])
    await add("hotel", order["hotel"], 1)
    await add("car", order["car"], 1)
    seats = list(range(held - order["seats"] + 1, held + 1))
    bill = {"seats": seats, "amount": fare + ROOM_PRICE + CAR_PRICE - order["points"]}
    if await pay({"checkout": id, "card": order["card"], "flight": order["flight"], **bill}) != "approved":
        return {"id": id, "status": "failed"}
    await add("confirmation", id, 1)
    return {"id": id, "status": "confirmed", "booking": f"B{id}", **bill}


async def add_in_memory(service: str, key: str, count: int) -> int:
    """The cheapest step that still gives a right answer. Each process numbers seats from a range of its own."""
    if service != "seat-hold":
        return count
    _seats_held[key] += count
    return os.getpid() * 1_000_000 + _seats_held[key]


async def send(charge: Json) -> str:
    async with _gateway().post(CHARGES, json=charge) as response:
        return str((await response.json(content_type=None))["status"])


@functools.cache
def _gateway() -> aiohttp.ClientSession:
    return aiohttp.ClientSession()
