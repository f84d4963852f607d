"""One AsyncClient is given 3,000 runs at once, on an idle cluster. The control sends the same, 32 at a time."""

import asyncio
import collections
import os
import threading
import time

import lab
from tidewater import AsyncClient, Flow, Service

RUNS, LONGEST = 3000, 90
shop = Service("shop", shards=1)


@shop.workflow(expose=True)
async def echo(flow: Flow, number: int) -> int:
    return number


async def burst(folder, outcomes):
    places = asyncio.Semaphore(32 if lab.CONTROL else RUNS)

    async def one(client, number):
        async with places:
            try:
                outcomes["right" if await client.run(echo, number, id=str(number)) == number else "wrong"] += 1
            except Exception as error:  # noqa: BLE001
                outcomes[type(error).__name__] += 1

    async with AsyncClient(folder) as client:
        await asyncio.gather(*(one(client, number) for number in range(RUNS)))


def case(it):
    outcomes, began = collections.Counter(), time.monotonic()
    sender = threading.Thread(target=lambda: asyncio.run(burst(it.folder, outcomes)), daemon=True)
    sender.start()
    sender.join(LONGEST)
    got = f"{dict(outcomes)} after {time.monotonic() - began:.0f} s, with {os.times().user:.0f} s of the client's processor"
    return outcomes["right"] == RUNS, f"{RUNS} outputs from a healthy cluster", got


lab.main(case, shop)
