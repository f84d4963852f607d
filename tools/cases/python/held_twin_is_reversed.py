"""A fallback that loses undoes the winner's hold, if a `gather` already held that result when the fallback was sent.

Both plans hold the same flight, each with another hotel. The code has had no result when it sends the second plan, so the two
holds are twins. In the control, the first plan's flight is still under way then.
"""

import asyncio

import lab
from tidewater import Flow, Service, Signal, State

trips = Service("trips", shards=1)
try_another = Signal("try-another")


@lab.hotel.handler
async def hold_when_open(state: State, gate: str) -> str:
    while gate and not await asyncio.to_thread(lab.Path(gate).exists):
        await asyncio.sleep(0.05)
    state.set(lab._held, True)
    return state.key


@trips.workflow(expose=True, signals=[try_another])
async def book(flow: Flow) -> list[str]:
    def plan(*holds):
        return asyncio.gather(*(flow.call(hold_when_open, gate, key=key, undo=lab.release) for key, gate in holds))

    preferred = plan(("flight", "first" if lab.CONTROL else ""), ("ritz", "first"))
    await flow.signal(try_another)
    fallback = plan(("flight", ""), ("motel", "second"))
    done, pending = await asyncio.wait([preferred, fallback], return_when=asyncio.FIRST_COMPLETED)
    for loser in pending:
        loser.cancel()
    return done.pop().result()


def case(it):
    def is_held(key):
        return it.client.query(lab.is_held, key=key)

    it.client.start(book, id="1")
    lab.until(lambda: lab.CONTROL or is_held("flight"), "the first hold")
    lab.time.sleep(1)
    it.client.signal(book, try_another, None, id="1")
    lab.until(lambda: is_held("flight"), "a hold")
    for gate in ("first", "second"):
        lab.time.sleep(2)
        (it.scratch / gate).touch()
    status = it.ended(book, "1")
    assert status.output == ["flight", "ritz"], status
    held = [key for key in ("flight", "ritz", "motel") if is_held(key)]
    return held == status.output, f"{status.output} held", f"{held} held, with the leftovers {status.leftovers}"


lab.main(case, trips, lab.hotel)
