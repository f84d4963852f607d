"""Orders and refunds, for a shop whose data is in a SQL database and whose risk service is in TypeScript."""

import asyncio
from dataclasses import dataclass

from tidewater import Failure, Flow, Limit, Service, Signal, State, current_call, serve

import outside

APPROVAL_SECONDS = 3 * 86_400

shop = Service("shop")


@dataclass
class Order:
    id: str
    customer: str
    cents: int


@dataclass
class Refund:
    order: str
    cents: int
    requester: str


@dataclass
class Decision:
    approver: str
    cents: int


@dataclass
class Declined(Failure):
    """The gateway has refused the card."""

    code: str


@dataclass
class OverLimit(Failure):
    """Raised in risk.mjs."""

    limit: int


screen = Service.elsewhere("risk").step("screen", Order, Order)
unscreen = Service.elsewhere("risk").step("unscreen", Order, type(None))
decision = Signal("decision", Decision)
one_per_order = shop.limiter("one-per-order", Limit(concurrency=1))
notes = shop.value("notes", list[str])


@shop.step
def mark_failed(order: Order) -> None:
    outside.execute("UPDATE orders SET status = 'failed' WHERE id = ?", order.id)


@shop.step(undo=mark_failed)
def insert(order: Order) -> None:
    outside.execute("INSERT OR IGNORE INTO orders VALUES (?, ?, ?, 'new')", order.id, order.customer, order.cents)


@shop.step
def charge(customer: str, cents: int) -> None:
    if code := outside.charge(customer, cents, key=current_call().idempotency_key):
        raise Declined(code)


@shop.step
def mark_paid(order_id: str) -> None:
    outside.execute("UPDATE orders SET status = 'paid' WHERE id = ?", order_id)


@shop.step
def refundable(order_id: str) -> int:
    paid = outside.total("SELECT sum(cents) FROM orders WHERE id = ? AND status = 'paid'", order_id)
    return paid - outside.total("SELECT sum(cents) FROM refunds WHERE order_id = ?", order_id)


@shop.step
def pay_back(order_id: str, cents: int) -> None:
    key = current_call().idempotency_key
    outside.refund(order_id, cents, key=key)
    outside.execute("INSERT OR IGNORE INTO refunds VALUES (?, ?, ?)", key, order_id, cents)


mail = shop.step(outside.mail)


@shop.handler
async def add_note(state: State, text: str) -> None:
    state.set(notes, [*(await state.get(notes) or []), text])


@shop.handler(query=True)
async def notes_on(state: State) -> list[str]:
    return await state.get(notes) or []


@shop.workflow(expose=True)
async def place(flow: Flow, order: Order) -> None:
    flow.label("customer", order.customer)
    try:
        await flow.call(screen, order, key=order.customer, undo=unscreen)
    except OverLimit as refusal:
        await mail(order.customer, f"You can spend {refusal.limit} cents at most.")
        raise
    await insert(order)
    await charge(order.customer, order.cents)
    await mark_paid(order.id)
    await mail(order.customer, f"Thank you for order {order.id}.")


@shop.workflow(expose=True, signals=[decision])
async def refund(flow: Flow, wanted: Refund) -> str:
    async with flow.acquire(one_per_order, key=wanted.order):
        most = min(wanted.cents, await refundable(wanted.order))
        try:
            async with asyncio.timeout(APPROVAL_SECONDS):
                cents = await approved_cents(flow, wanted, most)
        except TimeoutError:
            return "expired"
        await pay_back(wanted.order, cents)
        return "refunded"


async def approved_cents(flow: Flow, wanted: Refund, most: int) -> int:
    while True:
        given = await flow.signal(decision)
        if given.approver != wanted.requester and 0 < given.cents <= most:
            return given.cents
        await flow.call(add_note, f"{given.approver} cannot approve {given.cents} cents", key=wanted.order)


if __name__ == "__main__":
    serve(shop)
