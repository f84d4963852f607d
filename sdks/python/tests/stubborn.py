"""Drops runs whose code catches everything, and prints how many of their frames are left."""

import asyncio
import gc
import sys
import weakref

from tidewater import Service, Signal, View, _flow

service, job, seen = Service("s"), Signal("job"), View("seen")
locals_left = weakref.WeakSet()


async def limited(flow):
    async with asyncio.timeout(5):
        flow.publish(seen, 1)
        await flow.signal(job)


async def insist(wait):
    locals_left.add(_local := asyncio.Event())
    while True:
        try:  # noqa: SIM105
            await wait()
        except BaseException:
            pass


@service.workflow
async def consume(flow, way):
    shared = asyncio.create_task(flow.signal(job))
    waits = {
        "signal": lambda: flow.signal(job),
        "sleep": lambda: asyncio.sleep(1),
        "timeout": lambda: limited(flow),
        "shared": lambda: shared,
        "nested": lambda: insist(lambda: flow.signal(job)),
        "gather": lambda: asyncio.gather(flow.signal(job), limited(flow)),
    }
    await insist(waits[way])


@service.workflow
async def collect(flow):
    gc.collect()


def decide(name, input):
    run = _flow.begin(service._definitions[name], "w", "0" * 32, input, [], 0)
    commands = run.activate([0, False, []], is_replaying=False)
    run.close()
    return commands


decide("s/consume", sys.argv[1])
print(decide("s/collect", None), len(locals_left))
