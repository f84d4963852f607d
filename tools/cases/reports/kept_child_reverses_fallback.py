"""One of two gathered children fails. A fallback holds the other's seat, and the code then joins that other and catches its failure.

The run succeeds, so the seat must be held. With --timeout, the code waits for the child for a second, and goes on without it.
The control never waits for the child.
"""

import sys

import lab

CATCH = """try:
            await flow.child(flight, "ada", id="flight")
        except Failure:
            pass"""
TIMEOUT = 'await asyncio.wait([asyncio.create_task(flow.child(flight, "ada", id="flight"))], timeout=1)'
CODE = """
held = shop.value("held", bool)
@shop.handler
async def hold(state: State) -> None:
    state.set(held, True)
@shop.handler
async def release(state: State) -> None:
    state.delete(held)
@shop.handler(query=True)
async def is_held(state: State) -> bool:
    return bool(await state.get(held))
ready = Signal("ready")

@shop.workflow(signals=[ready], expose=True)
async def hotel(flow: Flow, traveler: str) -> None:
    await flow.signal(ready)
    raise Failure("no room")

@shop.workflow(signals=[ready], expose=True)
async def flight(flow: Flow, traveler: str) -> None:
    await flow.call(hold, key=traveler, undo=release)
    await flow.signal(ready)
    raise Failure("overbooked")

@shop.workflow(expose=True)
async def package(flow: Flow, traveler: str) -> None:
    await flow.call(hold, key=traveler, undo=release)

@shop.workflow(expose=True)
async def trip(flow: Flow) -> None:
    try:
        await asyncio.gather(flow.child(hotel, "ada", id="hotel"), flow.child(flight, "ada", id="flight"))
    except Failure:
        await flow.child(package, "ada", id="package")
        JOIN

serve(shop)
""".replace("JOIN", "pass" if lab.CONTROL else TIMEOUT if "--timeout" in sys.argv else CATCH)


def case(it):
    def is_held():
        return it.insist("GET", "/v1/queries/shop/is_held/ada")[1]

    it.up()
    it.worker(CODE)
    it.start("trip", 1)
    lab.need(90, lambda: is_held() is True, "the flight's seat")
    lab.need(90, lambda: it.signal("hotel", "hotel", "ready", 1)[0] in (200, 202), "the hotel's run")
    lab.need(0, lambda: it.result("package", "package", 90), "the fallback")
    if "--timeout" not in sys.argv:
        it.signal("flight", "flight", "ready", 1)
    result = lab.need(0, lambda: it.result("trip", 1, 90), "the run's end")
    lab.need(0, lambda: it.result("flight", "flight", 90), "the child's end")
    return result["status"] == "succeeded" and is_held() is True, "a success, with the seat held", (result, is_held())


lab.main(case)
