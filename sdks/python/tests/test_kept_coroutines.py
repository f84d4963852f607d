"""A run that returns or continues names the coroutines of its own that it has never awaited."""

import asyncio
import contextlib
import gc
from dataclasses import dataclass
from types import CoroutineType

import pytest
from test_results import FAIL, ok
from test_revocation import live
from test_workflows import decide, step

from tidewater import Failure

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.fixture(autouse=True)
def leave_no_coroutine_to_warn_in_a_later_test():
    yield
    gc.collect()
    assert not [it for it in gc.get_objects() if type(it) is CoroutineType and it.cr_code is charge.__code__]


@dataclass
class Plan:
    work: object


async def charge(flow):
    await flow.call(step, key="k")


def named(commands):
    return [it[1].removeprefix("tidewater.unsent ") for it in commands if it[0] == "patch" and "unsent" in it[1]]


async def keeps_in_list(flow):
    _charges = [charge(flow), charge(flow)]
    await flow.sleep(1)


async def keeps_for_a_while(flow):
    charges = [charge(flow)]
    charges.clear()
    await flow.sleep(1)


async def keeps_in_task_that_never_begins(flow):
    await flow.sleep(1)
    _task = asyncio.create_task(charge(flow))  # noqa: RUF006


async def keeps_in_other_task(flow):
    async def watch():
        _plan = Plan({"first": charge(flow)})
        await flow.sleep(9)

    sleep = asyncio.create_task(flow.sleep(1))
    await asyncio.wait([sleep, asyncio.create_task(watch())], return_when=asyncio.FIRST_COMPLETED)


async def keeps_and_continues(flow):
    async def go_on():
        await flow.continue_as()

    _large, _plan = [[it] for it in range(100_000)], Plan([charge(flow)])
    await flow.sleep(1)
    await go_on()


@pytest.mark.parametrize("code", [it for name, it in globals().items() if name.startswith("keeps_")])
async def test_a_coroutine_that_never_began_is_named_live_and_after_a_replay(code):
    assert named(await live(code, ok(1))) == named((await decide(code, ok(1)))[1][-1]) == ["charge()"]


async def test_a_coroutine_is_named_though_a_tasks_failure_keeps_its_frame():
    async def code(flow):
        _charges = [charge(flow)]
        with contextlib.suppress(Failure):
            await asyncio.gather(flow.call(step, key="a"))

    assert named(await live(code, [1, False, FAIL[1]])) == ["charge()"]


async def test_a_call_is_named_before_continue_as():
    async def code(flow):
        _calls = [flow.call(step, key="k")]
        await flow.continue_as()

    assert named(await live(code)) == ["other/step"]


async def test_a_coroutine_that_has_begun_or_was_closed_is_not_named():
    async def code(flow):
        done, closed, _task = charge(flow), charge(flow), asyncio.create_task(charge(flow))
        closed.close()
        await done
        _waits = [flow.sleep(1), asyncio.sleep(1)]
        await flow.continue_as()

    assert named(await live(code, ok(1))) == []


async def test_a_failure_names_no_coroutine():
    async def code(flow):
        _charges = [charge(flow)]
        raise Failure("no")

    assert await live(code) == [FAIL]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue: journal/bugs/python-call-is-not-awaited.md")
async def test_a_coroutine_that_only_a_cycle_holds_is_named():
    async def code(flow):
        work = [charge(flow)]
        work.append(work)

    assert named(await live(code)) == ["charge()"]
