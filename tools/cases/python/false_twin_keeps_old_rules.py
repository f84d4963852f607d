"""A run that has met no old rule keeps the old rules through an upgrade, so a loser's undo reverses the winner's hold.

Under 6fd6bd7e it paid through a `gather` with a deadline, and a later payment timed out and was refunded. Both versions' rules
refund that. In the control the `gather` has no deadline.
"""

import asyncio
import contextlib
import os

import lab
from tidewater import Flow, Service, Signal, State

shop = Service("shop", shards=1)
go = Signal("go")
refunded = shop.value("refunded", bool)


@shop.handler
async def debit(state: State, seconds: int) -> None:
    await asyncio.sleep(seconds)


@shop.handler
async def refund(state: State) -> None:
    state.set(refunded, True)


@shop.handler(query=True)
async def is_refunded(state: State) -> bool:
    return bool(await state.get(refunded))


@shop.workflow(expose=True, signals=[go])
async def book(flow: Flow) -> str:
    def pay(account, seconds):
        return flow.call(debit, seconds, key=account, undo=refund)

    async with asyncio.timeout(None if lab.CONTROL else 600):
        await asyncio.gather(pay("ada", 0), pay("bob", 1))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(pay("ada", 4), 1)
    await flow.signal(go)
    holds = [asyncio.create_task(flow.call(lab.hold, seconds, key="ritz", undo=lab.release)) for seconds in (0, 2)]
    done, pending = await asyncio.wait(holds, return_when=asyncio.FIRST_COMPLETED)
    for loser in pending:
        loser.cancel()
    await flow.sleep(1)
    return done.pop().result()


def case(it):
    lab.until(lambda: it.http.put("/v1/workflows/shop/book/1?wait=false").is_success, "the start")
    lab.until(lambda: it.http.get("/v1/queries/shop/is_refunded/ada").json() is True, "the refund")
    it.stop_workers()
    lab.stop(it.up, 60)
    lab.SERVER, os.environ["PYTHONPATH"] = NEW_SERVER, NEW_SDK
    (it.folder / "cluster.json").unlink(missing_ok=True)
    it.up = lab.Process(it.scratch / "up.log", [NEW_SERVER, "up", "--dir", it.folder], start_new_session=False)
    it.connect()
    lab.time.sleep(2)
    it.client.signal(book, go, None, id="1")
    status = it.ended(book, "1")
    assert status.output == "held", status
    is_held = it.client.query(lab.is_held, key="ritz")
    return is_held, "a held room", f"a {'held' if is_held else 'free'} room, with the leftovers {status.leftovers}"


def start_on_release(it, folder, services, start=lab.Lab.__init__):
    release = os.environ["TIDEWATER_RELEASE"]
    lab.SERVER, os.environ["PYTHONPATH"] = f"{release}/bin/tidewater", f"{release}/sdks/python/src"
    start(it, folder, services)


NEW_SERVER, NEW_SDK = lab.SERVER, os.environ["PYTHONPATH"]
lab.Lab.__init__ = start_on_release
lab.main(case, shop, lab.hotel)
