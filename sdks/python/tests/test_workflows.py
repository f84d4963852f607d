import asyncio
import gc
import os
import subprocess
import sys
import weakref
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import pytest
from stand_in import connected, start

from tidewater import Failure, Service, Signal

step = Service.elsewhere("other").step("step")
typed = Service.elsewhere("other").step("typed", int, int)


async def decide(code, *results):
    service = Service("s")
    service.workflow(name="w")(code)
    async with connected(service) as link:
        return await link.ask(1, start("s/w", *results))


def test_asyncio_combinators_give_the_same_commands_in_every_process():
    script = [sys.executable, "-W", "error", Path(__file__).with_name("combinators.py")]
    outputs = {
        subprocess.check_output(script, env=os.environ | {"PYTHONHASHSEED": str(seed)}, text=True) for seed in range(4)
    }
    assert [len(output.splitlines()) for output in outputs] == [7]


@pytest.mark.parametrize(
    ("called", "key", "advice"), [(print, "k", "is no handler or effect"), (step, 7, "must be a str, and is 7")]
)
async def test_a_function_or_a_number_in_the_wrong_place_pauses_the_run_and_says_what_to_pass(called, key, advice):
    async def code(flow):
        await flow.call(called, key=key)

    kind, why = await decide(code)
    assert kind == "unfit"
    assert advice in why


async def test_a_task_group_fails_its_run_with_the_failure_of_its_task():
    async def code(flow):
        await flow.call(step, key="before")
        async with asyncio.TaskGroup() as group:
            group.create_task(flow.call(step, key="a"))
            group.create_task(flow.call(step, key="b"))

    failure = {"kind": "terminal", "reason": "no"}
    _, decisions = await decide(code, [1, True, None], [3, False, failure])
    assert decisions[-1] == [["drop", 2], ["fail", failure]]


async def test_a_bug_in_a_task_group_pauses_the_run():
    async def bug():
        raise KeyError("boom")

    async def code(flow):
        async with asyncio.TaskGroup() as group:
            group.create_task(bug())

    assert await decide(code) == ["unfit", "`s/w` raised KeyError: 'boom'"]


async def test_the_results_of_a_cancelled_task_and_its_subtasks_are_lost():
    async def code(flow):
        async def loser():
            await asyncio.gather(flow.call(step, key="a"))
            await flow.signal(Signal("never"))

        task = asyncio.create_task(loser())
        await flow.call(step, key="winner")
        task.cancel()
        raise Failure("gave up")

    _, decisions = await decide(code, [2, True, None], [1, True, None])
    assert decisions[-1] == [["lost", 2], ["drop", 3], ["fail", {"kind": "terminal", "reason": "gave up"}]]


async def test_wait_for_loses_only_what_came_inside_it():
    async def code(flow):
        async def inner():
            await flow.call(step, key="inside")
            await flow.signal(Signal("never"))

        await flow.call(step, key="before")
        await asyncio.wait_for(inner(), 5)

    _, decisions = await decide(code, [1, True, None], [3, True, None], [2, True, None])
    assert decisions[-1][:2] == [["lost", 3], ["drop", 4]]


async def test_a_step_that_was_built_before_its_undo_ran_is_not_sent():
    async def code(flow):
        flow.undo_with(step, None, key="k")
        late = flow.call(step, key="k")
        await flow.compensate()
        await late

    _, decisions = await decide(code, [1, True, None])
    [(kind, failure)] = decisions[-1]
    assert (kind, failure["reason"][:8]) == ("fail", "not sent")


async def test_an_input_that_cannot_be_written_fails_the_run_and_an_undo_pauses_it():
    async def call(flow):
        await flow.call(typed, "one", key="k")

    async def undo(flow):
        try:
            flow.undo_with(typed, "one", key="k")
        except ValueError:
            return

    _, [[(kind, failure)]] = await decide(call)
    assert (kind, failure["kind"]) == ("fail", "defect")
    assert (await decide(undo))[0] == "unfit"


async def test_a_chain_takes_its_input_when_it_is_built_and_a_dataclass_needs_no_hint():
    @dataclass
    class Order:
        seats: list[int]

    async def code(flow):
        order = Order([1])
        call = flow.call(step, order, key="k")
        order.seats.append(2)
        await call

    assert await decide(code) == ["decision", [[["chain", 1, 0, {"seats": [1]}, [["other/step", "k", None]], None]]]]


async def test_timers_keep_their_milliseconds_and_stay_within_the_protocol():
    async def code(flow):
        until = datetime.fromtimestamp(5, UTC)
        await asyncio.gather(asyncio.sleep(0.07), flow.sleep_until(until), asyncio.sleep(float("inf")), flow.sleep(-1))

    _, [commands] = await decide(code)
    assert [command[3] for command in commands] == [1070, 5000, 2**53 - 1, 1000]


@pytest.mark.parametrize("misuse", [lambda: asyncio.to_thread(print), lambda: asyncio.open_connection("127.0.0.1", 9)])
async def test_threads_and_sockets_pause_the_run(misuse):
    async def code(flow):
        await misuse()

    kind, why = await decide(code)
    assert kind == "unfit"
    assert "cannot use threads, sockets" in why


async def test_an_evicted_run_unwinds_without_sending_anything_and_is_freed():
    service, unwound, alive = Service("s"), [], weakref.WeakSet()

    class Local:
        pass

    @service.workflow
    async def careful(flow):
        alive.add(local := Local())
        try:
            await flow.signal(Signal("never"))
        finally:
            try:
                await flow.call(step, key="clean-up")
            finally:
                unwound.append(type(local))

    async with connected(service, cached_runs=1) as link:
        for id in 1, 2:
            assert await link.ask(id, start("s/careful")) == ["decision", [[["signal", 1, 0, "never"]]]]
        assert unwound == [Local]
        assert await link.ask(1, ["activate", [1000, False, [[1, True, None]]]]) == ["miss"]
        gc.collect()
        assert len(alive) == 1


async def test_a_flow_cannot_be_used_by_another_run():
    service, flows = Service("s"), []

    @service.workflow
    async def sharing(flow):
        flows.append(flow)
        await flows[0].sleep(1)

    async with connected(service) as link:
        assert (await link.ask(1, start("s/sharing")))[0] == "decision"
        assert "only by its own workflow" in (await link.ask(2, start("s/sharing")))[1]


async def test_a_result_for_a_task_that_was_cancelled_as_the_run_ended_is_unheard():
    service = Service("s")

    @service.workflow
    async def first(flow):
        tasks = [asyncio.create_task(flow.call(step, key=key)) for key in "ab"]
        _, [loser] = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        loser.cancel()

    async with connected(service) as link:
        await link.ask(1, start("s/first"))
        both = ["activate", [1000, False, [[1, True, None], [2, True, None]]]]
        assert await link.ask(1, both) == ["decision", [[["drop", 2], ["return", None]]]]


async def test_wait_for_sends_its_commands_in_one_order_on_every_python_but_in_an_older_journal():
    wait_for = asyncio.wait_for

    async def code(flow):
        await asyncio.gather(*(wait_for(flow.call(step, key="k"), 5) for _ in range(2)))

    async def kinds(*results):
        return [command[0] for command in (await decide(code, *results))[1][0]]

    direct, in_tasks = ["sleep", "chain", "sleep", "chain"], ["sleep", "sleep", "chain", "chain"]
    assert await kinds() == ["patch", *direct]
    assert await kinds([4, True, None]) == (direct if sys.version_info >= (3, 12) else in_tasks)
