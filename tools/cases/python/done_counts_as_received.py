"""The usual clean-up `if not task.done(): task.cancel()` makes a result count as received, though no code has had it.

A signal then vanishes, and a failed run hides a charge. With --callback, `add_done_callback` loses the signal.
"""

import asyncio

import lab
from tidewater import Failure, Flow, Service, Signal

shop, note = Service("shop", shards=1), Signal("note", str)


async def send(cents: int) -> str:
    open("charged", "w").close()  # noqa: ASYNC230
    return "approved"


charge = shop.at_most_once("charge", call=send, resolve=send)


@shop.workflow(expose=True, signals=[note])
async def order(flow: Flow) -> None:
    tasks = {asyncio.create_task(flow.call(charge, 500, key="card")), asyncio.create_task(flow.signal(note))}
    if lab.flag("callback") and not lab.CONTROL:
        for task in tasks:
            task.add_done_callback(tasks.discard)
    try:
        await flow.sleep(2)
        raise Failure("sold out")
    finally:
        for task in tasks:
            if lab.CONTROL or lab.flag("callback") or not task.done():
                task.cancel()


def case(it):
    assert it.client.signal_with_start(order, None, note, "ring twice", id="1", signal_id="n1") == "durable"
    status = it.ended(order, "1")
    assert (it.scratch / "charged").exists()
    is_right = status.in_doubt and status.unread_signals == (("note", "n1"),)
    return is_right, "a failure in doubt, with the signal unread", f"in_doubt={status.in_doubt}, unread={status.unread_signals}, reason {status.reason!r}"


lab.main(case, shop)
