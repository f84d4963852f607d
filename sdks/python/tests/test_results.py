import asyncio
import contextlib

import pytest
from test_workflows import decide, step

from tidewater import Failure, Signal

FAIL = ["fail", {"kind": "terminal", "reason": "no"}]
vote = Signal("vote")


def ok(number):
    return [number, True, None]


def call(flow):
    return flow.call(step, key="k")


async def wrapped(flow):
    return await call(flow)


async def by_await(task):
    await task


async def by_result(task):
    await asyncio.sleep(0)
    task.result()


GATHERS = [asyncio.gather, lambda task: asyncio.gather(asyncio.gather(task))]
LOOKS = [
    by_await,
    by_result,
    GATHERS[0],
    asyncio.shield,
    lambda task: asyncio.wait([task]),
    lambda task: asyncio.wait_for(task, None),
    lambda task: next(iter(asyncio.as_completed([task]))),
    GATHERS[1],
]


@pytest.mark.parametrize("work", [call, wrapped])
@pytest.mark.parametrize("look", LOOKS)
async def test_a_result_that_the_main_task_looks_at_is_received(work, look):
    async def code(flow):
        task = asyncio.create_task(work(flow))
        await flow.sleep(1)
        await look(task)
        raise Failure("no")

    patches = [["patch", "tidewater.gather", False]] if look in GATHERS else []
    assert (await decide(code, ok(2), ok(1)))[1][-1] == [*patches, FAIL]


@pytest.mark.parametrize(("work", "told"), [(call, "drop"), (wrapped, "lost")])
@pytest.mark.parametrize("begin", [asyncio.create_task, asyncio.gather, asyncio.shield])
async def test_the_result_of_an_abandoned_task_is_given_up_at_the_end(begin, work, told):
    async def code(flow):
        _abandoned = begin(work(flow))
        await flow.sleep(1)
        raise Failure("no")

    assert (await decide(code, ok(2), ok(1)))[1][-1] == [[told, 2], FAIL]


async def test_a_result_that_only_a_callback_has_had_is_lost_and_not_undone():
    async def code(flow):
        asyncio.create_task(call(flow)).add_done_callback(set().discard)
        await flow.sleep(1)
        raise Failure("no")

    assert (await decide(code, ok(2), ok(1)))[1][-1] == [["lost", 2], FAIL]


async def test_a_gather_that_fails_gives_up_the_results_beside_the_failure():
    async def code(flow):
        await asyncio.gather(flow.chain(None).step(step, key="k"), wrapped(flow), call(flow))

    assert (await decide(code, ok(1), ok(2), [3, False, FAIL[1]]))[1][-1] == [["drop", 1], ["lost", 2], FAIL]


@pytest.mark.parametrize(("second", "told"), [(ok(2), []), ([2, False, FAIL[1]], [["drop", 1]])])
async def test_a_task_group_passes_its_results_on_only_if_all_succeed(second, told):
    async def code(flow):
        async with asyncio.TaskGroup() as group:
            group.create_task(call(flow))
            group.create_task(call(flow))
        raise Failure("no")

    assert (await decide(code, ok(1), second))[1][-1] == [*told, FAIL]


@pytest.mark.parametrize("return_exceptions", [False, True])
async def test_a_gather_that_times_out_gives_its_signal_back_before_the_next_wait(return_exceptions):
    async def code(flow):
        votes = asyncio.gather(flow.signal(vote), flow.signal(vote), return_exceptions=return_exceptions)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(votes, 5)
        await flow.signal(vote)

    assert (await decide(code, ok(2), ok(1)))[1][-1] == [["drop", 3], ["drop", 2], ["signal", 4, 0, "vote"]]


@pytest.mark.parametrize(("looks", "told"), [(True, []), (False, [["drop", 2]])])
async def test_a_signal_in_a_task_that_the_code_holds_is_given_back_only_if_it_never_looks(looks, told):
    async def code(flow):
        votes = [asyncio.create_task(flow.signal(vote)) for _ in range(2)]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*votes), 5)
        return votes[0].result() if looks else None

    assert (await decide(code, ok(2), ok(1)))[1][-1] == [["drop", 3], *told, ["return", None]]
