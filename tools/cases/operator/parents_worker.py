"""worker.py, with a parent that awaits a slow child."""

from tidewater import Flow, serve
from worker import Payment, bank, charge, go, shop


@shop.workflow(expose=True, signals=[go])
async def approval(flow: Flow, _: int) -> int:
    return await flow.signal(go)


@shop.workflow(expose=True)
async def purchase(flow: Flow, amount: int) -> str:
    await flow.child(approval, 0, id=flow.id)
    return await flow.call(charge, Payment(flow.id, "order", amount), key=flow.id)


serve(bank, shop)
