"""A chain has two limited steps: a quote, whose limit has room, and a charge, whose rate is used up. While the run waits for the
charge's permit it is cancelled, or with `--timeout` its timeout fires. Control: the quote has no limit."""

import asyncio
import sys
import time

from lab import CONTROL, main, need, note, within

TIMEOUT = "--timeout" in sys.argv


def application(tw, app):
    async def send_quote(name: str) -> str:
        return name

    async def send_charge(name: str) -> None:
        note(f"charge {name}")

    quote = app.idempotent("quote", call=send_quote, limit=None if CONTROL else tw.Limit(concurrency=100))
    charge = app.idempotent("charge", call=send_charge, limit=tw.Limit(rate=1, per=20))

    @app.workflow(expose=True)
    async def buy(flow: tw.Flow) -> None:
        chain = flow.chain(flow.id).step(quote, key=flow.id).step(charge, key=flow.id)
        if TIMEOUT:
            async with asyncio.timeout(2):
                await chain
        else:
            await chain


def case(lab):
    lab.start("buy", "first")
    need("the first run's end", lambda: lab.ended("buy", "first"))
    lab.start("buy", "second")
    need("the queue", lambda: lab.limit("charge")["waiting"])
    if not TIMEOUT:
        lab.cancel("buy", "second")
    began = time.monotonic()
    result = within(35, lambda: lab.ended("buy", "second"))
    took, charges = time.monotonic() - began, len(lab.notes("charge second"))
    return took < 10 and not charges, f"expected the run to leave the queue uncharged; got {charges} charges, and after {took:.0f} s {result}"


main(application, case)
