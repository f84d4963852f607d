"""worker.py with more workflows: some try one invoice twice, and one has a rate."""

from tidewater import Call, Failure, Flow, Limit, serve
from worker import Payment, bank, go, pay, post, shop


def send_offer(payment: Payment, call: Call) -> str:
    return post("pay", payment, call.idempotency_key)


offer = bank.idempotent("offer", call=send_offer)


@shop.workflow(expose=True, signals=[go])
async def insist(flow: Flow, amount: int) -> str:
    """Offers an invoice until it is approved, and ships later."""
    while await flow.call(offer, Payment(flow.id, "march", amount), key=flow.id) != "approved":
        await flow.signal(go)
    await flow.signal(go)
    return "shipped"


@shop.workflow
async def collect(flow: Flow, payment: Payment) -> str:
    return await flow.call(pay, payment, key=payment.run)


@shop.workflow(expose=True, signals=[go])
async def delegate(flow: Flow, amount: int) -> str:
    """`dun`, with each try in a child."""
    try:
        return await flow.child(collect, Payment(flow.id, "march", amount), id=flow.id + "-1")
    except Failure:
        await flow.signal(go)
        return await flow.child(collect, Payment(flow.id, "march", amount), id=flow.id + "-2")


@shop.workflow(expose=True, limit=Limit(rate=1, per=1))
async def tick(flow: Flow, number: int) -> int:
    return number


@shop.workflow(expose=True, signals=[go])
async def remind(flow: Flow, tries: int) -> str:
    """`dun`, with each try in a run of its own."""
    await flow.signal(go)
    try:
        return await flow.call(pay, Payment(flow.id, "march", 100), key=flow.id)
    except Failure as failure:
        if tries == 1 or "declined" not in str(failure):
            raise
    await flow.continue_as(tries - 1)


serve(bank, shop)
