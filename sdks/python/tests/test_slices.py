import asyncio
import collections
import time

from stand_in import connected, start

from tidewater import Flow, Service

step = Service.elsewhere("other").step("step")


async def test_many_replays_share_one_slice_of_each_turn_of_the_event_loop() -> None:
    service, turn, activations = Service("s"), 0, collections.Counter[int]()

    @service.workflow(name="w")
    async def code(flow: Flow) -> None:
        for _ in range(3):
            await flow.call(step, key="k")
            activations[turn] += 1
            time.sleep(0.025)

    async def count_turns() -> None:
        nonlocal turn
        while True:
            await asyncio.sleep(0)
            turn += 1

    async with connected(service) as link:
        counting = asyncio.create_task(count_turns())
        for id in range(1, 11):
            link.send(id, start("s/w", [1, True, None], [2, True, None], [3, True, None]))
        kinds = [(await link.next(id))[0] for id in range(1, 11)]
        counting.cancel()

    assert kinds == ["decision"] * 10
    assert activations.total() == 30
    # Each activation outlasts a slice. One of the counter's turns may touch two of the loop's.
    assert max(activations.values()) <= 2
