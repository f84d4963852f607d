"""Plays workflows that use asyncio's combinators, with results in random orders, and prints digests of the commands."""

import asyncio
import contextlib
import hashlib
import random

from tidewater import Service
from tidewater._flow import begin

service = Service("s")
step = Service.elsewhere("other").step("step")
# Differs in each process, so that objects lie at other addresses.
litter = []


async def two(flow, number):
    litter.append([object() for _ in range(random.randrange(9))])
    await flow.call(step, number, key="k")
    return await flow.call(step, number, key="k")


async def gather(flow):
    await asyncio.gather(*(two(flow, number) for number in range(8)))


async def task_group(flow):
    async with asyncio.TaskGroup() as group:
        for number in range(8):
            group.create_task(two(flow, number))


async def timeout(flow):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(5):
            await task_group(flow)
    await two(flow, "late")


async def wait_for(flow):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(gather(flow), 5)
    await two(flow, "late")


async def wait(flow):
    tasks = [asyncio.create_task(two(flow, number)) for number in range(8)]
    _, losers = await asyncio.wait(tasks, timeout=5, return_when=asyncio.FIRST_COMPLETED)
    for task in losers:
        task.cancel()
    await two(flow, "late")


async def semaphore(flow):
    gate = asyncio.Semaphore(3)

    async def one(number):
        async with gate:
            await asyncio.sleep(1)
            await two(flow, number)

    await asyncio.gather(*map(one, range(8)))


async def as_completed(flow):
    for result in asyncio.as_completed([asyncio.create_task(two(flow, number)) for number in range(8)]):
        await flow.call(step, await result, key="k")


def play(definition, seed):
    dice, activations, decisions, waits = random.Random(seed), [[0, False, []]], [], set()
    run = begin(definition, "w", f"{seed:032x}"[::-1], None, [], 0)
    while True:
        decisions.append(run.activate(activations[-1], is_replaying=False))
        if run.is_over:
            break
        waits |= {command[1] for command in decisions[-1] if command[0] in ("chain", "sleep")}
        waits -= {command[1] for command in decisions[-1] if command[0] == "drop"}
        come = dice.sample(sorted(waits), dice.randint(1, min(3, len(waits))))
        waits -= set(come)
        activations.append([len(activations), False, [[number, True, number] for number in come]])
    assert decisions[-1][-1] == ("return", None), run.unfit
    patches = [command[1] for commands in decisions for command in commands if command[0] == "patch"]
    replay = begin(definition, "w", run.seed, None, patches, 0)
    assert [replay.activate(activation, is_replaying=True) for activation in activations] == decisions
    run.close()
    replay.close()
    return decisions


if __name__ == "__main__":
    for code in gather, task_group, timeout, wait_for, wait, semaphore, as_completed:
        definition = service._definitions[service.workflow(code).name]
        print(code.__name__, hashlib.sha256(repr([play(definition, seed) for seed in range(30)]).encode()).hexdigest())
