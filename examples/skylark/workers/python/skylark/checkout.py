"""The checkout: nine steps as one chain, in which each hands its result straight to the next."""

from dataclasses import dataclass
from typing import TypedDict

from tidewater import Failure, Flow, Service

from . import fraud, pricing, seat_hold
from .order import Booking, Charge, Checkout, Order, Paid, Trip

# These services are in TypeScript.
record_order = Service.elsewhere("cart").step("record", Checkout, Checkout)
spend_points = Service.elsewhere("loyalty").step("spend", Trip, Trip)
refund_points = Service.elsewhere("loyalty").step("refund", Checkout, None)
hold_room = Service.elsewhere("hotel").step("hold", Trip, Trip)
release_room = Service.elsewhere("hotel").step("release", Checkout, None)
hold_car = Service.elsewhere("car").step("hold", Trip, Charge)
release_car = Service.elsewhere("car").step("release", Checkout, None)
charge = Service.elsewhere("payment").step("charge", Charge, Paid)
confirm = Service.elsewhere("confirmation").step("confirm", Paid, Booking)

# Each with the checkout's status, as an operator reads it.
REFUSALS = {
    "unknown_flight": "unknown flight",
    "sold_out": "flight sold out",
    "seat_taken": "seat taken",
    "fraud": "refused at fraud check",
    "not_enough_points": "not enough points",
    "unknown_hotel": "unknown hotel",
    "no_room": "no room left",
    "unknown_car": "unknown car",
    "no_car": "no car left",
    "declined": "declined at payment",
    "payment_unresolved": "unresolved at payment",
}


class Booked(TypedDict):
    Ok: Booking


class Refused(TypedDict):
    Err: str


@dataclass(slots=True)
class Ending:
    order: Order  # a later `GET` has only the id, and must still name the shards
    result: Booked | Refused


service = Service("checkout")


async def book_by_chain(flow: Flow, checkout: Checkout) -> Booking:
    order = checkout.order
    return await (
        flow.chain(checkout)
        .step(record_order, key=order.traveler)
        .step(seat_hold.hold, key=order.flight, undo=seat_hold.release)
        .step(pricing.quote, key=order.flight)
        .step(fraud.screen, key=order.card)
        .step(spend_points, key=order.traveler, undo=refund_points)
        .step(hold_room, key=order.hotel or flow.id, undo=release_room)
        .step(hold_car, key=order.car or flow.id, undo=release_car)
        .step(charge, key=flow.id)
        .step(confirm, key=flow.id)
    )


async def book_by_calls(flow: Flow, checkout: Checkout) -> Booking:
    flow, order = flow.shielded(), checkout.order
    hotel, car = order.hotel or flow.id, order.car or flow.id
    await flow.call(record_order, checkout, key=order.traveler)
    held = await flow.call(seat_hold.hold, checkout, key=order.flight)
    flow.undo_with(seat_hold.release, checkout, key=order.flight)
    trip = await flow.call(pricing.quote, held, key=order.flight)
    trip = await flow.call(fraud.screen, trip, key=order.card)
    trip = await flow.call(spend_points, trip, key=order.traveler)
    flow.undo_with(refund_points, checkout, key=order.traveler)
    trip = await flow.call(hold_room, trip, key=hotel)
    flow.undo_with(release_room, checkout, key=hotel)
    due = await flow.call(hold_car, trip, key=car)
    flow.undo_with(release_car, checkout, key=car)
    paid = await flow.call(charge, due, key=flow.id)
    return await flow.call(confirm, paid, key=flow.id)


@service.workflow
async def checkout(flow: Flow, order: Order) -> Ending:
    """A checkout that is refused still has an `Ending`. The workflow itself fails only if it is left in doubt."""
    is_awaited = flow.was_patched("await-steps")
    flow.label("traveler", order.traveler)
    try:
        # Only Rust's workers begin a checkout by calls, and it ends in the way that it began.
        book = book_by_calls if is_awaited else book_by_chain
        booking = await book(flow, Checkout(flow.id, order))
    except Failure as failure:
        await flow.compensate()
        if failure.reason not in REFUSALS:
            raise
        flow.label("status", REFUSALS[failure.reason])
        return Ending(order, Refused(Err=failure.reason))
    flow.label("status", "confirmed")
    return Ending(order, Booked(Ok=booking))
